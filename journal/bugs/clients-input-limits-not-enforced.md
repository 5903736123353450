# The gateway accepted base64 with line breaks, and headers past the limit

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** Both were accepted, against the reference. A reload also took an expired certificate.

**Cause.** Go's decoder skips CR and LF, and its server adds its read buffer to the limit on headers.

**Fix.** The gateway compares the lengths itself, and a reload checks the validity of the certificate.

**Cost.** A backend that wraps its base64 must stop.

**Test.** `TestHeaderLimitIsExact` and `TestReloadRefusesACertificateOutsideItsValidity` in `internal/gateway`, and a case of the invalid requests there.

**Without the fix.** Each of the three tests fails without its check.
