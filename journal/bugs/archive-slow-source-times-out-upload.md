# An archive's upload timed out if its records arrived slowly

Status: fixed. Rank 2.

**Found by** a model that read the code. Another model reproduced it in a test of the package.

**How it showed.** An object of 4 MiB whose content arrived at 64 KiB/s failed after 46 s, although the archive took each byte at once.

**Cause.** The timeout allows 30 s, and a second for each 256 KiB. Since an upload reads its records as it goes, that time included their transfer from the peers. `de5420b3` staged a copy first.

**Fix.** The timeout stands still while the upload waits for its content. Each read from a peer has its own.

**Cost.** None measured.

**Test.** `TestUploadTimesOutOnlyIfTheArchiveIsSlow`.
