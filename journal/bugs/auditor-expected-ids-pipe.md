# With a pipe as its list of IDs, the monitor reported no theft

Status: fixed. Rank 1.

**Found by** a model that tested the monitor as a merchant.

**How it showed.** With a named pipe, an unlisted payout stayed pending for ever, with no alert. With an anonymous one, a listed payout became unknown after a refresh of the shares.

**Cause.** Each pass opened the path again, which waits for a writer. No alert covered a reload that never ends. Each epoch also built a new monitor, which read the drained pipe.

**Fix.** A pipe is read once, for all three files, and the check for a change no longer opens a file. The monitor follows an epoch by replacing its client, and keeps what it has read.
A reload that outlasts `--grace` plus `--max-lag` raises `unverified`, and the exit does not wait for it. That covers a hung network mount too.

**Options.** Refusing pipes is less code, but `--once --expected-ids <(query)` worked in the release.

**Cost.** An error in a pipe's content lasts until a restart. `--once` still waits without a limit for its first read, since a large file may take any time.

**Test.** `TestNamedPipeIsReadOnce` and `TestBlockedReloadRaisesAlertAndDoesNotBlockExit` in internal/verify/monitor.
