# Overlapping runs of `custody sign` deleted each other's receipts

Status: fixed. Rank 1.

Found by a model that tested payout files on real processes. Two files with one `--out` both exited with 0, and the output had only one file's 2,000
receipts. A suspended run that was ended later shrank a complete output from 20,000 receipts to about 16,000.

**Cause.** A run read the output at its start, and renamed over whatever was there at its end.

**Fix.** The temporary file has a name derived from the output's, and is locked for as long as it has that name. A second run exits with 1 before it
sends a row. Before the rename, the run also checks that the path resolves as before, and that the output has the inode, size and modification time
that it read.

**Options and wrong guesses.** A separate lock file would stay in a directory that an upload reads. A lock on the directory would serialize unrelated
files, and one on the output needs an empty output to exist. A check after the rename would fail whenever an upload takes the file at once.
`durable.PendingFile` closes its file before the rename, which would release the lock too early.

**Cost.** The file system must support `flock`.

**Test.** `TestSecondRunWithTheSameOutputIsRefused`, `TestOutputThatChangesDuringTheRunIsNotReplaced`.
