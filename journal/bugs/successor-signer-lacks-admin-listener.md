# A successor's signer on its own machine had no admin listener

Status: fixed. Rank 2.

**Found by** a model that tested the operators' tools.

**How it showed.** After `custody setup join --roles signer`, a successor's only signer had no metrics and no `/readyz`, against the manual (2 of 2 runs). At the next refresh, the runbook's wait for `/readyz` did not end.

**Cause.** The command took each signer without a replica for the second signer of a refresh, which must not take the first one's port.

**Fix.** A descriptor with a new replica key and a new address is a successor's. The key alone does not show it, because a rotation's second signer has such a descriptor too.
A successor that takes over the old address has the same descriptor as a rotation, so it must pass `--signer-admin`. The command prints that the listener is off.

**Cost.** A party that rotates its replica key and changes its host name in one refresh, on the same machine and port, must pass `--signer-admin` for its second signer, as the runbook does anyway.

**Test.** `TestOnlyASuccessorsSignerDefaultsToAdminListener` in `internal/operator/setup`.
