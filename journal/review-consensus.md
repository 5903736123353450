# Review of consensus with a stable leader

A model made this review, in about ten minutes. It wrote none of the code. This is not a human audit or a formal
verification. It covers `docs/design/consensus.md` and `internal/replica/ordering/consensus` as they were before they
were merged. The fixes below are suggestions; the review did not check which were made.

## What was checked

On paper, and against the code:

- the four safety claims, with the range vote `nullify(p, B, t)` and the rule that ends its being live;
- the bound on lost votes after a rollback or wipe, across term changes;
- liveness with five parties: live `nullify` votes for different terms, restarts, withheld certificates, a notarized
  child without a notarized parent, and block times in the future;
- the replay of version 1 vote logs, whose compaction keeps the notarization behind each live `finalize`;
- the leader timeout, its back-offs, and the resource bounds.

No fork with two faulty parties was found, and no invalid step in the safety or recovery proof.

## Reproduced findings

Each was reproduced by a failing test of one core with scripted peers, not on a cluster.

| Severity | Schedule and result | Suggested fix |
|---|---|---|
| high | Voters do not enforce the block interval. If a leader finalizes empty blocks faster than they are stored, the backlog reaches 256 and voting stops and starts repeatedly. Each start resets the leader timeout. An envelope waited for 10 s of simulated time without suspicion; with a backlog of 100 the leader was suspected. | Limit the rate of `notarize` votes. Do not reset the timeout when a backlog ends. |
| medium | One party alone forms a notarization and sends `finalize`. It is wiped and two others die. It adopts the vote from a report, but nobody holds the notarization, so it can cast no `nullify` even after `recover --force`. The cluster halts until another party returns. | A forced resumption drops such votes. |
| medium | A leader sends a different block to two honest parties. They count as having voted, so the finalization is not pushed to them and their cosignatures are late. | Omit only peers that voted for the finalized digest. |

## Findings from reading

These were not run, and their figures are computed.

| Severity | Schedule and result | Suggested fix |
|---|---|---|
| medium | An envelope reaches three honest parties but not the leader, and two faulty parties acknowledge it only to those three. It is final three round trips after it is ready there: 240 ms at a round trip of 80 ms, against a timeout of 220 ms. An honest leader is replaced. | Propose at three acknowledgements, or allow another round trip if the leader has not acknowledged. |
| low | Repeated queries keep an idle leader proposing at the full rate. Each new challenge also resends votes outside the byte budget. | Limit both for each peer. |
| low | A voter that entered a term by another nullification, and lost the leader's, is never sent it again. This can cost a term. | Send it before the proposal of slot 1. |

Four statements need a qualification:

- The timeout does not grow without limit: it doubles at most five times.
- At the largest margin, two faulty leaders cost over 2 s at 80 ms if the term before them finalized nothing. No
  schedule was found by which faulty parties force that margin.
- A party that voted twice after a rollback remains faulty for those views after it has rejoined.
- Notarizations and own votes accumulate without a bound while nothing is finalized.

## What was not checked

The host's order of fsync and send, envelope retention, block sync, the transport, signature verification, membership
epochs, and the simulator and its checker. The mempool was read only where it decides readiness. No simulation, real
cluster or upgrade of real data was run, and no latency or store throughput was measured.
