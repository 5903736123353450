# Starting new rules in an existing log

Voids, replacements and stricter changes of membership change what a block yields. Stored blocks must keep yielding their first entries, and
the audit replays proposals with the same ledger as the replicas. The new rules of the second version only refused things that the
audit cannot see. Now a proposal that the audit must accept at index 40, such as a change that changes nothing, must be rejected at index 400.

| Option | Why not, or why |
|---|---|
| The audit applies the most lenient rules everywhere. | It would never check a new rule, and a void would be valid in a log that cannot hold one. |
| Operators switch the rules on by proposal. | One more ceremony for five companies, and a cluster that forgets it keeps the defects. |
| **The first block of version 3 logs an entry.** | Honest parties notarize only version 3, so it follows the upgrade by itself. It costs one entry type, which old auditors reject; they upgrade first. |

After that entry the state selects the rules, so a later block of an earlier version would change nothing.

Two details were easy to miss:

- The second version could not parse a void, and recorded nothing about it. A replay that recorded the rejection would differ from a replica
  that started from its snapshot, and the two would later disagree about the same proposal. So an unknown kind is refused without a record.
- Parties compare snapshots byte for byte. A snapshot keeps its old format until the rules entry, so a replay yields the bytes that were first stored.

## Addresses in a replicated rule

"A move changes at most two parties" looked like one line. But entry 0 has no addresses: a replica knows those of epoch 0 only from its
genesis file, and `custody dev` rewrites them at each start. A rule that read them would make the log depend on a configuration file, and
the audit could not check it. The operation now names the parties that move. Replicas compare that set with the log from epoch 1 on, and the
approvers' tool compares it with the genesis file. The syntax of addresses is checked only by the tools, because `net/url` changes between Go versions.

## What followers accept

A cosigner key equal to the log key passed governance and then failed in every policy parser. We fixed the parser, which was stricter than its
specifications, and made the ledger run the followers' own code on each proposed membership. A property test draws sequences of hostile keys and
addresses; with the old parser it failed on its fifth case. Proof of possession in descriptors is a second defence. It is made when a secret is
generated, before the party's number is known, so it does not stop a party from copying another's `.pub` file. The rule against repeated keys does.
