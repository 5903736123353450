# Three small defects of the SDK

Status: fixed. Rank 2.

**Found by** models that read the SDK.

**How it showed.** All three were shown in unit tests only. On an idle log, a receipt kept the cosignatures of the first call. A party could keep a client validating nonce commitments by closing its pools. A second client with the same metrics registry panicked.

**Cause.** A cached tree head had no age, a closed pool cost its party nothing, and each metric registered itself.

**Fix.** A head is replaced after 10 s. A party may discard one deepest pool a second on average, after which its commitments wait. `New` returns an error that names the remedy.

**Cost.** A party that reconnects more than eight times in a few seconds with full pools waits for its nonces.

**Test.** `TestHeadOfAnIdleLogGetsNewCosignatures` in `internal/sdk`, `TestPartyThatKeepsClosingPoolsIsSlowedDown` in `internal/coordinator`, and `TestSecondClientOfARegistryIsAnError` in `client`.

**Without the fix.** Each test fails without its fix. That of the pools checks only the computed pause, and passed when the coordinator did not sleep for it.
