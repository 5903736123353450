# An imported ID does not block a first payout that was logged after it

Status: open. Rank 2.

**Found by** the model that fixed [the usual order](bank-imported-id-hides-family.md).

**How it shows.** A backend signs a replacement before its first payout is in the log, and a bank pays it. The bank then gives it to `bank init --paid` as an ID instead of its message. The new ledger pays the first payout too.
Both steps are against the manual, and `custody sign` refuses the first.

**Cause.** The ledger's inputs are the same as when the imported ID is an unrelated payout, and the later one is new.

**Options.** A search before the first payout too would find an imported ID for almost every new payout. Each bank with an import would then have to state at once that it has no replacement, which checks nothing. We changed nothing.

**Test.** `TestEarlyReplacementImportedAsIDBlocksItsFamily` in `bank` is an expected failure.
