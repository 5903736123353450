# Final check with credits and the rolling upgrade

A model that had written none of the service made this check. It is no human audit. It tested commits 42abb63 and 7121ca8, and repeated three schedules on 71d2f04.
In 30 complete runs with 3,446,153 recorded outcomes it found no wrong answer and no lost data. Four runs of 42abb63 missed the promised latency, all on saturated CPUs.
No run of a later commit missed it in a window that the checker judges.

## Method

A recorder that shares no code with the service ran `custody dev` from a production build, with four gateways of three submitters. It sent payouts, batches, retries, conflicts, lookups and
cancellations that race their payouts, changed keys and limits, polled each party's checkpoint, and finally downloaded all seven logs. A seed fixed each schedule of faults.

| Promise | Checked on the whole record |
|---|---|
| Every signature verifies and is logged. | Ed25519 under the activated key, the salted commitment, the inclusion proof and five cosignatures. |
| An acknowledged request keeps its position, in one chain. | Every root is that of a prefix of the final log, which all parties hold. The log's order extends the order in real time. |
| An ID signs one message, and no nonce point repeats. | Each ID has one entry. No two signatures share R. |
| The spellings of a UUID are one ID after the activation. | Two to four calls in 12 spellings race for each UUID. At most one is logged, and a conflict names that one. The runs logged 21,442 UUIDs. |
| Refusals, cancellations and limits are true. | Each answer is correct at a log size that was possible during its call. |
| `overloaded` means that nothing was sent. | No entry has only refused calls as its cause. There were 1,110,661 such refusals of signing requests. |
| With five healthy parties the p99 is under 2 s. | Each 10-second window, for signing, lookups and cancellations. A refusal is a miss. Windows with a deliberate overload are not judged. |
| With fewer, nothing is half-signed. | No proof arrives without a quorum, and each logged request finally has a receipt. |

As a negative control, all seven disks were rolled back; the checker reported 21 violated rules. It also rejected each of 75 corruptions of a passing record, though one of them by other rules than the expected one.

The machine was shared. Three cores are about 90% busy with one cluster at 30 ms and any rate, so most runs on them used 80 ms.
Not tested: power loss, packet loss, snapshot sync, private payouts, replacing a party, and faults at 12,000 requests/s.

## Runs

The p99 is that of signing in the worst judged window. A dash means that the run has no such window. Rates are the nominal background load.

| Commit | Faults and seed | Cores; ms; requests/s | p99, ms | Result |
|---|---|---|--:|---|
| 42abb63 | two parties killed, paused or wiped, 9601 | 3; 30; 800 | 1,668 | **missed**: lookups 2.6 s, beside a compiler |
| 42abb63 | Byzantine pair, 9602 | 3; 30; 600 | 2,248 | **missed**: lookups 6.8 s, beside a compiler |
| 42abb63 | the same, shorter | 3; 30; 600 | refusals | **missed**: 501 refused, beside a run of the checker |
| 9c60989 | the same, twice | 3; 30; 600 | 1,125; 946 | passed |
| 7121ca8 | the same | 3; 30; 600 | 1,288 | passed |
| 42abb63 | Byzantine leaders, 9508 | 8; 30; 4,000 | refusals | **missed**: 9,674 refused during a flood |
| 7121ca8 | the same | 8; 30; 4,000 | 1,200 | passed |
| 9c60989 | only that flood, twice | 8; 30; 4,000 | 781; 815 | passed |
| 7121ca8 | only that flood, twice, alternating with 9c60989 | 8; 30; 4,000 | 1,241; 1,051 | passed; ten requests of the first run took 2 to 4.5 s |
| 42abb63 | upgrade, 9613 | 3; 30; 300 | 1,071 | passed |
| 42abb63 | upgrade, 9612 | 4; 30; 1,000 | 1,053 | one false report, see below |
| 7121ca8 | upgrade, 9621 | 3; 80; 300 | 1,546 | passed; an earlier attempt aborted, see below |
| 42abb63 | loss of the quorum, 9603 | 3; 80; 300 | 565 | passed |
| 42abb63 | leaders killed, paused and rolled back, 9605 | 3; 80; 300 | 959 | passed |
| 42abb63 | slow fsyncs and wrong clocks of two, 9604 | 3; 80; 300 | 1,026 | cosignature times, see below |
| 7121ca8 | the same of all seven, 9607 | 3; 80; 300 | – | likewise |
| 7121ca8 | two parties killed, paused or wiped, 9601 | 3; 80; 300 | 582 | passed |
| 7121ca8 | three paused for 25 s, 9617 | 3; 80; 300 | – | passed; a new receipt 0.94 s after the outage |
| 7121ca8 | one Byzantine party and one wiped or rolled back, 9608 | 3; 80; 300 | 758 | passed |
| 7121ca8 | slow disks, 9618 | 3; 80; 300 | 869 | passed |
| 7121ca8 | cut and reset links, 9619 | 3; 80; 300 | 1,047 | passed |
| 7121ca8 | refreshes with faults, 9620 | 3; 80; 300 | 1,386 | passed |
| 7121ca8 | none, 9622 | 3; 80; 1,500 | 952 | passed |
| 71d2f04 | Byzantine leaders, 9508 | 8; 30; 4,000 | 1,267 | passed |
| 71d2f04 | leaders killed, paused and rolled back, 9605 | 3; 80; 300 | 856 | passed |
| 71d2f04 | slow disks, 9618 | 3; 80; 300 | 1,184 | passed |

On 42abb63, the runs 9604 and 9605, and the end of 9603, may have shared their cores with a full test run, so their latencies are no measurement.
An upgrade started from 9c60989 and kept one of its gateways. It installed the parties in random order with a fault after each, took one back, and activated the rules while the leader
or all parties were killed. It then restored two disks from before the activation, and paused two other parties.

## Credits

One gateway misbehaved, and a polite one of the same submitter sent about 150 to 750 requests/s. The polite one was never refused. Each row is one run.

| Other gateway | Commit and seed | Cores; ms | Its accepted calls, p99 in ms | The polite one's writes, p99 in ms |
|---|---|---|--:|--:|
| 30,000 payouts/s | 42abb63, 9611 | 4; 30 | 837 | 562 |
| the same while one pair pauses and another restarts | | | 782 | 736 |
| 30,000 retries/s | | | 674 | 603 |
| 3,000 lookups/s | | | 770 | 476 |
| 500 batches, each cancelled within 250 ms | | | | 356 |
| four batches of 15,000 at once | | | 4,508 | 1,182 |
| 15,000 payouts/s; two parties grant nothing | 42abb63, 9615 | 3; 80 | 1,119 | 795 |
| the same; two grant everything | | | 943 | 862 |
| the same; all are honest | | | 741 | 708 |
| 9c60989 with 15,000 payouts/s | 7121ca8, 9616 | 3; 80 | 2,052 | 1,382 |
| the same with the pauses and restarts | | | 2,872 | 1,357 |
| one batch of 15,000 | 7121ca8, 9623 | 8; 30 | 1,019 | 927 |
| four at once | | | 1,968 | 627 |
| 3,000 lookups/s | | | 481 | 258 |

Beside the four large batches on four cores, 21 small requests of the same gateway were refused.
A run like 9611 on three cores, at 80 ms and 15,000/s (42abb63, 9614), agreed, except that the gateway lacked CPU time. It refused three of the four large batches, and one small batch that waited behind a large one.
At its end that gateway had no request in flight, so its 25,000 cancelled requests had leaked no credit. The fault scenarios `grant-nothing` and `grant-everything` come from this check.
The first fails if the SDK follows the lowest grant.

A 33rd gateway named the limit in `/readyz` at once. Its signing call got `unavailable` after 7 s and was never logged. It was served 0.55 s after another gateway was killed, and a
further one 1.5 s after another was paused. The paused one got its connections back, and the same 32 were served after three replicas had restarted.

## Findings

1. **Fixed in e1983dd: a trickle of lookups starved on a saturated cluster.** With a small grant, 1/128 of it is one or two lookups. The author of the credits added a minimum.
2. **42abb63 refused calls during a flood by two faulty parties**, where 9c60989 refused none. 7121ca8 refuses none either. The likely fix is a84677a; that was not isolated.
   Its p99 in that flood is still 0.2 to 0.5 s above that of 9c60989. The proxies shared the eight cores, which were 95% busy.
3. **Open: on one core, a burst through the gateway is served more slowly than by 9c60989.** After 12 idle seconds, 4,000 requests/s in batches of 50 were sent for 3 s, which is about twice the capacity.

   | Build, with all processes on one core | Receipts a second | p99 of accepted calls, s | Refused of 12,000 |
   |---|---|---|---|
   | 9c60989 | 2,255; 2,244 | 3.6; 3.7 | 0; 0 |
   | 7121ca8 | 1,184; 1,231; 1,441 | 4.3; 4.3; 2.3 | 5,300; 3,850; 5,200 |
   | 7121ca8 without the gateway's permits for batches | 2,329; 1,969 | 2.6; 4.6 | 1,600; 0 |
   | 9c60989, SDK without a gateway | 2,719 | 2.8 | 0 |
   | 7121ca8, SDK without a gateway | 2,255 | 1.1 | 4,250 |

   So the permits for batches probably cost a starved gateway about a third of its throughput, and do not keep its accepted calls under 2 s. The runs are few and noisy, and nothing was changed.
   On eight cores the same burst at 12,000/s had no miss, and a p99 of 159 and 146 ms, against 156 and 163 ms for 9c60989.

## Reports that were no defects

- In 9612, a public lookup of a UUID that was cancelled before the activation returned a request in another spelling. That is the [rule](uuid-spellings.md), since a cancellation would permit a reissue. The checker now allows exactly that case.
- In 9604 and 9607, one party each gave a larger tree an earlier time, after its clock had stepped back by an hour and by 11 s. Beyond 10 s that is [deliberate](bugs/core-future-cosignature-sticks.md).
- In 9614, 6,426 logged requests had no receipt, because the recorder's minute for the final lookups did not cover its 23,500 cancelled ones. So their messages were not checked. The next run cancelled 4,000 requests, and checked all.
- The first attempt at 9621 aborted, because the recorder did not expect `governance propose` to fail while all parties were down. Its record was not checked.
