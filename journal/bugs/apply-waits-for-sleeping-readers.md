# On busy cores, applying a block waited for readers that were not running

Status: fixed. Rank 2.

**Found by** the model that [traced a catch-up](../catch-up-speed.md).

**How it showed.** In an execution trace of 3 s, the serial stage was blocked for 0.55 s on the locks of the state and of the ID index.

**Cause.** That stage takes both locks for each envelope. `sync.RWMutex` passes the lock to all waiting readers when a writer releases it. Those readers then wait for a core, and the writer's next envelope waits for the last of them.

**Fix.** With `rwlock.Mutex`, a reader acquires the lock only while it runs. With a limit on the goroutines that prepare ranges, the stage was then blocked for 0.02 s. A write costs one more uncontended mutex.

**Test.** `TestWriterDoesNotWaitForReaderThatIsNotRunning` fails with the behaviour of `sync.RWMutex`.
