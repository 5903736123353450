# `custody sign` exited with 0 for void rows if its clock was behind

Status: fixed. Rank 1.

Found by a model that read the code, and reproduced by a model that tested payout files on real processes. With a clock 120 s behind, a rerun reported
two void rows as already signed.

**Cause.** The void check compared each entry's time with the local clock, and skipped the entries that seemed new.

**Fix.** No row is skipped any more; see [voids during a run](files-void-during-run.md).

**Options and wrong guesses.** Checking only the receipts from the old output would miss a rerun whose output was lost.

**Cost.** As there.

**Test.** `TestVoidDuringTheRunIsReportedWhateverTheClock`, with entries an hour before and after the local time.
