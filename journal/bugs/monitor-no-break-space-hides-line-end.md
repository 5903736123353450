# A last line of a no-break space causes a false alert

Status: open. Rank 2.

**Found by** a model that tested the fix that caused it.

**How it shows.** The monitor reports the last ID's payout, and says that it has no line end.

**Cause.** The detector of line ends skips only ASCII padding, but the reader of lines skips U+00A0 too.

**Attempts.** None yet.

**Test.** `TestLastLineOfANoBreakSpaceRaisesNoAlert` is an expected failure.
