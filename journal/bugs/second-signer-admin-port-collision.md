# A second signer can get the admin port of the running one

Status: open. Rank 2.

**Found by** a model that tested [the fix that caused it](successor-signer-lacks-admin-listener.md) on real processes.

**How it shows.** A party gives its replica a new key and host, keeps the port and its signer's machine, and runs `setup join --roles signer`. The second signer exits with `address already in use`. `--signer-admin` avoids it.

**Cause.** The command takes that descriptor for a successor's. A successor on new machines with the same port gives it the same input.

**Options.** Undoing the fix leaves every successor's separate signer without `/readyz`, for which the runbook's next refresh waits for ever. This failure is rarer, immediate, and names its cause, so the fix stays.
Trying the port during set-up would depend on whether the first signer runs at that moment. I built neither.

**Test.** `TestSecondSignerOfARelocatedReplicaAvoidsTheAdminPort` in `internal/operator/setup` is an expected failure.
