# Unit tests that can fail by chance

`.ci/run` runs each test outside `test/` two to seven times, and one failure fails it. Tests that had passed many times still failed there.
So we made the host worse on purpose, repeated the cheap tests, and read the tests for limits of time and for unseeded input.

## What was wrong

| Test | Cause | How it was found | Change |
|---|---|---|---|
| Most tests of `monitor`, `logclient` and `audit` | A poll waits for the last two parties for a fifth or a twentieth of its timeout. With the tests' 2 s, a party that answered 100 to 400 ms after the quorum was "unreachable". | by reading; `TestLargerCheckpointWithoutProofIsNotAccepted` failed in a CI run at the same time | They run on a simulated clock, as do those of `reconcile` and three of `bank`. |
| `TestStalledCallsShareOneConnection`, `TestRealEndpointsAgreeOnEveryOutcome` | `x/net/http2` keeps channels in a global `sync.Pool`. A channel from a `synctest` bubble crashes the next test that takes it, unless two collections come first. | `-count=4` crashed; one run of the package never did | `suite.IsolatePools` |
| The two property tests of `governance` | `rapid` drew a new seed in each run, and one test requires that a certain case was drawn. | a short `-timeout` cut its cases, and it failed | The seed is fixed. 1,000 random cases of each found no bug. |
| All of them | `go test ./...` started 32 packages at once, each with 32 threads, beside the clusters. In one such run, beside other work, `monitor` took 139 s instead of about 20. | the load average | `.ci/run` runs four of these packages at a time, and the cluster tests afterwards. |
| The default suite | It had `go test`'s timeout of 10 minutes for each package. | by reading | 40 minutes |

The first version of that change of `.ci/run` (c673350f) ran two packages at a time and repeated failed downloads. It no longer called the README's `go test ./...`, and a registry's refusal is final, so 665d8806 replaced it.

## The simulated clock

A longer timeout was the obvious fix. But the client's retry delays are fractions of the same timeout, so each test in which all parties fail would take many seconds more.

`logtest.Simulate` instead runs a test in `testing/synctest`, and the parties serve real HTTP over `net.Pipe`. The timeouts and assertions are unchanged.
Of the 2,192 blocks of `internal/verify` that the tests covered, they still cover 2,191, and two others.

The first attempt hung, because a goroutine that waits for a mutex stops that clock. The client waited for prefetched pages in `sync.OnceValues`, and for an upper tile behind a mutex. Both are now channels (23030153).
Four tests read a named pipe, which also stops the clock. They keep the real one, with a request timeout of 10 minutes.

## The search

The test binaries ran on two to four cores with `GOMAXPROCS` from 2 to 32, and got `SIGSTOP` and `SIGCONT` at random times. Most had a runtime that was changed with `-overlay`:
it shuffles the run queues, and sleeps for up to 150 ms at random when it starts a goroutine, locks a mutex, uses a channel or accesses a socket.

| Runs of a package | At once | Longest pause | Failures |
|---|---|---|---|
| 90, each package once, with the plain runtime | 12 | 0.5 s | none |
| 197, on a saturated disk | 24 | 0.5 s | `ordering` 3 of 3, `node` 2 of 4, `bucket` 1 |
| 128, of 18 packages that use real time | 8 | 1.2 s | none |
| 300, of the builds with `-race` and with Go 1.27.3, with the plain runtime | 10 | 0.4 s | none |
| 20, of `node`, `ordering` and the store, beside the previous row | 5 | 0.8 s | `ordering` 1 of 4 |
| 24, of `monitor`, `audit` and `logclient` on the simulated clock | 9 | 3 s | one test with a named pipe |
| 280, of 14 packages that use sockets, after the changes | 5 | 0.5 s | none |
| 24, of `node` and `ordering` on two cores, with the plain runtime | 2 | 0.5 s | none |

- **Rare random input.** We repeated each cheap test up to 500 times: about 306,000 runs in all. That found the pool and the seed above.
- **Secrets on the stack.** Those tests of `curve` and `frost` passed 60 times in each of seven combinations of build and CPU features.
- **Determinism.** Two runs with `-covermode=count` show whether a simulation repeats. Every count was equal for `mempool`, `sdk`, `scheduler`, `credit`, `dkg` and `checkpoint`.
  In `consensus` only the count of a sort's comparisons differed. This compared the default suite's seeds only.

The failure of `bucket` was probably our own: SeaweedFS names a socket in `/tmp` after its port, and servers in different network namespaces can get the same port.

## What still needs a working host

None of these was changed.

| Test | It fails if |
|---|---|
| The power-loss tests of `ordering` | the process gets about a third of a core, or the disk is saturated. An envelope expires after 15 s. Five of ten such runs failed. In their traces the hosts' inboxes held hundreds of messages and their round trips were 0.1 to 0.9 s. |
| `TestEpochSwitchKeepsListenersCountersAndHealth` | the process or its disk stops for seconds. The status then says that the cluster cannot sign, which is true. |
| `TestSinglePassEndsOnlyReadWithoutProgress` | the process stops for 1 s. |
| `TestFreshRequestsDoNotWaitForTheArchive` | a call takes 3 s. We did not see that. |
