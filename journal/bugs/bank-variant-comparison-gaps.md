# Two changed IDs escaped the comparison with the import

Status: fixed. Rank 2.

**Found by** a model that read the fixes of the bank's ledger.

**How it showed.** In tests of the package, a payout that the import had in another letter case was paid again if `init` had run with a slow clock, or if a later imported line was a logged ID with the same variant.

**Cause.** Only payouts from before the unchecked time of `init` were compared. The index keeps one line for each variant, the last.

**Fix.** The comparison extends to the first batch, whose run has checked the clock. A match in that extension may be a new payout, so it is rejected with the line, and not reported as paid. If the indexed line is itself a logged ID, the import is scanned for the others.

Asking the parties for the time would make `init` depend on them. Comparing without any limit would reject new payouts for ever.

**Cost.** A new payout before the first batch that resembles an imported ID which is not in the log needs a return and a replacement. Each such collision with a logged ID reads the import once.

**Tests.** `TestVariantIsNotPaidAfterInitWithSlowClock` and `TestVariantIsFoundBeforeLoggedLine` in bank.
