# Leads that had no script

After the release `de5420b3`, models listed what they had only read in the code, had seen once, or had found admitted in this journal. A further model took each suspected loss, wrong answer, crash or hole, and says here what became of it.
"Read" means that it checked the argument against the code and ran nothing. "Fixed" names the bug's file, whose tests were not all seen to fail again.

| Area | Lead | Outcome |
|---|---|---|
| state | Applying a ceremony or an epoch panics, and halts all parties. | Not reproducible. [See below.](#the-panics-in-apply) |
| keys | A key query ignores the connection's epoch. | [Fixed.](bugs/core-stale-commitments-blame-honest-signers.md) |
| keys | A successor's signer never finishes reading 100,000 keys. | Reproduced, and [fixed](bugs/operator-successor-signer-rereads-feed.md). |
| keys | A new namespace gives a final `unknown_key`. | [Fixed.](bugs/history-pending-root-times-out.md) |
| keys | A signer calls an honest coordinator's nonces used or unknown. | [Fixed.](bugs/evicted-pool-reopened.md) |
| keys | A cut of a namespace's default limit misses a key with its own limits. | No bug, read. Own limits replace the default, `inspect` says so, and a freeze covers every key. |
| keys | The largest `--max-keys` exhausts the replicas' memory. | No bug, read. Five operators approve that bound, and the manual gives the memory of a key. |
| keys | Nonce scalars pass through unlocked memory. | Read. Reading a signer's swap or snapshot reveals that party's share, so it is one of the two faulty parties. |
| keys | Five retired replica secrets forge a history, and a copied signer repeats a nonce. | Beyond the fault model. Both are on the [known issues page](../docs/known-issues.md#what-no-program-can-fix). |
| `complete` | It stays true after a failed listing, beside a damaged catalog and a lost archive, or on three peers' claim about moved blocks. | [Fixed](completeness-from-evidence.md) by one rule. |
| `complete` | It trusts an adopted archive, and a kill forgets damage that was just found. | Fixed, [the first](bugs/replica-upgrade-trusts-unread-archive.md) and [the second](bugs/storage-restart-forgets-scrub-damage.md). |
| `complete` | It is stale for 10 s and one pass after a file is lost. | No loss, read. The six other parties would have to lose the same file, which can equally happen between the status and the work. |
| archive | An abandoned write shares a temporary file with its retry. Marked entries are deleted after `local_retention` was raised. An expiry date is ignored. | [Fixed.](completeness-from-evidence.md#other-changes-to-the-archive) |
| archive | A ranged read accepts status 200. | Fixed. `TestOnlyAnswersAboutAnObjectAreConclusive` has the case. |
| archive | A server confirms an upload before its fsync. | Reproduced, and [fixed](bugs/archive-unsynced-upload-lost.md). |
| archive | A busy cluster answers `archived`. | Reproduced, and [fixed](bugs/leads-false-archived-on-busy-cluster.md). |
| archive | A refusal waits for an archive. | [Fixed.](bugs/refusal-waits-for-archive.md) |
| archive | A successor shares its predecessor's prefix. | No loss, read. The two replace each other's catalog and stamps, so objects are verified again. Blocks and entries have the same content for both. |
| archive | One party kept its archived entries for four minutes. | No bug. A party deletes entries 65,536 blocks after its own mark, and that run appended the blocks offline at a fixed time. `TestLateMarkOnlyPostponesDeletion` shows that a party whose mark follows those blocks keeps the entries, and deletes them after the next ones. The run's logs are lost, so that cause is not proven. |
| archive | Anonymous readers cause charged requests to a bucket. | Read. It is bounded at 48 concurrent requests, and costs no answer. |
| archive | A full disk cannot be freed. | The upload's staging is [fixed](bugs/storage-upload-staging-stops-replica.md). With damaged headers too, the disk must still be enlarged. Nothing is lost. |
| store | `store check` skips archived blocks. | [Fixed.](bugs/storage-check-forgets-archive-damage.md) |
| store | `store check` fails on a harmless tail after a power loss. | [Deliberate.](bugs/store-check-unsynced-tail.md) The same bytes can be a loss, and the error names both causes. |
| store | A zeroed last sector removes synced votes. | [No program can detect it.](bugs/storage-known-a11.md) That party has an old disk, and counts as faulty until it has rejoined. |
| store | A reverted disk beside two departed parties signs an ID twice. | Three faulty parties. It is on the known issues page. |
| store | A torn vote log stalled a quorum of five. | Seen once, with a test disk that tore a sector as no device does. Not tried again. A failed test now keeps the vote logs. |
| store | A flipped bit in `epochs.json` stops the replica. | No bug, read. That is the fail-stop of one party, and the runbook has the repair. |
| store | Another cluster's chain is replayed. | [Fixed](bugs/foreign-chain-replayed.md), unless its `progress` and its snapshots are lost too. That party then stops as diverged. |
| store | Two damaged pages under one parity page stall a replica. | Read. One party is slow while it rebuilds a run, and answers nothing wrong. |
| joiners | A change of members beside two joiners leaves too few parties. | Read. That makes four joiners, of which two count as faulty. [No entry is wrong](ten-year-log.md), and the gate for planned work is closed. |
| joiners | The backfill misses a repeated upper-case UUID from before version 5. | Read. The repetition needs three faulty parties. The design page now states the gap. |
| joiners | A wiped party needs over a minute on saturated cores. | Three causes are [fixed](bugs/limits-wiped-party-replays-large-messages.md). The rest is a [starved host](bugs/starved-hosts.md). |
| joiners | With a joiner and two parties down, nothing is proven absent, and a third wiped party stalls the service. | Read. Fewer than five parties have the index or their votes, and no answer is wrong. |
| connections | The epochs lane and the connections that wait for an epoch have no limit. | Reproduced, and [fixed](bugs/protocol-status-connections-stop-replicas.md). |
| connections | Anybody can hold the handshake slots, or evict a reader. | Read. The address with the most connections loses its own. Many addresses are a flood of the network. |
| unpaid work | A submitter ignores its grant. | Reproduced, and [fixed](bugs/ignored-grants-stall-the-log.md). |
| unpaid work | Jobs that only read use no credit. | [Fixed.](bugs/reads-have-no-rate.md) Before that, it slowed other calls, and halted nothing. On the packet emulator, 30 connections to each party repeated reads of 256 kB. A quiet caller's median rose from 0.13 to 0.88 s and its slowest call took 1.7 s, without a failure. Three cores reached only 52 of 100 Mbit/s; 24 of 30 Mbit/s gave 1.2 s. Each is one run. |
| unpaid work | A match question about an archived size, and a notice of a closed pool, use no credit. | One search runs at a time, by reading. The notices are [fixed](bugs/closed-pool-notices-unbounded.md). |
| operators | A proposal for inactive rules ends with an unknown outcome. | [Fixed.](bugs/operator-old-parties-unknown-outcome.md) |
| operators | `setup join` refuses a genesis file of the same epoch. | [Fixed.](bugs/operator-same-epoch-genesis-refused.md) |
| operators | One paused party ages the blocks of all in `status`. | [Fixed.](bugs/operator-paused-party-ages-all-blocks.md) |
| operators | `status` permits planned work beside a signer without a root's share. | Reproduced in a unit test, and [fixed](bugs/planned-work-beside-outdated-signer.md). |
| operators | The upgrade's gate never opens while a party is down. | No bug. The upgrade guide says how to go on, and at what risk. |
| operators | A second signer outside `next` collides with the first one's admin port. | No loss. It exits at once, and names the cause. |
| operators | `keys list` is unsigned, and `dev` drops the archive's table. | Fixed, [the first](bugs/leads-keys-list-unsigned.md) and [the second](bugs/leads-dev-drops-archive-table.md). |
| readers | The monitor's files with millions of receipts. | Reproduced in a unit test, and [fixed](bugs/monitor-saves-starve-reading.md). |
| readers | A late row is never compared, and a theft passes the default checks. | Fixed, [the first](bugs/leads-late-row-never-compared.md) and [the second](bugs/leads-theft-passes-default-checks.md). |
| readers | An audit from a checkpoint misses an ID on both sides of it. | No program can see that without the earlier entries. It needs three faulty parties, and a full audit finds it. |
| readers | A reader misses a conflicting epoch after a party's timeout. | Read. Two proofs of one epoch need three faulty parties, and a later poll can find the second. |
| readers | A starved monitor raises `unverified`, and a full pipe blocks it. | No wrong answer. It had not verified, and a blocked monitor stops its `passes_total`. |
| rules | An old UUID, a twin or pending approver, and a prefix that takes a foreign UUID. | [Fixed in version 6.](version-6.md) |
| latency | A returning party, also with messages that are no payouts. | [Open.](bugs/changing-pairs.md) The second case had left the known issues page, and is back. |
| latency | Misses on busy cores, after an outage, at 10^7 entries, or beside obstructed transfers. | Each was on a saturated or shared host, and none was traced. [Open](bugs/starved-hosts.md), as starved hosts. |
| latency | Two parties flood the others. | [Fixed](bugs/flood-beside-obstructing-parties.md) in simulation. On saturated cores it is a starved host. |
| latency | The backlog of an outage, slow copies, a false penalty, further checkpoint sessions, and a liar without a transfer limit. | Read again. Each has no quorum or stays under 2 s, and a test with a firm limit. They stay [deliberate](bugs/README.md#deliberate). |
| operators | An acknowledged loss of entries permits emptying a disk. | Found on real processes, and [fixed](bugs/operator-acknowledged-loss-permanent-joiner.md). |
| operators | Lost objects delay an archive's repairs, and a move deletes its credentials. | Fixed, [the first](bugs/archive-lost-objects-delay-repairs.md) and [the second](bugs/runbook-move-deletes-credentials.md). |
| operators | `store check` only warns about objects that gave no answer, and a missing list of IDs counts as a gap in the entries. | No wrong answer, read. The warning counts the unchecked objects, and the list is written again from its segment's entries. |
| operators | A restored backup once logged false damage of `log/kept`. `CustodyCeremonyStalled` may fire during a healthy refresh of 100,000 keys. | Reproduced in unit tests, and fixed, [the first](bugs/restored-backup-reports-false-damage.md) and [the second](bugs/ceremony-alert-ignores-progress.md). |
| gateway | A replacement's checks are skipped while its first payout is in flight or archived. | [Fixed](bugs/gateway-replacement-unchecked-in-flight.md) if a party or the call has the first payout. Otherwise only the bank can check it. |
| gateway | Expired approvals displace a valid one, and a repeated field is accepted. | Fixed, [the first](bugs/gateway-expired-approvals-displace-service.md) and [the second](bugs/gateway-repeated-approvals-field.md). |
| gateway | A proxy changes the path of an ID with slashes. | Reproduced behind nginx, and [fixed](bugs/gateway-proxy-changes-lookup-id.md). |
| gateway | A revocation aborts an ordered lookup. | [No wrong answer](bugs/revocation-aborts-ordered-lookup.md), read. |
| bank | The guide keeps no batch lines, and the PostgreSQL example loses its IDs in a restore. | Fixed, [the first](bugs/bank-guide-keeps-no-batch-lines.md) and [the second](bugs/clients-postgres-restore-pays-twice.md). |
| keys | A faulty leader moves block time by a ceremony's timeout. | [Fixed](bugs/leader-uses-up-answer-timeout.md) in version 6. |
| gateway | A replacement gets `unavailable` in a stall of 2 s, because its lookup makes no progress for 1.5 s. At 80 ms and 30% replacements, over 10% of the payouts fail without any fault. | Both are fixed: [the stall](bugs/replacement-fails-in-a-short-stall.md) and [the load](bugs/replacement-lookups-yield-to-payouts.md). |
| clients | A cut-off gateway's status 200, with `unavailable` in each result, clears its mark as stalled. | Reproduced, and [fixed](bugs/clients-unavailable-results-clear-stall.md). |
| payout files | A row without a scheme is sent if its lookup answers `archived`, although the logged payout may be private. | Reproduced, and [fixed](bugs/clear-row-sent-for-archived-id.md). |
| payout files | Without `--policy`, another cluster's withheld receipt can become `replaced`. | Reproduced in a unit test, and [fixed](bugs/foreign-withheld-receipt-as-replaced.md). |
| operators | After an acknowledged loss of entries, the gate for planned work may overlook a joiner's later missing blocks. | Reproduced in a unit test, and [fixed](bugs/planned-work-overlooks-later-blocks.md). |
| unpaid work | One submitter sends valid envelopes at twice the rate of the parties' links. | Seen on real processes, as the control of [another bug](bugs/early-releases-raise-grants.md): 36% of another submitter's payouts were refused. It is a flood of the link, which no replica can stop, and has no test. |
| bank | A recovery looks up each returned payout that the ledger lacks, one at a time. | 30,000 took 41 s without a network delay. By calculation, 100,000 take 50 minutes at 30 ms. Not fixed. |
| bank | A backup whose only batch was written without a quorum may drop the mark of an ID that resembles the import. | **Not tried.** It also needs a second restore that skips the returns. |
| archive | After an overload of archived lookups, abandoned reads delay single lookups by up to 4 s. | Seen once, against 0.6 s before a party continued its reads. Not fixed. |
| alerts | Fetching data again raises `CustodyStoreDamaged`, and `CustodySlowSigner` fired once for healthy parties on a very busy host. | The replica cannot tell the first from a loss, and the manual says so. The second was not isolated. |
| latency | Three calls took 2.0 to 2.4 s at an epoch switch, on cores that were 90% busy. | Seen once, and not traced. |
| tests | The rolling upgrade and the rejoin failed, and a replica vanished. | [See below.](#failures-whose-errors-were-lost) |

## The panics in `Apply`

`Apply` panics if a ceremony activates a key that the governance state does not expect, if a root is no valid point, or if the state refuses the entry of an epoch.

- A name enters the registry only from an applied proposal, and only once. A key cannot enter a namespace, nor a namespace cover a key, even a pending one. An aborted ceremony returns its names to the queue once.
- A root needs six equal acknowledgements. The honest ones are sums of cofactor-cleared points with proofs of possession, so a dealer can add no torsion and cannot cancel the sum.
- The entry of an epoch is built from the pending membership, and the proposal has already parsed the same entry as a follower would.
- The largest start entry has 1,000 names of 65 bytes, which fits the store's 65,535.

No test had mixed the three, so `TestProposalsBesideCeremoniesNeverStopApply` does. It interleaves colliding keys and namespaces, refreshes, moves and cancellations with real signers, corrupt and replayed messages, timeouts and restored snapshots.
600 seeds passed, with 1,325 epoch switches and 2,352 aborted ceremonies. Two planted bugs each caused the panic within the first eight seeds: a namespace that may cover a key, and an abort that queues its names twice. A third, which dropped them, failed the test too.
The panics stay, since a party whose two states disagree must not go on.

## Failures whose errors were lost

We repeated them on three cores of a host whose load average was 100 to 210. No run had a wrong answer.

| Run | Result |
|---|---|
| `BenchmarkRollingUpgrade`, 4,000/s | It failed. 206,247 of 957,166 calls were refused as `overloaded`, from the first second on, before any step. No call had another error, and the longest stall was 0.9 s. |
| `BenchmarkRejoin`, 10^6 entries and 6,000/s | It failed. 8,797 fresh calls were refused as `overloaded`. All 1,100 calls with old IDs were right. |
| `TestRollingUpgrade` | It passed in 371 s, with a worst window of 1.1 s. |
| the same, beside twelve busy loops | **It failed as before,** in 793 s: 386 of 75,418 calls had no answer in 9 s. |
| `TestReplaceEveryPartyUnderLoad` | It passed four times. |

So both benchmarks fail by refusals once the hosts lack CPU time, which the steal time of the lost runs suggests. Their errors are still lost, so this is the likely cause and no proof.

**The logs of the failed test** show no defect of the upgrade. They have no warning, and the checker found 384 logged requests without a receipt, beside 387 unknown outcomes. So ordering went on, and the signing was late.
The first misses followed the kill of the leader and its successor, while the other five had a new leader within 3 s. The later ones came with seven healthy parties, no change of term and no step but the filler's batches of 500.
We suspected that those batches starve the other gateway. But 150 s of only them, beside the same busy loops, had no miss and a worst window of 2.1 s. The cluster then signed about 300 payouts a second, and each signer's frames cross the test's own process.
What remains is a peak of the other load on those cores, which we did not record. The test can still fail on a host that is this slow.

**The replica that vanished** did not recur. Every error of a replica is logged, and a crash prints its stack, so a signal is still the only cause that we can find. At that time a test sent SIGKILL to process IDs from a manifest, and so did the fault scripts beside it.
Linux reuses an ID after 32,768 processes there. That test now uses process handles. This is a possible sender, and not a proven one.

## Tests that had become weaker

| Test | Now |
|---|---|
| `TestWindowFillsTheLinkWithABoundedQueue`, `TestDerivedKeysBesideLiars` | Both have their earlier assertions, and the product is fixed. |
| the two expected failures that passed either way | The evening's bug is fixed. The other is an ordinary test of the history, and its bug has a test that shows it on any host. |
| starved hosts, which were allowed 4 s | An expected failure requires 2 s. |
| `TestOldDataInS3` | It again requires that all 100 first lookups succeed, and the product is [fixed](bugs/archive-lookups-discard-their-reads.md). |
| `stalled-leader-disks`, and the limits of wall-clock time | Unchanged. The simulation requires the new leader beside fsyncs of 3 s, and the benchmarks have the limits. |
| `TestLoadOfSeveralClientsBelowCapacityIsServedOnASlowCluster` | **Not restored.** With 30 clients, the limit of `9c60989` for the start is missed by 10 and 160 ms. The test is identical to that of `de5420b3`. |
| the fixed seed of two property tests | Unchanged, because one requires that a certain case is drawn. |
