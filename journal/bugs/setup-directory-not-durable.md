# A power loss could remove a new directory with its secrets

Status: fixed. Rank 2.

**Found by** a model that traced the system calls of `custody setup secrets`. It showed no loss on a real file system.

**How it showed.** On the test disk, which keeps only what was synced, a secret in a new directory was gone after a power loss, although the command had succeeded.

**Cause.** The set-up commands synced each file and its directory, but not the parent of a directory that they had created. That included the directory of retired submitter keys.

**Fix.** They create directories with the function that the servers use.

**Test.** `TestSecretsInANewDirectorySurviveAPowerLoss`.
