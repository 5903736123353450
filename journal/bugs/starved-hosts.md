# Hosts that stop for up to a second miss the promised latency

Status: open. Rank 2.

**Found by** a model that stopped each party's host for half of the time, on real processes.

**How it showed.** At 2,000 payouts/s, five runs of de5420b3 had 3,500 to 4,800 misses. An earlier build had misses in one of six runs. The simulation's p99 is 1.3 to 2.4 s over eight seeds, and over 2 s in three.

**Cause.** A receipt takes six steps, each of which waits for five hosts to run. The [changes of leader](starved-cluster.md) are fixed, and this remainder had been filed as a limit of sizing.

**The misses** were all refusals as `overloaded`, in runs without a term change. The SDK took the backlog of a stall for an overload. Whether that happens depends on the pauses: with the same two seeds, de5420b3 had 0 and 2,875 misses, and a later build 0 and 4,237.
So the earlier runs show no regression by themselves, and I did not bisect. With the SDK's test for an overload disabled, the second seed had no miss. With the SDK after "Let the envelope gap follow spare CPU time, and a party measure only its own queue",
three runs had none either, two of them with that seed. Their worst windows were 2,338, 2,362 and 2,742 ms.

**Why it is open.** The leader timeout is not the remainder. In 16 simulated seeds with the same pauses, the mean p99 was 1,853 ms, and 1,810 ms with a margin of 10 s, which ends no term. Six and four of them reached 2 s.
Fewer than five hosts run for 77% of the time, and no timeout shortens the wait for them.

**An evening with the reference faults** [missed 2 s in four intervals](../rehearsal.md#the-reference-faults-with-the-new-flow-control). Only the first is known to have had starved hosts.

**Test.** `TestHostsThatStopForASecondKeepPromisedLatency` is an expected failure in the simulation.

**Two further leads** came from a tester on five shared cores, and were not repeated on idle ones. Two Byzantine leaders with six behaviours, a flood among them, gave a p99 of 2.2 and 2.6 s, and 2.3 s at `4d226d08`.
With fsyncs of 200 ms, killing the leader and another party gave 2.2 s. A restart took about 7 s there, which is [fixed](restart-waits-for-serial-fsyncs.md).
