# Unread responses to lookups of large messages passed the memory limit

Status: fixed. Rank 2.

**Found by** a model that tested the gateway's fixes.

**How it showed.** 62,000 unread lookups of a 16 KiB message on one HTTP/2 connection took a gateway to 3.2 to 3.5 GiB, and none was evicted.

**Cause.** A call was charged for its upload and an estimate of 2 KiB for each result. A lookup uploads nothing, and its response had 22 KB.

**Fix.** The response's writer charges each write to the call, on every route.

**Cost.** One more use of the budget's mutex for each 64 KiB of a batch's response. Not measured.

**Test.** `TestUnreadResponseIsChargedItsSize`, which failed before the fix.
