# store open turned a replica's restart into a permanent stop

Status: fixed. Rank 2.

**Found by** a model that tested the store, with a script that opened one request after another while the replica restarted. 13 of 15 restarts failed.

**Symptom.** The replica exited with 3, after which systemd does not start it again.

**Cause.** `store open` and `store check` lock the store of a stopped replica. The replica did not wait for that lock, and took the error for a failure of its store. A running replica releases the lock to install
a snapshot, and could stop in the same way.

**Fix.** Wherever the replica takes the lock, it waits for it, and logs a warning each minute. A signal ends the wait.

**Options.** Exit code 1 leaves the retry to systemd, whose one attempt every 2 s rarely falls between two commands of a script, and would stop a running replica at a snapshot. A blocking `flock` cannot be cancelled.

**Cost.** A second replica on the same data directory, with other ports, waits instead of failing.

**Test.** `TestStartWaitsForLockedStore`.
