# A restarted pair can miss the return bound

Status: fixed. Rank 2.

**Found by** the model that ran the schedules on the reference network.

**How it showed.** A pair that was killed for 1 s needed 1.7 to 2.0 s until the first receipt, where the bound is 1.17 s. A paused pair needed up to 4.9 s after 15 s beside 30 submitters, and 6.0 s with messages that are no payouts. That bound is 3.5 s.

**Cause.** A restart replays blocks, reads the spool, connects and waits for its peers' reports, largely one after the other. Thirty submitters caused 960 handshakes at once. Other messages are not packed, so [there is more to fetch](changing-pairs.md#what-no-design-can-remove).

**What was fixed.** f731bf7 made [seven changes](../restart-time.md) to the start, and paced the handshakes. On separate machines the longest stall after 1 s fell to 1.14 to 1.36 s, and with 30 submitters to 2.9 s.

**What remained.** The start needs CPU time, so a slow host still missed the bound. I ran `restart-1s` on one shared machine:

| Payouts a second | Cores | Load average | Worst return, ms | Misses |
|--:|--:|--:|--:|--:|
| 1,000 | 4 | 47 | 836 | 0 |
| 1,000 | 2 | 69 | **2,161** | not recorded |
| 2,500 | 4 | about 20 | 1,151 | 0 |
| 12,000, with real packets | 20 | 22 | 855 | 0 |
| 12,000, with real packets | 20 | 123 | **4,691** | 102,891 |

The last run is a [starved cluster](starved-cluster.md). The next step would be to run consensus during the replay, which changes how a replica starts, for about 160 ms. I did not build it.
The 6.0 s for other messages are their bytes: 230 for each at 12,000/s take 3.3 s on the link alone.

[Nine later restarts](../fast-network.md#the-reference-network) on separate machines took 1.09 to 1.64 s.

**Fix.** The wait for absent peers overlaps the replay, the headers are fetched before the reports, and a leader that stopped during the outage is replaced as soon as that ends.
[Nine restarts](../returning-parties.md) on separate machines took 0.67 to 0.88 s, where the old build took 0.75 to 1.36 s. Seven parties that share two busy cores can still exceed the bound.

**Test.** `BenchmarkRestartedPairKeepsReturnBound` has the same limit as before, and needs an idle machine. It passed ten runs of ten on four cores of a busy host, with 0.69 to 1.02 s.
`TestWaitForAbsentPeersOverlapsTheReplay` and `TestLeaderThatStoppedInAnOutageIsReplacedAtItsEnd` check the rules in virtual time.
