# A second signer can get the admin port of the running one

Status: fixed. Rank 2.

**Found by** a model that tested [the fix that caused it](successor-signer-lacks-admin-listener.md) on real processes.

**How it shows.** A party gives its replica a new key and host, keeps the port and its signer's machine, and runs `setup join --roles signer`. The second signer exits with `address already in use`. `--signer-admin` avoids it.

**Cause.** The command takes that descriptor for a successor's. A successor on new machines with the same port gives it the same input.

**Options.** Undoing the fix leaves every successor's separate signer without `/readyz`, for which the runbook's next refresh waits for ever. This failure is rarer, immediate, and names its cause, so the fix stays.
Trying the port during set-up would depend on whether the first signer runs at that moment. I built neither.

**Fix.** The descriptors are equal, but the directories are not. The runbook and the systemd unit put a second signer into a directory named `next`, and a successor has no such directory.
So a signer in `next` is never a successor's. A second signer in a directory of another name still needs `--signer-admin` in this case, and fails at once with the cause otherwise.

Deciding by the directory alone would be one rule instead of two. I built it and dropped it: every refresh outside `next`, as in the membership tests, would then collide, and none does today.
A default port that alternates with the epoch would move the port that operators already scrape.

**Test.** `TestSecondSignerOfARelocatedReplicaAvoidsTheAdminPort` in `internal/operator/setup`. It now sets the signer up in `next`, as the runbook does.
