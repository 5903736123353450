# The TypeScript client cannot look up the IDs `.` and `..`

Status: fixed. Rank 2.

**Found by** a model that tried unusual request IDs.

**How it showed.** `signPayout` returned a receipt, and `getReceipt` failed with `invalid_request` or `unknown_route`.

**Cause.** `fetch` removes dot segments from a path, even escaped ones.

**Fix.** For these two IDs the client escapes the preceding slash, as in `/v1/receipts%2F..`. The gateway routes by the decoded path, so it needed no change. A proxy that normalizes decoded paths still breaks this lookup, for any client. [IDs with a slash](gateway-proxy-changes-lookup-id.md) pass it.

**Test.** The case `each method` in `TestClientsOnRealCluster`.
