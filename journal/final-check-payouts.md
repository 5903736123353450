# Final check with packed envelopes and the bank's ledger

A model that had written none of the service made this check. It is no human audit. Six runs on real processes, with 1,610,276 recorded
calls, showed no wrong answer, no lost data and no miss while five parties worked. **Five of them had a window above 2 s**, on a machine that
other work overloaded, so they do not establish the latency promise. [Three later runs](#repetition-by-a-second-model) kept it. The check found that a restart exceeded the return bound. The same
model removed the main cause in b6106c7, which [a second model reviewed](review-last-changes.md).

## Method

A recorder sent about 1,500 requests/s to `custody dev --rtt 30ms`, through the gateway and through the SDK as a second submitter. It sent
single calls and batches, retries, conflicts, lookups, cancellations that race their payouts, and calls with very short timeouts. IDs and
payouts had many shapes, to exercise the packed frames. It polled each party's checkpoint, and finally downloaded each party's log.
Meanwhile a monitor ran, and `custody sign` and `custody bank accept` were killed at random times and repeated. The checker used only Go's
standard library. In a record with twelve alterations it reported each one.

| Promise | Checked on the whole record |
|---|---|
| Every signature verifies and is logged. | Ed25519, the commitment, the recomputed inclusion proof, the log key and five cosigners. |
| There is one history, in its original order. | All seven logs are equal. Every checkpoint is a prefix, and no party's published size decreases. No entry lies below a size that was proven before its first call. |
| An ID signs one message, and none after a cancellation. | Each ID has one entry. Every logged request has a receipt. |
| No nonce point repeats. | No two different signatures, of payouts or checkpoints, share R. |
| A refusal is true. | Each code agrees with the log at some time during its call. Nothing is logged that was only refused or unsent. |
| Grants, freezes and limits hold. | By log position, for keys and for a submitter. The final allowances of the keys match. Too few approvals change nothing. |
| Without a quorum nothing new is signed. | Three parties were paused for 11 s. |
| A cosignature names the largest tree. | No party gave a smaller tree a later timestamp, also after a wipe, a rollback and a refresh. |
| `custody sign` signs each row. | One receipt a row, in order, with the row's fields. |
| A bank pays once. | Its batches hold exactly the payable receipts. That covers retries, a deleted index, a void, replacements before and after a return, and an old backup. |
| A monitor hides nothing and accuses nobody falsely. | It listed exactly its two keys' entries. `custody audit` passed. |
| Messages, salts and the token stay private. | None is in the log, a status page, a metric or a process's output. |

The faults were: the leader and its successor killed; disjoint and random pairs paused; one party wiped and one rolled back, and then two
others killed; a paused and a killed signer; the gateway killed; three parties paused; all killed; a refresh; and the wipe and rollback again,
across the refresh. From the second run on, two parties also had a flipped bit in their entries and in their blocks, and repaired both.

## Runs

| Commit | Load average, 32 cores | Calls | p99 without a fault, ms | Worst window, ms |
|---|--:|--:|--:|--:|
| abf4db9 | 15, rising to 142 | 257,197 | 218 | **2,497** |
| 04bf278 | 258 | 372,492 | 1,025 | **4,480** |
| c2b4b44 | 263 | 257,581 | 791 | **2,369** |
| f7a9da2 | 136 | 233,405 | 761 | **2,247** |
| c84a951 | 187 | 263,091 | 714 | **2,937** |
| c84a951, with less other work on its cores | 121 | 226,510 | 686 | 1,517 |

The refresh and the random pairs were usually the slowest phases. In the first two runs, three rejoins took longer than the script's 20 s. A time
limit ended the second run before its audit and three of its allowances. In the fourth, 67 calls were recorded at 10.0 to 10.5 s, in the burst after
the loss of the quorum. The recorder then took each end time while it wrote the records, which spread one batch over 0.3 s. It was changed to take
the time when a call returns, and the later runs had no call above 10 s.

## Repetition by a second model

Another model repeated the check on a production build with the serving path of 49d82e9, and changed neither the script nor the checker. No run
violated a rule. Other work ran on the machine. The third run was made to get a record to alter.

| Cores | Requests/s | Load average, 32 cores | Calls | p99 without a fault, ms | Worst window, ms | Longest call, ms |
|--:|--:|--:|--:|--:|--:|--:|
| 18 | 1,500 | 39 | 145,885 | 206 | 579 | 9,037 |
| 18 | 1,500 | 36 | 142,195 | 178 | 607 | 9,041 |
| 4 | 500 | 57 | 75,357 | 451 | 1,583 | 9,463 |

It also judged the two changes that were made after failed runs.

- **The conflict without a payout is a real relaxation, but a narrow one.** The conflict must still be true. The payout may be absent only for another
  key, in a call that had a short timeout or took 9 s. That exempted 7 of 3,167 conflicts in the first two runs.
- **The end time is right.** It is still taken after the whole response is read. But a spread of 0.3 s does not explain the calls at 10.5 s, so the fourth
  run above remains a miss of the 10 s limit, at a load average of 136.

The checker reported the twelve earlier alterations again, and five new ones: no payout in a fast call, no payout for the same key, a wrong payout and a
false conflict in calls with short timeouts, and a call of exactly 10 s.

No call of these runs got `overloaded`, so they do not test that answer. A call's latency starts when it is sent, not when it was scheduled.

## Findings

1. **A restart exceeded the return bound.** At 12,000 payouts/s, a pair was killed for 3 s, and another was paused as it started. The bound is
   1.5 s. A start parsed its whole spool, 26 to 44 MB of packed frames, only to learn that they were applied. Each record now begins with its
   expiry and digest. Parsing in parallel would have kept the CPU time, and was not built.

   | | Before | After |
   |---|---|---|
   | from the restored state to the first query, one replica alone | 0.57 to 1.26 s | 0.18 to 0.22 s |
   | a replica's CPU time until the first receipt | 2.7 to 3.3 s | 1.4 to 2.3 s |
   | the stall, at a load average above 160 | 3.0 to 6.0 s | 2.1 to 3.1 s |
   | the stall, at a load average of 50 to 60 | not measured | 1.40, 1.77, 1.74 and 1.67 s |

   That last run had no miss and a worst window of 1,787 ms. **Three of its four restarts still missed the bound**, by less than the 0.4 s
   of replaying the store. The security model now says that a restart adds this time.
2. **The gateway used more memory than its manual allowed.** It reached 1,830 MiB under batches of 16 KiB messages, and 2,751 MiB with eight
   uploads that stalled after 60 MiB. Once its `GOGC` of 250 was removed, it reached 1,183 and 1,546 MiB. The manual now says 2 GiB, not 1.5.
3. **A cancellation's conflict with another key lacks the logged payout if the call ends before the entry is read.** The answer is true. The
   manual now says so, and the checker has allowed it since the first run.

The README and the security model have no caveat that describes a wrong result, a loss or a leak within the fault model, apart from the three that
stay on purpose: no default limit, truncated files and unencrypted stores.

## Unfair clients

A quiet client sent 300 payouts/s through the gateway for 5 s, in three runs on successive builds, at load averages of about 180, 85 and 135.
In the third, the unfair load generators and the audits had a lower priority. The quiet client had no miss in any row.

| Beside it | Its p99, ms | Tests |
|---|---|---|
| nothing | 298, 270, 185 | |
| a submitter that offers 80,000/s | 1,065, 702, 702 | `TestBusySubmitterDoesNotDelayAQuietOne`, `TestBusySubmittersLeaveRoomForAQuietOne` |
| 8,000 lookups/s offered, with a p99 of 6 to 13 s | 1,718, 1,436, 547 | `TestReadsDoNotDisplaceWrites` |
| eight uploads that stall after 60 MiB | 598, 485, 476 | `TestStalledUploadYieldsItsMemory` |
| 8,300 idle connections at the gateway and at a party, whose `/checkpoint` took under 3 ms | 339, 254, 240 | `TestConnectionLimiterClosesLeastRecentlyUsed`, `TestConnectionLimitClosesOnlyUnusedConnections` |
| three audits, on the cluster's cores | 783, 575, 307 | `TestBulkReadersDoNotBlockCheckpoint` |
| an overload of 16 KiB messages | 775, 1,034, 587 | `TestQuotaCoversTheMemoryOfAPreparedEnvelope` |

No replica exceeded 387 MiB, and no signer 153 MiB. The callers of one gateway are one submitter, and get no fair shares: while batches of 32 MB overloaded
that gateway, 31 and 62% of the quiet client's calls got `overloaded`, and the p99 of the others reached 3.1 s.

A monitor at 80 ms kept up with a key of 2,000 payouts/s. A new one read 50,000 entries in 2.0 s, including its start.

## Not checked

Lying parties; shares and nonces that reached no receipt; power loss and failed writes; packet loss and bandwidth limits; TLS and HTTP/2 at the
gateway; replaced parties; and archiving, whose tests in `storage` passed.

The same checker ran once more on commit 80c4fa4, after the last change of the serving path. It recorded 153,103 calls, and no rule was violated.
