# A replaced ID file without a last line end can be misread

Status: open. Rank 2.

**Found by** a model that tested the [fix for half-written lines](monitor-partial-id-clears-theft.md).

**How it shows.** `--expected-ids` has `request_id`, `order-8` and `order-9`, with no last line end. The next export has `request_id`, `order-89` and `order-90`. The monitor reports `order-9`, until it is listed again. 97c0637 raised no alert.

**Cause.** The same two reads result if `order-9` was the start of `order-90`, and is a thief's ID. Where the two files share no ID, the monitor decides the other way, and misses such a theft.

**Options.** We tried four rules for recognizing the line, and testers broke each in one direction. We kept the one that prefers a false alarm, since the old bug hid a theft during an ordinary append.
Only refusing every file without a last line end removes the ambiguity, and many editors save files so.

**Test.** `TestNextExportWithTheSameFirstLineRaisesNoAlert` in `internal/verify/monitor` is an expected failure.
