# A last line of a no-break space caused a false alert

Status: fixed. Rank 2.

**Found by** a model that tested the fix that caused it.

**How it showed.** The monitor reported the last ID's payout, and said that it had no line end.

**Cause.** A separate detector of line ends read the raw bytes. It skipped only ASCII padding, but the reader of lines skips U+00A0 too.

**Fix.** The detector is deleted. The reader of lines says for each line whether it was ended.

**Cost.** None.

**Test.** `TestAlertNamesTheMissingLineEndAndClearsWithIt` in `internal/verify/monitor` failed without the fix.
