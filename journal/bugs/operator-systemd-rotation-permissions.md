# Under systemd a replica could not read its rotated secret

Status: fixed. Rank 2.

**Found by** a model that tested the operators' procedures.

**How it showed.** With files of root and group access for the service user, the replica exited with "permission denied" after the runbook had moved `next/replica.key` into place.

**Cause.** The new secret had mode 0600 and root's group, and the documents granted access only to the signer's.

**Fix.** A secret that is generated in a directory named `next` gets the group and the group's read permission of the secret that it will replace. One more step in the documents
would have worked too, but it would be missed exactly when the two rotating parties are the tolerated faults. The deployment page now also names the ownership commands after `setup restore`.

**Cost.** None. Nobody can read the new secret who cannot read the old one.

**Test.** `TestNextSecretKeepsTheGroupAccessOfItsPredecessor` in `internal/operator/setup`.
