# A stolen scoped token survives the theft procedure

Status: fixed. Rank 1.

**Found by** a model that followed the guides as a new user.

**How it showed.** After the procedure, an old scoped token signed for the new submitter, and the bank accepted that payout.

**Cause.** The procedure deleted `token` and `gateway.toml`, with its TLS and approver settings, but not `tokens.toml`.

**Fix.** `custody setup switch-gateway` replaces the token, the list of scoped tokens and the secret wherever the configuration names them. It changes the submitter last, and keeps the previous files. `setup gateway` refuses a directory with a `tokens.toml`.
A longer `rm` in the runbook would have missed a `scoped_tokens_file` elsewhere. A submitter's ID in each token's entry would not have covered the existing tokens.

**Test.** `TestSwitchedGatewayKeepsItsSettingsAndNoToken` and `TestTheftProcedureStopsEachThief`.
