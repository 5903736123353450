# The SDK reported a signed payout as cancelled

Status: fixed. Rank 1.

**Found by** a model that tested the SDK.

**How it showed.** Calls shared the context of an `errgroup`. One goroutine returned the `cancelled` error of another ID, which became the context's cause.
`CancelRequest` for a signed payout then returned that other ID's cancellation, and `Sign` and `GetReceipt` returned `cancelled`. No fault was needed.

**Cause.** The engine returned `context.Cause(ctx)` as the request's error, and the client searched that error's chain for the engine's answers. The same
path spread `archived`, `request_id_conflict`, any refusal, and `overloaded`.

**Fix.** The engine wraps the caller's cause in `ContextError`, which the client tests first and always maps to `unavailable`. `CancelRequest` also
requires the code `cancelled` and a proof for its own request ID. Returning only `ctx.Err()` would be shorter, but `errors.Is(err, cause)` works in the
release, and a caller may rely on it. The other place that copies one request's error to others, the deferred requests of a batch, sees only refusals and
unknown outcomes, because lookups and cancellations have one request a call.

**Cost.** None.

**Test.** `TestCauseOfAnEndedContextIsNoAnswer` in `client`: six causes, before and after sending. Eight of its twelve cases failed without the fix.
