# Nothing compared two banks' sole periods

Status: fixed. Rank 1.

**Found by** a model that listed the ledger's promises.

**How it showed.** If two banks enter different times for a move, for example in two time zones, both pay the payouts in between. They also do if the old bank sets an end that has passed, and has paid beyond it.

**Cause.** Each ledger saw only its own list, and `set-keys` took any list.

**Fix.** `init` and `set-keys` take the other banks' lists as `--other-keys`, and fail on an overlap. The procedure has the old bank act first. Each batch records the latest log time for which it relied on a `sole` period,
and `set-keys` refuses to end a key's period at or before that time if the batch has a payout of the key. A time for each key would be exact, but would add up to a million entries a batch to a journal that each commit rewrites.

**What remains.** Ledgers share no state, so a bank that passes no `--other-keys` is not checked. Recording each key's bank in the log would enforce it, but needs a new kind of proposal and five approvals for each move.
Batches of journal version 1 have no time.

**Cost.** `set-keys` reads the batches after a new end, which are none if that is in the future.

**Tests.** `TestOverlappingSolePeriodsOfTwoBanksAreFound` and `TestSolePeriodCannotEndBeforeAcceptedPayout` in bank.
