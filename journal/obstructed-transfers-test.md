# The scenario with obstructed transfers waited for a chance event

**Found by** a run of the fault tests on a busy machine.

**How it showed.** `TestFaults/obstruct-transfers` failed once in three runs, because no faulty party was asked for blocks within two minutes. No promise was violated: the attack never took place.

**Cause.** The scenario paused one party again and again, until that party happened to fetch from a faulty one. Nothing makes it do so, since it prefers its fastest peers.
The test was as unreliable at 9f925ca, where three runs needed 1, 3 and 8 further rounds.

**Wrong guesses.** We first took the faulty parties' proxies for too slow, and gave their links a quarter of the round trip. Four of six runs still had no event after 70 s.
We then killed the party instead of pausing it, so that it must fetch. One of four runs needed six further rounds, and with both changes two of five had no event after 100 s. We did not find out why those runs never chose a faulty party.

A restart that reached only the faulty parties (d9a29d4) made the attack certain. A second model [found it weaker](review-changed-tests.md), since no paused party had to meet a faulty server beside honest ones, so it is undone.

A backlog of 4 MiB in each repeated pause (bcf5127) passed four concurrent runs in 15 to 19 s. We undid it, because it had no review. The unchanged scenario then failed in CI, after 17 rounds without one request to a faulty party.

**Result.** The first round is the original one. Each further round has the backlog, since the load's own backlog often fits in the sockets, and the party then fetches nothing.
Three runs on two cores took 19, 27 and 31 s. The [review](review-changed-tests.md) has a second model's verdict.

## The paused S3 server

In the same CI run, `TestS3` read an object from a server that it had just paused. `SIGSTOP` goes to one thread, and the others keep running until that thread is scheduled.
A small program that echoes a byte answered 130 of 300 requests that were sent right after the signal, on two busy cores. It answered none once the sender waited for the stop with `wait4`. `s3server.Pause` now waits.
