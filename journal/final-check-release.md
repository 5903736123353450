# Final check of the release

A model that wrote none of the service made this check, on production builds. It is no human audit. The last round ran on `6f62d232`.
The check found [one wrong answer](bugs/bank-trusts-unsigned-absence.md), in the bank's ledger behind a proxy, which `5da077f1` fixed. It found no lost data, and no wrong answer of a party or a gateway.
In the last round, 3 of 8 runs missed the promised latency: two on saturated cores, and one [while no archive answered](bugs/refusal-waits-for-archive.md).
Of 7 runs that had missed it on five cores, 7 broke no rule on eight.

## Promises and method

A recorder that shares no code with the service sent calls through four gateways while processes failed. A checker then compared each answer with the final log of all seven parties.
The last four rows are new since the [previous check](final-check-power-loss.md), and every run has them.

| Promise | Rule |
|---|---|
| Every signature verifies, with a proof under five cosignatures. | Each receipt is verified with `crypto/ed25519`. The cosigners' keys follow the log's epoch entries. |
| An acknowledged request keeps its index, and all checkpoints form one chain. | Each proof and polled checkpoint matches the final log, whose order extends the order in real time. |
| An ID signs one message, and none after its cancellation. No nonce point repeats. | All receipts and entries are compared. |
| Two parties cannot move money or forge a refusal. | Each entry has a call as its cause. Each refusal is correct at a log size that is possible during its call. |
| Limits hold, and only a quorum of approvers lifts them. | Both totals are replayed. Some approvals are expired, forged, repeated, of another cluster or of an unlisted key. |
| A derived key is its root plus its tweak, and a private payout's receipt has its instruction. | The recorder computes the keys and the messages itself. |
| With five honest parties the p99 is under 2 s. With fewer, nothing is half-signed. | It holds in each window of 10 s, with failures as infinite. No proof arrives without a quorum. |
| A bank pays each payout once, and one payout of a family unless that was returned. | Two of three bank commands get a SIGKILL at a random time or system call, and old backups replace the ledger. The booked lines are compared with the receipts and returns. |
| `custody sign` completes a file after a crash. | It is killed in the same way. Its output must have one valid receipt for each row. |
| A monitor skips no entry, and raises no false `fork`. | It is killed every few seconds, and must list every entry of two keys and a namespace. |
| The log follows its rules. | `custody audit` must pass at the end. |

The checker reported each of 93 corruptions of a passing record. A run that rolled back all seven disks broke 32 rules.

The archive runs had the real segment sizes, a million payouts that were three days old, and SeaweedFS behind a proxy for each party. The proxies failed, hung, trickled, denied access, dropped writes, and cut or altered responses.
That happened during the uploads, the deletions, the reads and the rebuilding of two wiped parties. The S3 server was also killed, and objects were deleted and overwritten.

## The last round

All processes and the recorder shared five cores, at a round trip of 30 ms. They were 91% busy at 455 requests a second without a fault, so the latencies show a cluster that lacks CPU time.
"ms" is the worst p99 of signing in 10 s with five healthy parties, if the run has such a window. "CPU" is the median use of the cores until the final log is downloaded, and then that of the servers and the recorder alone. The rest is short commands, other processes and steal time.

| Faults and seed | Requests/s | Receipts | ms | CPU, % | Broken rules |
|---|--:|--:|--:|--:|---|
| S3 archives, and two wiped joiners; 101 | 293 | 105,082 | 1,347 | 91, 68 | one party had not deleted its entries in time (6) |
| upgrade from `9c60989`; 102 | 248 | 20,192 | 960 | 88, 59 | none |
| a party is replaced; 103 | 260 | 12,888 | 1,836 | 92, 58 | lookups had 2,348 ms, and cancellations 2,131 |
| two parties crash, pause or lose disks, with 0.1% packet loss; 104 | 274 | 13,362 | 1,907 | 92, 57 | lookups had 2,108 ms, and cancellations 2,015 |
| two Byzantine parties, and crashes; 107 | 341 | 10,897 | 1,104 | 91, 61 | none |
| S3 archives, and two wiped joiners; 112 | 286 | 115,802 | **9,005** | 93, 66 | latency while the S3 server was down (3) |
| gateways and leaders are killed; 105 | 548 | 8,339 | 1,175 | 72, 64 | none |
| fsyncs of 50 to 200 ms, and stalls; 106 | 309 | 8,827 | 1,201 | 82, 69 | none |

The 43 runs on five cores together had 1,227,901 receipts and 2,316 approved payouts. The bank booked 185,193 payouts through 1,169 kills, and `custody sign` was killed 493 times.
Joiners took part in 12,326 answers about new IDs and 123 about old ones, while two other parties were paused or lying.

## The misses, on eight cores

These runs repeat the seeds and rates of latency misses on `6f62d232`, four at a time with eight cores each. Each ran once. A seed fixes the order of the faults but not their times, so a faster run reaches more of them.
Run 26 had no window with five healthy parties, and its longest stall was 709 ms.

| Faults and seed | Requests/s | Receipts | ms | CPU, % | Broken rules |
|---|--:|--:|--:|--:|---|
| leaders fail, with 1% packet loss; 17 | 372 | 16,633 | 882 | 70, 59 | none |
| two Byzantine parties, and crashes, with 0.1% packet loss; 26 | 290 | 11,203 | | 85, 63 | none |
| changes of members, and crashes of all, with 0.1% packet loss; 37 | 333 | 27,941 | 1,784 | 75, 64 | none |
| a party is replaced; 40 | 318 | 24,517 | 762 | 57, 53 | none |
| a party is replaced; 103 | 284 | 9,527 | 919 | 84, 53 | none |
| two parties crash, pause or lose disks, with 0.1% packet loss; 104 | 281 | 11,968 | 840 | 79, 49 | none |
| Byzantine leaders; 9508 | 368 | 25,431 | 1,493 | 85, 64 | none |

## Earlier runs

| Faults and seed | Requests/s | Receipts | ms | CPU, % | Broken rules |
|---|--:|--:|--:|--:|---|
| `5f417dd0`: none; 1 | 853 | 11,029 | **failures** | 93 | latency; an approval (1) |
| `5f417dd0`: a party is replaced; 11 | 400 | 65,391 | **failures** | 89, 44 | latency; 80 entries (2) |
| `5f417dd0`: upgrade from `9c60989`; 12 | 288 | 80,868 | **failures** | 88, 46 | latency |
| `5f417dd0`: two parties crash, pause or lose disks, with 0.1% packet loss; 13 | 345 | 17,026 | **3,651** | 92, 53 | latency |
| `67f77918`: none; 2 | 455 | 11,362 | 847 | 91, 69 | none |
| `67f77918`: S3 archives, and two wiped joiners; 15 | 295 | 111,505 | **6,711** | 96, 71 | latency (3) |
| `67f77918`: changes of members, and crashes of all; 16 | 289 | 26,405 | 1,601 | 90, 77 | none |
| `67f77918`: leaders fail, with 1% packet loss; 17 | 381 | 15,236 | 1,578 | 86, 76 | cancellations had 2,045 ms |
| `67f77918`: two joiners at 1.5 million entries, and two others paused; 18 | 426 | 27,971 | 1,633 | 39, 42 | none |
| `67f77918`: gateways and leaders are killed; 19 | 418 | 16,317 | 814 | 87, 75 | none |
| `67f77918`: two parties return beside two that obstruct transfers; 21 | 314 | 13,054 | | 92, 85 | none |
| `67f77918`: two joiners beside two parties that invent matches; 22 | 311 | 25,423 | 1,505 | 82, 62 | none |
| `67f77918`: upgrade from `9c60989`; 23 | 252 | 20,442 | 1,056 | 81, 72 | lookups (4) |
| `67f77918`: fsyncs of 50 to 200 ms, and stalls; 24 | 353 | 17,188 | 1,622 | 91, 64 | none |
| `67f77918`: Byzantine leaders; 9508 | 359 | 24,907 | **3,542** | 91, 75 | latency (5) |
| `67f77918`: two Byzantine parties, and crashes, with 0.1% packet loss; 26 | 316 | 13,658 | **2,193** | 92, 84 | latency; a stall of 2.1 s during `flood` |
| `67f77918`: crashes of a majority, and an overload; 27 | 1,215 | 45,243 | 747 | 84, 74 | none |
| `67f77918`: partitions; 28 | 393 | 17,646 | 842 | 72, 65 | none |
| `67f77918`: disks and clocks of two; 29 | 347 | 17,758 | 888 | 94, 67 | none |
| `67f77918`: none; 3 | 1,068 | 16,222 | 1,472 | 93, 63 | none |
| `67f77918`: shutdowns and interrupted catch-ups; 31 | 321 | 19,524 | 1,104 | 92, 67 | none |
| `67f77918`: cut and reset links; 32 | 298 | 15,125 | 1,150 | 90, 64 | none |
| `67f77918`: exactly five parties run; 33 | 311 | 15,059 | 1,154 | 89, 62 | none |
| `67f77918`: changing pairs; 34 | 351 | 22,870 | 1,520 | 93, 60 | none |
| `67f77918`: one Byzantine party, and one rolled back; 35 | 274 | 8,826 | 1,193 | 93, 68 | none |
| `67f77918`: parts of two disks are rolled back; 36 | 323 | 11,863 | 1,120 | 93, 58 | none |
| `67f77918`: changes of members, and crashes of all, with 0.1% packet loss; 37 | 311 | 21,797 | **2,669** | 93, 64 | latency and a stall of 2.9 s during a refresh |
| `67f77918`: an outage of 25 s; 38 | 491 | 7,630 | | 85, 24 | none |
| `67f77918`: a party is replaced; 40 | 305 | 30,001 | **2,566** | 92, 60 | latency, while the old party was dead |
| `27e6d88a`: two parties crash, pause or lose disks; 51 | 412 | 25,677 | 1,277 | 91, 61 | none |
| `27e6d88a`: upgrade from `9c60989`; 52 | 254 | 20,215 | 721 | 86, 71 | none |
| `27e6d88a`: two Byzantine parties, and crashes; 53 | 402 | 17,501 | 881 | 89, 73 | none |
| `27e6d88a`: all parties crash, and two lose disks; 54 | 411 | 20,251 | | 93, 61 | none |
| `27e6d88a`: bursts of 60,000 requests; 55 | 10,659 | 88,561 | | 60, 24 | none |
| `27e6d88a`: disks and clocks of all; 56 | 331 | 12,961 | | 89, 50 | none |

The runs of `5f417dd0` shared their cores with a whole test suite, so their latencies are no measurement. One more archive run ended when the recorder's own request to the restarted S3 server timed out.

1. The checker required a quorum in one call. Two concurrent calls with one approval each had both sent the payout. It now takes the union of the approvers, and later runs had at least 50 such entries, all with two valid approvals.
2. The recorder took the final log from a checkpoint that did not yet cover its last 80 requests. It now waits until the checkpoint has every party's size.
3. [A refusal beside an old retry waited for the archive.](bugs/refusal-waits-for-archive.md) That miss does not come from the CPU. In run 112, five calls without an old request waited for up to 9 s, and three of them ended with `unavailable`. Their pattern fits the same cause. Run 15 also reported stale parties, because the tool that appends old blocks replaces their vote logs.
4. One of 76 lookups in a window got `unavailable`, while its submitter was being revoked.
5. This is the seed that had a p99 of 3.9 s before. The miss is again in `flood`, with the cores at 99% and the flooding proxies on them. It passed on eight cores.
6. Six parties deleted their first entries, and the seventh kept them for the 4 minutes that the recorder waited, so the later faults did not run. The recorder had probably appended its blocks before that party began to count them. It now waits 40 s instead of 18.

No other miss was traced to a cause. Each had its cores at 94% or more in its worst window.

## Readers behind a proxy

A proxy without a key stood in front of all seven public URLs. It replayed, edited and swapped the signed heads and proposal lists, posed as the fourth version, cut chains, and denied lookups, in 12 ways.
Each way met a new and a resumed monitor, `reconcile --follow-chains`, and six runs of a ledger that had imported a replacement as a bare ID.

| Readers | Result |
|---|---|
| before the heads were signed, in three ways, as a negative control | 25 wrong answers of 31 |
| `5f417dd0` | The signed heads held. A denied lookup gave two kinds of [wrong answer](bugs/bank-trusts-unsigned-absence.md). |
| `6f62d232` | None of 131 runs gave a wrong answer. One was a running monitor whose unsigned heads never changed. |

The other users of an unsigned 404 were only read. They fail or need a signed statement. The exception is `custody keys list`, from which a proxy can omit a key, or whose column `frozen` it can alter.
No payment depends on that list, and signing it needs a new format. The [reference](../docs/reference/governance.md#listing-permissions-and-keys) now states that limit.

## The previous check's relaxed rules

Three notes of the previous check accept something that its checker had rejected. Its other three correct the recorder.

| Note | Verdict |
|---|---|
| 2: a clock that has lost over 10 s may lower a cosignature's time. | Sound. The formats call that time a claim, and an earlier time cannot make an old checkpoint seem recent. This checker exempts only a party whose injected offset fell by over 10 s and by the difference. That applied to 14 cosignatures, in one run. |
| 4: the test disk loses only whole sectors. | Sound for a device with atomic sectors. By reading, `isTailCorrupt` also accepts an old version of a partly filled sector. An uncertain start costs time and no safety. The cause of the one failure remains inferred. |
| 5: `store check` may fail on an image after a power loss. | Sound. The promise is that a party keeps what it has cosigned, and the new rule tests that directly. The command's error says to start the replica and check again. |

## Not checked

- Latency on cores that are less than 70% busy, and faults at more than about 1,200 requests a second, apart from bursts of overload.
- Power loss, since the previous check's file system was not kept. A killed bank or party kept its page cache.
- The spellings of a UUID, the approval service, voids, a bank's recovery by a successor ledger, a party's move, and a total's expiry after 24 hours.
- The promises that nobody holds a whole key and that the public cannot read payouts, which a record of answers cannot show.
- An archive or packet loss during an upgrade, and a real provider's S3. The archived requests came from a generator, and the recorder repeated a sample of 20,000.
