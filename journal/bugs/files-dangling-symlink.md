# `--out` replaced a link to a missing file

Status: fixed. Rank 1.

Found by a model that tested payout files on real processes. The command exited with 0, the link became a regular file, and its target was never
written.

**Cause.** `os.Stat` reports such a link as missing, so its own path was used.

**Fix.** `resolveLinks` follows links to the final name, whose directory must exist.

**Options and wrong guesses.** `filepath.Dir` and `Join` would remove a `..` that follows a linked directory, so the path is split without cleaning.

**Cost.** None.

**Test.** `TestLinkToAMissingFileIsFollowed`.
