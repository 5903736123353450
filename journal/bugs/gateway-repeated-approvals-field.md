# The gateway accepts a repeated field `approvals`

Status: fixed. Rank 2.

**Found by** a model that tested the gateway.

**How it showed.** A body with `approvals` twice got status 200, although a repeated field is documented as an error.

**Cause.** The decoders appended each occurrence, and did not record the field's presence.

**Fix.** A second `approvals` is `invalid_request`, for the whole body or for the one request that has it.

**Test.** `TestRepeatedApprovalsAreAnError` in `internal/gateway`.
