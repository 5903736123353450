# A confirmation just before a switch let a proxy hide the new epoch

Status: fixed. Rank 2.

**Found by** a model that tested the monitor, from its code.

**How it showed.** The monitor asked for its confirmation after the parties had published an epoch's entry, and before they had switched. A proxy that withheld `/epochs/` then raised no alert until the monitor's restart.

**Cause.** The five answers were taken to show that the accepted tree had no such entry. When later challenges failed, the search of the signed list began after it.

**Fix.** Only that search advances the size from which the next one starts.

**Cost.** A monitor of an idle log also sends its challenge every 30 s, and its first search covers the whole epoch.

**Test.** `TestConfirmationJustBeforeTheSwitchHidesNoEpoch` in internal/verify/monitor failed before the fix.
