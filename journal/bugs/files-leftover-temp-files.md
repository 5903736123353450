# Temporary files of killed runs filled the volume

Status: fixed. Rank 2.

Found by a model that tested payout files on real processes. After three kills, hidden files held 19 MB of a 30 MB volume, and every rerun failed.

**Cause.** Each run chose a random name, and nothing removed earlier ones.

**Fix.** The name depends only on the output. A run that finds that file unlocked removes it before it writes anything; see [overlapping
runs](files-concurrent-runs.md).

**Options and wrong guesses.** `O_TMPFILE` exists only on Linux, and gives no lock. Files named `.tmp-*` are not removed, since other commands use
that form too.

**Cost.** Files that earlier releases left must be deleted by hand.

**Test.** `TestTemporaryFileOfAKilledRunIsRemoved`.
