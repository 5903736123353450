# A simulated pipeline of one block missed its bound under a flood

Status: fixed. Rank 2.

**Found by** a model that ran 600 schedules of `TestLivenessBesideClientsThatIgnoreTheirGrants`, and a second one that traced the three failures.

**How it showed.** Seeds 223, 461 and 585 miss the test's bound of 4 s. None is a halt: blocks are finalized throughout, with gaps of under 0.8 s, and every envelope is signed.

**Cause.** All three draw a pipeline of one block and a round trip of about 90 ms. The simulation draws that depth to reach rare states, and a replica's is always 16.
One block takes about 110 ms. The mempool splits a backlog into twelve blocks so that they fit in the product's pipeline together, whatever the simulated depth is.
Honest leaders are replaced after about four blocks, and each change of term costs more time. The times below are those of the slowest envelope, in seconds.

| Seed | Depth 1 | Depth 2 | Depth 16 | Depth 1 at commit ffb0081c |
|---|--:|--:|--:|--:|
| 223 | 7.28 | 1.96 | 0.64 | 6.10 |
| 461 | 5.82 | 2.31 | 0.80 | 6.43 |
| 585 | 5.99 | 2.09 | 0.62 | 6.46 |

Another depth or commit changes the later random draws, including the faulty parties. So the columns share the network and the limits, but not the events.

At ffb0081c, seeds 240, 246 and 567 also left an envelope unsigned for 30 s, with depths of 8, 5 and 1. Those were no halts either: all seven full mempools refused the envelope,
and the simulated client neither follows grants nor sends an envelope again. Why that submitter had no room was not traced. Those seeds pass today.

**Fix.** The mempool takes the pipeline's depth from its configuration, and splits a backlog into three quarters as many blocks. The simulation passes the depth that it drew; its bound and its draws are unchanged.
The three seeds now take 0.97, 0.84 and 1.09 s. All 600 schedules pass, with at most 1.64 s.

**Cost.** None. A replica's depth is 16, so it behaves as before.

**Test.** `TestFloodThroughPipelineOfOneBlockKeepsLatencyBound` has these seeds, and also requires the promised 2 s of them at depth 16.
