# A call under a rotated key got `unavailable` instead of `forbidden`

Status: fixed. Rank 2.

**Found by** a model that rotated submitter keys under load.

**How it showed.** After `rotate-submitter`, 2,743 of 2,747 calls with the old key ended with "5 parties did not admit the request". The manual says `forbidden`. A backend that follows the rules for retries repeats such a call without end.

**Cause.** A replica treated a rotated key as one that it had never seen. For such a key it can give no final answer, because it may only lag behind the key's registration.

**Fix.** The ledger keeps every former key, and none can return. So a replica refuses an unexpired, unapplied envelope of a rotated key as it does that of a revoked one. In the same load 2,742 calls got `forbidden`, within 1 s, and a lookup of the first 500 found none logged.
The 4 calls that were logged but not yet signed still got `unavailable`.

**Cost.** A rotated key can make a replica decode a frame and verify a signature, within the limits of anonymous connections. No replicated rule or format changes.

**Test.** `TestEachEnvelopeOfARotatedKeyIsForbidden` and `TestRotationRefusesNoEnvelopeThatIsOrCanBeApplied` in `internal/replica/clientapi` failed without the fix. `TestGovernance` in `test/e2e` accepted any error, and now requires `forbidden`.
