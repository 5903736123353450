# Lookups of `/v1/payouts` take a gateway beyond its 2 GiB

Status: fixed. Rank 1.

**Found by** a model that followed up earlier finds.

**How it showed.** Beside 18,500 idle HTTP/2 connections, 480 callers repeated batches of 380 payouts whose `pay_by` had passed, during a stall. The peak was 2,678 to 2,725 MiB.

**Cause.** Each such payout has a goroutine that waits for its lookup. The budget counted neither those nor the idle connections.

**Fix.** A call is charged for its concurrent lookups, and for the receipt that each may return. Calls and connections share [one budget](../gateway-memory.md).
During a stall, batches that need lookups therefore get `overloaded` sooner, and idle connections are closed to make room.

**Test.** `TestEachLookupIsChargedToItsCall` in `internal/gateway`. The script now measures 1,750 MiB.
