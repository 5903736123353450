# A replacement is checked against a refused payout of its batch

Status: fixed. Rank 2.

**Found by** a model that followed up earlier finds.

**How it showed.** One call had a refused payout, a valid one with the same ID and another bank, and a replacement of that ID. The valid replacement got `invalid_request`, and one that named the other bank was signed.

**Cause.** The gateway compared a replacement with the first message of the call that had that ID, before it knew which one the log would take.

**Fix.** A replacement is compared only with a receipt. If its first payout is in the same call, the gateway sends that one first, [in an earlier round](../gateway-rounds.md). Such a call takes two signing rounds instead of one signing round and two lookups.

**Test.** `TestReplacementIsCheckedOnlyAgainstALoggedPayout` in `internal/gateway`.
