# Hosts that stop for up to a second miss the promised latency

Status: open. Rank 2.

**Found by** a model that stopped each party's host for half of the time, on real processes.

**How it showed.** At 2,000 payouts/s, five runs of de5420b3 had 3,500 to 4,800 misses. An earlier build had misses in one of six runs. The simulation's p99 is 1.3 to 2.4 s over eight seeds, and over 2 s in three.

**Cause.** A receipt takes six steps, each of which waits for five hosts to run. The [changes of leader](starved-cluster.md) are fixed, and this remainder had been filed as a limit of sizing. The rise of the misses is not bisected.

**Test.** `TestHostsThatStopForASecondKeepPromisedLatency` is an expected failure in the simulation.
