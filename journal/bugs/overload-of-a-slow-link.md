# A client whose link falls to 5 Mbit/s signs little, and late

Status: open. Rank 2.

**Found by** a model that tested the gateway's limits on real processes.

**How it shows.** A gateway signs 12,000 payouts/s, and a proxy then limits its link to 5 Mbit/s in one direction or to 10 in both. For 10 to 20 s, accepted calls take up to 9 s, and thousands of payouts get `unavailable`.
In the worst run nothing was signed for 20 s, nearly until the limit was lifted. Otherwise the accepted calls settle at 2 to 5 s. A gateway of de5420b3 did the same in two runs.

**Cause.** This is from the client's metrics and the code. The link carries 500 to 1,300 payouts a second, and 4,000 to 10,000 are in flight when it slows down.
The pongs with smaller grants wait behind their results, so the client refills the old grant. The grant then stops at `minWindow`, which is 2 to 5 s of that link.

**Tried.** The machine was busy, and each case had one or two runs.

| Variant | Result |
|---|---|
| A party lowers the floor to a second of the client's throughput, and at least 600 credits, while its pings and deliveries queue. | The model passes. On real processes the p50 settled at 1.4 to 3 s. That worst run had this variant. |
| The same, only for an excessive demand. | The model keeps 4.2 s at 600 payouts a second. |
| The client divides its grant by the factor by which a ping's delay exceeds 500 ms. | Four of five runs had no `unavailable`. The grant oscillated, and the p99 stayed at 2 to 6 s. |
| The first and the third. | Two of four runs had no `unavailable`. The p99 settled at 1.5 to 3 s. |

None keeps 2 s, and each shrinks grants at delays that faults cause too, where it was not measured. So none was adopted.

**Test.** `TestLastingOverloadOfASlowLinkKeepsPromisedLatency` shows the floor, with a p99 of 3.1 s. The queue model delays no pong, so it does not show the first 20 s.
