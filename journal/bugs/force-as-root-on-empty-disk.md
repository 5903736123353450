# `recover --force` as root on an empty disk kept the replica from starting

Status: fixed. Rank 2.

**Found by** a model that tested the replicas' storage.

**How it showed.** The command exited with 0 and created `store/` and `votes.log` for root. The replica then exited with 3 (2 of 2 runs).

**Cause.** The check of the owner passed if `store/` did not exist.

**Fix.** It then checks the nearest ancestor that exists. Checking only the data directory missed a deleted one, as a second tester found.

**Cost.** None.

**Test.** `TestRootWritesNothingToAnotherUsersStore` failed without the fix.
