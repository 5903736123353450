# A slow upload was deducted from its call's timeout

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** An HTTP/2 batch that had waited over 0.5 s for a permit, and then took 12 s to upload, got 503 after its whole body was read. Only f731bf7 had this.

**Cause.** The timeout that deducts the wait started before the upload.

**Fix.** It starts when the body has been read.

**Cost.** None.

**Test.** `TestUploadDoesNotCountAgainstTheTimeout` in `internal/gateway`.

**Without the fix.** The test fails: the signer has -2.5 s instead of 8.6 s.
