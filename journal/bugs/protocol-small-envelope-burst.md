# A burst of small envelopes from one submitter stalled ordering for 25 s

Status: fixed. Rank 1.

**Found by** a model that tested the protocol between the parties.

**How it showed.** A submitter without a grant sent 42,000 lookups of 105 bytes within 3 s, each to one replica. Of an honest gateway's next 30 payouts, 23 to 27 took over 2 s, 4 to 12 failed, and the term rose by 18 to 25. Seven replicas shared four cores.

**Cause.** There were two, and the first profile showed only one.

1. Nearly every consensus message rebuilt a map of the pipeline's 16,384 digests and scanned the pending envelopes, of which the quota allowed 20,394.
2. Fetching had no order. A vote needed the envelopes of a proposal, and those waited behind the holders' whole backlog, and behind up to 1,536 answers that were open for verification. Queries then timed out, so one replica fetched about twice the bytes of the burst.

**Fix.**

- The digests of a branch, and the position of its oldest waiting envelope, are kept until the pipeline changes. The check of a proposal continues where it stopped, and remembers an invalid one. The other scans have [a budget](protocol-acknowledgement-scan.md).
- An account may hold 4,096 envelopes, or 6,144 with acknowledgements. A fetched envelope without room is refused before its verification.
- Proposed envelopes are fetched first, and then those with three acknowledgements. Envelopes that are in no block may have one open query for each 1.25 ms of the grace period, which is 16 on loopback and 40 at 30 ms.

| Build | Late payouts of 30 | Failed | Rise of the term |
|---|--:|--:|--:|
| the first two changes | 12; 17 | 0; 1 | 34; 36 |
| and proposals first, with 16 open queries | 0 | 0 | 2 |
| final | 0 | 0 | 4 |
| final, with each envelope sent to three replicas | 2 | 0 | 12 |

Other work shared the four cores in all these runs. In the last row the slowest payout took 3.2 s, and none was late from the fourth second after the burst. That is what remains of [a cluster without CPU time](starved-cluster.md).

**Wrong guess.** I expected the bounded scans to suffice. They removed `isLeaderSuspected` from the profile, from 62% to 4%, and the stall stayed.
A much lower count was the other option. A client at 25 envelopes a second reaches 375 before they expire, and several gateways can share a submitter, so a low limit would refuse honest calls in a stall.

## The other collections

| Scanned in | Length controlled by | Now |
|---|---|---|
| `HasWork` | submitters | constant for a ready envelope, and otherwise a budget |
| `IsQuorumFetching`, `fetchProposed` | the leader | a budget |
| `fetchFinalized`, `fetchProven`, the pruning after a block | submitters | a budget |
| `BuildPayload`, `addProposal` | submitters | once for each block, and blocks are paced |
| a new connection's acknowledgements | submitters | once for each TLS handshake; unchanged |
| open queries; the envelopes of one block | | at most 256 for each peer; at most 1,024 |
| consensus rounds and backfill | peers | already bounded by windows and by each peer's budget |

**Cost.** A submitter that fills its quota can postpone the leader's early proposals by 12 ms. It can also delay another envelope that only one party holds, such as a ceremony message, by the time in which
that party's backlog is fetched: 3 s at a round trip of 30 ms, by calculation.

Healthy latency is unchanged. I ran 97c0637 and this version alternately, three times each, at 12,000 payouts/s and 30 ms on 20 shared cores. Each run had a p50 of 115 ms and a worst window of 127 ms.
A signature took 552, 518 and 537 µs of CPU time before, and 557, 546 and 556 µs after. That comparison includes all other changes since 97c0637.

**Tests.** Those of `mempool/scan_test.go` count visits, and each fails without the budget or the cache. `TestQuotaCountsSmallEnvelopes`, `TestProposedEnvelopeOvertakesABacklogOfAcknowledgedOnes` and
`TestEnvelopeWithAnHonestHolderOvertakesThoseOfSoleHolders` cover the rest.
