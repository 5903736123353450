# An imported ID does not block a first payout that was logged after it

Status: open. Rank 2.

**Found by** the model that fixed [the usual order](bank-imported-id-hides-family.md).

**How it shows.** A backend signs a replacement before its first payout is in the log, and a bank pays it. The bank then gives it to `bank init --paid` as an ID instead of its message. The new ledger pays the first payout too.
Both steps are against the manual, and `custody sign` refuses the first.

**Cause.** The ledger's inputs are the same as when the imported ID is an unrelated payout, and the later one is new.

**Attempt.** We built a search of the key's whole chain, instead of only the entries after the first payout. It stopped the double payment. But on real processes it also stopped the plainest correct use: after `init --paid` with `payout-1`, `accept` exited with 1
for an unrelated `payout-2`, and for a payout that was signed after `init`. Both exit with 0 today. `TestModel` and two tests of imports failed too. We discarded it.

No rule of the ledger does better. The log has only a salted commitment to the imported payout, so a rule that pays `payout-2` also pays the first payout of this bug.

| Other option | Why not |
|---|---|
| Search the whole chain only for a payout from before `init`. | It still stops `payout-2`, and misses a first payout that is logged after `init`. |
| Refuse bare IDs in `init`. | They are the documented input of 97c0637, and existing ledgers have them. |
| Require a statement in `init` that no ID is a replacement. | `--paid` already means that. The bank of this bug would state it too. |
| Let the replicas refuse a replacement whose first payout is not logged. | That would make today's search complete for new entries. But it refuses messages that the service signs today, such as a replacement that overtakes its first payout, and repairs no logged one. |

**Test.** `TestEarlyReplacementImportedAsIDBlocksItsFamily` in `bank` is an expected failure.
