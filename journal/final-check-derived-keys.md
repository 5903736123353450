# Final check with derived keys, approvals and joiners

A model that wrote none of the service made this check, on the production build of `ef12d59`. It is no human audit. It found no wrong answer and no lost data.
It left two findings about latency unexplained.

## Promises and method

A recorder that shares no code with the service sent calls through four gateways while processes failed. A checker then compared each answer with the final log.

| Promise | Rule of the checker |
|---|---|
| Every signature verifies, with a proof under five cosignatures. | Each receipt is verified. |
| An acknowledged request keeps its index, and all checkpoints form one chain. | Each proof and polled checkpoint matches the final log of all seven parties. |
| An ID signs one message, and none after its cancellation. No nonce point repeats. | All receipts and entries are compared. |
| A refusal is true. | It is correct at a log size that is possible during its call. |
| A derived key is its root plus its tweak, is created once, and fits its namespace. | Each activation is recomputed, and each answer of `/v1/keys` is verified. |
| Daily limits hold, and only a quorum of approvers lifts them. | Both totals of each key are replayed. Some approvals are forged, expired, repeated or of an unlisted key. |
| A private payout's receipt has its instruction. | The recorder computes the message itself. |
| With five honest parties, the p99 is under 2 s. | It holds in each window of 10 s, with failures as infinite. |

The last three safety rules are new. Seven corruptions of a record tested them, and the checker reported each.

## Runs with the new features

They had three cores at 91 to 100%, except the last, which had eight at 62%. They offered 1,400 to 2,300 requests a second, with batches of up to 5,000. No run broke a safety rule.

| Faults | Receipts | Worst window for signing, ms |
|---|---|---|
| none | 17,542 | 990 |
| two parties killed, paused, wiped or rolled back, without the new features | 79,987 | 955 |
| all parties killed, and two disks replaced | 35,980 | no window with five parties |
| two Byzantine parties, and crashes | 41,314 | 852 |
| refreshes, replaced disks and crashes | 63,617 | 1,887; one window of cancellations had **2,091** |
| parts of two disks rolled back | 34,593 | 1,421 |
| two faulty parties, 30 ms, 100 Mbit/s and 0.1% loss | 23,226 | 1,782 |
| the same with 1% loss | 23,939 | **refusals** |
| two parties wiped at 500,000 entries; they replayed blocks and were never joiners | 80,783 | 1,227 |
| two joiners without their index, beside two parties that omit or invent matches | 37,644 | no window with five parties |
| two wiped joiners at 1.5 million entries, and two others paused | 106,134 | 186, in the few windows with five parties |

## Against `9c60989`

The builds alternated, at a round trip of 30 ms. Each figure is a run's worst window in ms. The last four rows used `custody bench` and its own checks, with a pair of signers paused for 0.5 to 2 s at a time.

| Schedule | `9c60989` | `ef12d59` |
|---|---|---|
| paused signers, 13,000/s through gateways, eight cores at 85% | 703, 1,002, 1,264 | 956, 1,057, 1,076 |
| lying, silent and late signers, 10,500/s, the same cores | 474, 1,024, 815 | 491, 686, 682 |
| two faulty parties, 1% loss, 1,400/s, three cores at 95%, one run | 2,107 | **refusals** |
| 28,000/s on 16 quiet cores with AVX2 | 873, 444, 418 | 410, 398, 386 |
| 40,000/s on the same cores | refusals of 12 to 19% | 569, 471, 500 |
| 12,000/s, 100 Mbit/s, 0.1% loss | 2,609, refusals, 1,842 | **2,270**, 641, 798 |
| 3,000/s, 100 Mbit/s, 1% loss | 526, 667, 775 | 481, 547, 531 |

The last two rows ran side by side on eight cores of a busy host, and their processes used under five, not counting the emulated network.

## Findings

1. **Wiped joiners hardly counted.** Two other parties were paused as soon as both had created `ids-recent/`. In the 7 s until their indexes were complete, the log grew by 1, 464, 10 and 0 entries, and calls took up to 9.2 s.
   The CPUs were not saturated. Joiners that had lost only their index did log entries. The wiped ones may not have rejoined before the pause, so this may be the known wait for [returning parties](bugs/changing-pairs.md).
   The cause was not determined. The next test should pause the others only after both joiners report `rejoined`.
2. **At ten times the reference loss, the new build refused calls that the release served late.** After a gateway's restart and two wiped parties, 6,669 of 49,346 requests failed with five healthy parties, and one with the release. Those that were read were `overloaded`.
   This is one pair of runs on saturated cores. Paused signers at the same loss showed no such difference.

## Not checked

Power loss, clock skew, a total's expiry after 24 hours, the approval service and the archive were not checked. Neither were the commits after `ef12d59`, which include a change to the decoding of envelopes.
