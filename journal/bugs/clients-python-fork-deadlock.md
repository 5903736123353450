# A forked Python process hangs for ever in its first call

Status: fixed. Rank 2.

**Found by** a model that forked a process with calls in progress.

**How it showed.** With TLS or a verifier, about one child in 70 got neither a receipt nor an error.

**Cause.** Workers call OpenSSL without the interpreter lock, so a fork could copy one of OpenSSL's locks while it was held. We inferred that from the children's stacks.

**Fix.** A fork waits until no thread is in a call of OpenSSL or in a name lookup. The sockets no longer block, so it never waits for a gateway.

That first fix still left 2 of 434 children hanging, in their first call of OpenSSL. A thread also enters OpenSSL when it ends, to release its state, and that happens after its Python code. A fork now also waits until each ending worker has left `/proc/self/task`, and 0 of 1,500 children hung. Only Linux has that directory, so this second race remains on other systems.

**Test.** `TestPythonForkWaitsForNativeCalls` forks during a handshake, during a verification and while a worker ends.
