# The Python client loses requests when it cannot start a thread

Status: fixed. Rank 2.

**Found by** a model that made 500 lookups under a limit of 64 threads.

**How it showed.** Up to 26 futures never got an outcome, and about 225 calls raised `RuntimeError` although their requests were queued.

**Cause.** `Thread.start` raised after a worker had taken its batch, or after a request was queued.

**Fix.** If a thread cannot start, the existing workers do the work. If the method has none, the request gets `overloaded` and is not queued.

**Test.** `TestPythonClientUnderThreadLimit`.
