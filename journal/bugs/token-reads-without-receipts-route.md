# A token without the routes `receipts` could read receipts

Status: fixed. Rank 2.

**Found by** the model that [reviewed approvals and tokens](../review-approvals.md), on a running gateway.

**How it showed.** A token with only `cancel` was refused by `GET /v1/receipts/jan-1`, and got that receipt with its payee from `POST /v1/cancel`. A wrong message got the logged one in a conflict. A token with only `pay` got it in the member `replaced` of a private replacement. Keys and prefix held.

**Cause.** The scope compared the route group with the path of a call, and not with what the response contains.

**Fix.** Without `receipts`, a response has only messages that the call sent.

**Cost.** A backend that settles or reissues private payouts needs `receipts` too, as `custody sign` does.

**Test.** `TestOnlyTheRoutesReceiptsRevealAMessage` in `internal/gateway`.
