# One faulty party stalled signing with acknowledgements of invented envelopes

Status: fixed. Rank 1.

**Found by** a model that tested the protocol between the parties.

**How it showed.** A faulty party sent each peer 25,600 acknowledgements a second, 1 MB/s, for random digests with a stated size of 2 MiB. At 500 payouts/s on four cores, one such party caused
5,129 misses of 10,000, and two caused 3,230 to 9,401. My run just before the fix had 9,381, and a stall of 25.7 s.

**Cause.** Every step of the event loop scanned a peer's placeholders until its window of queries was full. The stated size postponed each fetch beyond the placeholder's eviction, so the window never filled, and each step visited all 32,768.

**Fix.** A scan has a budget of one entry for each 2 µs, with a burst of 4,096. A scan that has used it up is postponed, and the loop is woken when it may run. Each peer's list has its own budget, so a faulty peer delays only what nobody else has acknowledged.
The visits in a second now depend neither on a list's length nor on the number of messages.

| Option | Verdict |
|---|---|
| a heap by due time | The due time of an entry changes with the round trip, the leader, late copies and proposals, so each of those would have to rebuild the heap. It would also fix only this list. |
| count an eviction as the peer's failure | A failed peer still gets one query at a time, so the scan for a due placeholder would remain. |
| a budget of visits | It is the same few lines for [every list](protocol-small-envelope-burst.md#the-other-collections), and changes nothing while lists are short. |

**Cost.** The fetch of an envelope can start up to 66 ms later, if each of its holders has 32,768 placeholders.

**Test.** `TestAcknowledgementsOfInventedEnvelopesCauseBoundedWork` counts the visits of 2,000 steps in one virtual second, and fails without the budget.
With the fix, the original case with two faulty parties had no miss and a p99 of 661 ms, on four cores that other work shared.
