# The scenario with obstructed transfers waited for a chance event

Status: fixed. Rank 2.

**Found by** a run of the fault tests on a busy machine.

**How it showed.** `TestFaults/obstruct-transfers` failed once in three runs, because no faulty party was asked for blocks within two minutes. No promise was violated: the attack never took place.

**Cause.** The scenario paused one party again and again, until that party happened to fetch from a faulty one. Nothing makes it do so, since it prefers its fastest peers.
The test was as unreliable at 9f925ca, where three runs needed 1, 3 and 8 further rounds.

**Wrong guesses.** We first took the faulty parties' proxies for too slow, and gave their links a quarter of the round trip. Four of six runs still had no event after 70 s.
We then killed the party instead of pausing it, so that it must fetch. One of four runs needed six further rounds, and with both changes two of five had no event after 100 s. We did not find out why those runs never chose a faulty party.

A restart that reached only the faulty parties (d9a29d4) made the attack certain. A second model [found it weaker](../review-changed-tests.md), since no paused party had to meet a faulty server beside honest ones, so it is undone.

**Fix.** The scenario and its condition are as before. If the first catch-up meets no faulty party, each further pause also gets a backlog of 4 MiB, which the party must fetch.
That is the larger backlog that the second model proposed, and an [earlier attempt](obstruct-transfers-test-waits-for-chance.md) had a delayed response in 39 of 41 such catch-ups. No limit has changed.

**Cost.** A repeated catch-up is larger than before, so its `catch_up_ms` is not comparable.

**Test.** `TestFaults`, scenario `obstruct-transfers`.
