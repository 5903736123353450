# A forked Python client could fail every call

Status: fixed. Rank 2.

**Found by** a model that [searched the tests for failures by chance](../chance-failures-end-to-end.md).

**How it showed.** A process forked during its client's first call. Every call of the child then failed with `unknown encoding: idna`. We saw that only with a hook that forks during the import.

**Cause.** The first connection imports that codec, in a worker thread. The child inherited the incomplete module, and cached the failed search.

**Fix.** The client loads the codec when it is imported itself.

**Cost.** None.

**Test.** `TestPythonClientWorksAfterFork` requires that a call imports no module.
