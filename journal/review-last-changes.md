# Model review of the spool's records, the submitter's penalty and the gateway's refusals

A model that wrote none of the service did this review. It is no human audit. It covered b6106c7, 3d4c647, c84a951, 912038b, 1487091 and f7a9da2.
It found no wrong answer, lost data, broken upgrade, panic or unbounded memory, and changed no code. The tables come from the consensus simulation,
with temporary tests and one seed. Everything else comes from reading the code.

## Spool records

A frame starts with 1, 2 or `0x81`, so no record of a released version looks like one of version 2. The header comes from the parsed envelope, not from a peer.
The filter is the condition that `Restore` already had, and a skipped record still counts towards its segment's expiry. [The upgrade test](upgrade.md) passed with an archive.

## The penalty and the extension

`late_indexes` is checked against the number of acknowledgements, and adds one bit for each party to an entry. Penalties exist only for accounts, which governance bounds.
Neither rule affects what a party may vote for. The wait for an open range still ends after 30 grace periods.

**Two lying parties alone cannot get an honest submitter penalized, but one late copy at an honest party is enough for them.** In the simulation they called every envelope late,
and each withheld its proposals as the leader. The round trip was 30 ms, and the median latency was 96 ms before.

| At each of the two leader changes | Median latency 130 s later, ms |
|---|--:|
| no late copy, or 0.1 or 1% of messages retransmitted | 95 to 96 |
| one copy reaches one honest party 20 or 35 ms late | 96 |
| 50 or 100 ms late | **119 to 120** |
| 50 or 100 ms late, without the false claims | 96 |

That penalty lasts an hour.

**A censoring leader is replaced, but later if a faulty submitter helps it.** Every 50 ms, that submitter sent two envelopes, and omitted another pair of honest parties for each.
Two faulty leaders in a row proposed those and censored the honest submitter. Both were replaced in each run of the table. It gives the honest submitter's p99 over the first 3 s,
with the extension and with `IsQuorumFetching` always false.

| Faulty envelopes | 30 ms, with | 30 ms, without | 80 ms, with | 80 ms, without |
|---|--:|--:|--:|--:|
| none | 287 | 287 | 676 | 676 |
| 100 KiB | **645** | 301 | **1,339** | 702 |
| 512 KiB | 511 | 382 | 1,018 | 1,591 |
| 2 MiB | 407 | 398 | 1,011 | 1,633 |

So the extension can double that latency, but it lowered the worst case, and every run stayed below 2 s. Leaders that delayed the honest envelopes by 150 to 450 ms gave at most 932 ms.
The design page already says that a leader just inside the extension keeps its term.

With honest leaders, the 2 MiB envelopes at 80 ms still raised the term by 4 in 3 s, against 8 without the extension. That is 84 MB/s, far above a link of 100 Mbit/s.
[The limit of two ended terms](review-rejoin.md#a-submitter-alone) was measured for single bursts, and is not established for such a stream.

## The gateway's 429

No path returns `overloaded` for a call that was sent. The gateway's three refusals, for a backlog, for memory and for connections, all precede its call of the SDK. In the SDK:

- A call gets one verdict from admission, and only an admitted one reaches an envelope.
- If a later part of a batch is refused, its requests get `unavailable`.
- If the lookup after a cancellation's conflict is refused, the conflict is returned.
- No refusal by a party maps to `overloaded`, so lying parties cannot supply that code.

The promise is about one call. A retry can get 429 although an earlier attempt was logged. The 8 MiB backlog of each HTTP/2 connection is outside the memory budget,
as the manual says, and only a caller with the token can fill it.
