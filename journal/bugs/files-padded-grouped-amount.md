# A zero-padded grouped amount was signed at a thousandth

Status: fixed. Rank 1.

**Found by** a model that tested payout files and the bank on real processes.

**How it showed.** `001,250` EUR, as the spreadsheet format `000,000` writes it, was signed and booked as 1.25. Every such amount of the file had to end in 0.

**Cause.** A grouped integer could not start with a zero, but an ungrouped one could. So only the decimal reading remained.

**Fix.** For signing, up to three digits after leading zeros can be a group, so the amount is ambiguous as `1,250` is. `0,250` keeps its one reading: nobody groups it in a file that has no ambiguous `1,250` too.

**Cost.** Such a file must lose its leading zeros.

**Test.** `TestZeroPaddedAmountWithThreeDigitsAfterItsSeparatorIsAmbiguous` in `internal/payoutfile` failed without the fix.
