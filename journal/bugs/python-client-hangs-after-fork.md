# The Python client hung in a forked process

Status: fixed. Rank 2.

**Found by** a model that tested ISO 20022 files and the clients.

**How it showed.** A process forked while calls were in progress. A call in the child never ended.

**Cause.** The child inherited the lock, the queue and the count of worker threads, but not the threads.

**Fix.** A fork resets that state in the child.

**Cost.** None.

**Test.** `TestPythonClientWorksAfterFork` in `test/languages`.
