# A party measures only its own queue, and hedges have a budget

## Problem

The [rehearsal](target-rehearsal.md) refused calls whenever one party stalled its jobs beside a starved host. A party counted the time until the client's release as queueing, and a saturated client stopped hedging.
The runs below had the machines and the load of [the envelope gap](envelope-gap.md#method), and are single runs on hosts whose steal time changed from run to run.

## The party's delay

A submission's queueing delay now ends at the party's last answer to a first session, or at the commit if it has no job. The delay of the client's pings is added, since results wait on the same link.
A first job that arrives late counts, because it has waited for nonces. A job says whether it repeats a session, and then does not count.

The other option was that the client states the time to leave out. A party could not have verified it, and a withheld release would still have saturated a client, which was the cause of [another bug](bugs/distant-client-beside-saturated-one.md).

## Hedges

The fixed rate of 12,000 nonces a second was switched off by three signals: the client's backlog, the other clients' load, and the scatter of the lags. All three are gone.

| Variant | Hedged payouts at 100,000/s | At 200,000/s |
|---|--:|--:|
| the release | 6 to 9% | 16% |
| a budget of 1/16 with a burst of 2 s of load; a late session of a silent party, or an overdue one, is free | 23 to 29% | 39% |
| a burst of 0.3 s, and each hedge adds to a debt that raises the age of an overdue session to at most 12 slacks | 9% | 10% |
| that age is at most 250 ms or three slacks, and a party that is unavailable for 250 ms is replaced at once | 10% | 19%, beside a host with 63% of steal time |

The first budget was wrong because of its burst: each of 400 clients could hedge seconds of its load. The second let a real staller cost up to 430 ms, since noise keeps the debt high. The third is in the code.

A party's lag ignored every late result, so it stayed too low in an overload. Counting each as at most two slacks lowered the hedges at 400,000/s from 19 to 11% in one pair of runs, but later runs had 23%. It also let a pause raise the slack,
and two simulations failed. The lag now counts the results of up to two slacks, and ignores later ones.

The least slack rose from 15 to 25 ms, because an outcome now arrives with its results, and no longer 15 ms before them. The scheduler's tests derive their limits from it, so those rose too. With a fault, its model takes 98 ms where 94 were allowed.
Their limit on the hedges of a starved cluster rose from 5 to 12%, which is the budget. [Both limits are restored](review-changed-scheduler-tests.md).

A staller that paused for 1.5 s of every 3 s was also trusted anew each time, because its penalty of 0.5 s was forgotten after 2 s. A late party is now avoided for three times the age of its result.

## One set of five

The first sessions of an envelope's tasks now share five parties, where they had covered all seven. The set still changes with each envelope, by load, so the parties' work stays even and all their pools are used.
[Measured alone](shared-log-signature.md#what-each-change-gains) later, it showed no gain beyond the hosts' noise, as the 3% of the [related trial](where-the-time-goes.md#avoiding-a-party-whose-outcomes-lag) had suggested. Silence is now checked every 25 ms, whatever the interval of the pings is.

## When to refuse

An overloaded client refuses the calls that have waited for 100 ms. Two variants let them wait longer, and both lost.

| Variant | Result |
|---|---|
| Refuse once the wait and the measured latency exceed 1.5 s, or the queue exceeds one grant. It is the commit "Refuse an overload by the deadline of its calls". | In the model the accepted p99 of an overload rose from under 1 s to 1.1 to 1.3 s, and a second overload queued twice as many calls. |
| Refuse after 100 ms and one envelope gap. | On one core the accepted p99 was 2,532, 2,055 and 2,315 ms, against 1,823, 1,394 and 1,422 for the release. |

The overload begins only after the queue has grown for 1.2 s, which is about the deadline less a latency already. With the party's delay corrected, no run with a staller had a refusal.
