# The scenario with obstructed transfers waited for a chance event

Status: fixed. Rank 2.

**Found by** a run of the fault tests on a busy machine.

**How it showed.** `TestFaults/obstruct-transfers` failed once in three runs, because no faulty party was asked for blocks within two minutes. No promise was violated: the attack never took place.

**Cause.** The scenario paused one party again and again, until that party happened to fetch from a faulty one. Nothing makes it do so, since it prefers its fastest peers.
The test was as unreliable at 9f925ca, where three runs needed 1, 3 and 8 further rounds.

**Wrong guesses.** We first took the faulty parties' proxies for too slow, and gave their links a quarter of the round trip. Four of six runs still had no event after 70 s.
We then killed the party instead of pausing it, so that it must fetch. One of four runs needed six further rounds, and with both changes two of five had no event after 100 s. We did not find out why those runs never chose a faulty party.

**Fix.** The scenario keeps its pause. It then restarts the party with a backlog, and lets it reach only the two faulty parties until one of them has delayed a response. So the attack happens in every run.
No limit has changed. Four concurrent runs beside the CI script passed in 15 to 19 s.

**Cost.** The scenario no longer repeats its pause.

**Test.** `TestFaults`, scenario `obstruct-transfers`.
