# A gateway with an outdated blinding file calls a correct retry a conflict

Status: fixed. Rank 2.

**Found by** a model that followed the leads of earlier testers.

**How it showed.** During a rotation, a payout was signed through a gateway with the new file, and retried through one with the old file. The retry got the final error `request_id_conflict`.

**Cause.** The gateway tried its own secrets, and never read the logged `blinding_id`.

**Fix.** After a conflict the gateway looks up the logged payout. If that has the same public fields and a secret that the gateway lacks, the answer is `unavailable` and names the secret.
Each real conflict now costs a lookup. A retry under a lost secret, or an ID that someone took with the same public fields and an unknown secret, stays `unavailable`, because the gateway cannot tell those from a rotation. The detail says to treat it as a conflict if no gateway has the secret.
If no party supplies the logged message, the answer is still the conflict, with the warning that a secret may be missing.

**Test.** `TestGatewayWithoutTheLoggedSecretGivesNoFalseConflict` in `internal/gateway`. It replaces a check of `TestRetryOutlivesItsBlindingSecret` that expected the false conflict.
