# After one invalid row, the monitor called every later payout unknown

Status: fixed. Rank 2.

**Found by** a model that read the monitor's code.

**How it showed.** A payout file got one row without an amount. Each valid row that was appended after it raised `unknown_payout`, although its receipt matched. So did each ID after an invalid line of `--expected-ids`, and no alert cleared while any file had an error.

**Cause.** A read that failed was discarded whole, so entries were compared with the last version that had no error.

**Fix.** The valid lines of an invalid file add to what was read before. Nothing is used from a payout file with an error in a column or its format, which could change the meaning of every row.
The first version took the invalid lines from the list of errors, which ends at 1,000, and so ignored every row after that. The validator now records those lines.

A file that cannot be read at all for the whole grace period still makes a new payout unknown, beside `unverified`. The monitor cannot tell that payout from a thief's, and waiting would let one damaged file hide every theft.

**Cost.** None.

**Test.** `TestInvalidLineNeitherHidesATheftNorMakesOwnPayoutUnknown` in internal/verify/monitor and `TestMonitorReadsOnlyValidRowsOfInvalidPayoutFile` in cmd/custody fail without the fix.
