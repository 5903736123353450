# An imported ID does not block a first payout that was logged after it

Status: fixed. Rank 2.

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

**Fix.** From block version 5 on, replicas refuse a replacement unless its first payout is logged under the same key, so the ledger's search finds every later one.
We had rejected this at first, because it refuses a replacement that overtakes its first payout. But such a backend breaks the manual, the refusal uses no ID, and a retry succeeds.

- The ID in `replaces` joins the envelope's probe of the index, so the rule adds no read while a block is applied. An earlier position of the same envelope counts.
- The check follows the lookup of the replacement's own ID, so a logged one keeps its receipt. It precedes the spending limits, so a refused one costs nothing.
- A cancelled ID is no first payout. It has no receipt, without which no bank pays the replacement, and the manual gives its payout a fresh ID.
- `replaces` must have the logged spelling of a UUID. Every verifier compares it with the ID of the receipt in `replaced`, byte for byte. The refusal names that spelling.

No rule repairs an entry that is already logged. `custody store check` lists those, from the messages that the party has not archived. A bank that imported one as an ID passes its receipt to `accept`.

We looked for a part of the ledger's search to delete, and found none. The rule makes the search complete, not needless: an imported ID that follows a payout under its key can still replace it,
and only the message tells.

**Test.** `TestReplacementNeedsItsFirstPayoutInTheLog` in `state` replaces the expected failure in `bank`, whose log the parties no longer produce. `TestEarlyReplacementsAreListed` covers the old entries.
