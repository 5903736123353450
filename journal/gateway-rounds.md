# Sending a gateway call in rounds

## Problem

The gateway sent a batch in fixed phases: all lookups, all payouts, then those that needed an approval or an earlier blinding secret. Four bugs came from that.
A later request with the same ID overtook one that needed an approval. One lookup in an unreadable archive failed the whole batch. And a replacement was compared with a message that the log never took, or with none.

## Options

- **Ask the approval service in advance for a repeated ID.** That keeps the order only while the service answers.
- **Give the lookups one second.** A rerun of 15,000 expired payouts needs several seconds, so each retry would fail as the first did. A lone replacement with a slow archive would never succeed either.
- **One lookup call of the SDK for the whole batch.** That saves the goroutines, but its results arrive together, so one archived ID would delay the other lookups.
- **Rounds.** This was built.

## Design

Each round sends the payouts that depend on nothing, and meanwhile checks the others. A request waits for the final result of an earlier one with its canonical ID, and fails as `unavailable` if that result is retryable.
A replacement waits for the payouts of its call that have the ID in `replaces`, and is compared only with a receipt. A call without lookups, approvals and repeated IDs has one round, as before.

Lookups end after 1.5 s without progress, but only if another payout of the call is waiting for the response. So each retry makes progress, and the last payouts get the whole timeout.

## A service that hangs

A response holds the whole batch, so sending the other payouts first does not help while an approval service hangs. A circuit breaker that refuses at once would need a probe, and would refuse a payout after the service has returned.
Instead the gateway keeps asking, and waits for only 0.25 s after a timeout. The first answer restores the full wait. In the tester's script, the p99 of payouts that need no approval is now 0.42 s, where it was 3.5 s. The clients' own changes may have a part in that.

## Two rounds

Rounds were barriers, and a lookup began only when its result was needed. A [mixed batch](bugs/mixed-batches-wait-in-series.md) thus took four rounds, and more beside an approval service, whose repetitions were nested in each round.

- The call begins the lookups of each replacement's own ID and of its first payout at once, for up to 512 payouts. It never waits for one that it turns out not to need.
- One cache for each call holds those results and the receipts of its rounds. So a conflict with an earlier payout of the call needs no lookup.
- Conflicts are resolved on copies, beside the next round.
- A repetition with an approval is part of the next round. The services are asked in advance about each payout that waits or that another waits for. Once all have answered, a later request with its ID can share its round.

A replacement is still sent only after it was compared with a receipt, or if the log has its first payout unreadably. Every cached result except `not_found` is permanent.
The two lookups of a refusal used to be in series. In parallel, both absences were true at the earlier of their two times, which is within the call. A `not_found` is discarded once a round has shown an entry for that ID.

Not built: asking the services about every payout in advance, which would log a refusal for each small payout to a new account, and an event loop without rounds, which scans 15,000 payouts for each result.

## Measurements

A recorder drove seven gateways beside changing paused pairs, at a round trip of 80 ms, for 60 s with one seed. At the original 3,900 requests a second, its five cores were saturated, and the old build had windows of 9 s.
So these runs have 580 a second, half of them from the workload with mixed batches, which is a larger share than originally. The cores were 57 to 72% busy, on a machine that others loaded heavily.

| Build | Worst window of signing, ms | Of lookups, ms | Batches of `/v1/payouts`: p50 and p90, ms |
|---|---|---|---|
| before | 5,324; 4,882 | 1,040; 942 | 1,148 and 1,960; 1,099 and 1,878 |
| after | 2,124; 1,606; 3,573; 1,834 | 1,146; 1,117; 2,862; 1,257 | 854 and 1,237; 850 and 1,251; 886 and 1,496; 785 and 1,273 |

In the third run, single calls took up to 3.0 s too, at a load average of 133. The recorder's model of the rules found no wrong answer in the last three runs. The first predates its rules for version 6.
**The goal of 1.5 s is missed.** One lookup that meets a change of the pair takes 1.1 s, and the round after it 0.35 s or more. The four changes were not measured separately.
