# The audit no longer noticed wrong tiles of leaf hashes

Status: fixed. Rank 2.

**Found by** the model that [made scans faster](../readers-without-history.md#scans), which recorded it as a cost. The [review](../review-speed-work.md) judged it a regression from `9c60989`.

**How it showed.** An audit passed without a warning although all seven parties served altered tiles of level 0. Other clients of `tlog-tiles` build their inclusion proofs from those.

**Cause.** Each scan hashed the entries itself, and skipped those tiles.

**Fix.** The audit downloads and verifies them again. `reconcile` and the monitor still skip them.

**Cost.** An audit again takes two requests for each bundle, as it did in the release.

**Test.** `TestAlteredTilesOfLeafHashesAreReported`.
