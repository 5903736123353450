# `store check` as root kept the replica from starting

Status: fixed. Rank 2.

**Found by** a model that read the store's code.

**How it showed.** Root checked a damaged store of another user. That user's replica then exited with `store/damaged: permission denied`.

**Cause.** The command creates files with mode 0600. So can `store open`, `store archive` and `recover`. The manual named the right user, but nothing enforced it.

**Fix.** All four refuse to run as root if another user owns the store. Other users cannot open it anyway.

**Cost.** `store open` as root is also refused beside a running replica, where it wrote nothing.

**Test.** `TestRootWritesNothingToAnotherUsersStore` in `internal/operator/datadir` failed before the fix.
