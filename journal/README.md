# Journal

Each file records one decision: the problem, the options that were tried, their numbers, and what failed. A file describes the code at
the time of that decision, and a later one may replace it. The [documentation](../docs/README.md) describes the present. [Bugs](bugs/README.md) has a file for each defect.

## Ordering and replication

- [Consensus: Simplex, written here](consensus-choice.md)
- [A stable, pipelined leader](stable-leader.md)
- [The leader's timer](leader-timer.md)
- [A leader timeout that follows the quorum](quorum-response-time.md)
- [Fewer fsyncs in series](serial-fsyncs.md)
- [Proposals ahead of the disk, and three fsyncs in series](proposals-ahead-of-the-disk.md)
- [Relayed proposals, and the claim of one slow disk](relayed-proposals.md)
- [Two attempts to keep empty blocks from following a step of the clocks](clock-steps.md)
- [Whether term changes on busy hosts cost latency](term-changes-on-busy-hosts.md)
- [The worst window with one slow disk among five parties](one-slow-disk-of-five.md)
- [Whether early proposals pay](early-proposals.md)
- [Recovery from an old or empty disk](recovery.md)
- [A restart beside a faulty voter, and the liveness mode](restart-and-liveness.md)
- [Stopping a diverged replica](divergence.md)
- [Deterministic simulation of consensus and recovery](simulation.md)
- [Envelope dissemination, catch-up and transport](envelope-dissemination.md)
- [A mempool for submitters that broadcast](mempool-core.md)
- [A replica's two lifetimes, and the joiner](node-and-epoch.md)
- [The envelope's frame](envelope-frames.md)
- [Transport under packet loss](transport.md)
- [Hundreds of clients that connect together](many-connections.md)
- [Catching up at the speed of the link](transfer.md)
- [A measured window for catching up](catch-up-window.md)
- [Returning parties on separate machines](reference-runs.md)
- [The time that a restart takes](restart-time.md)
- [Where a returning party's time goes](returning-parties.md)
- [A faster start and a shorter serial stage for a catch-up](catch-up-speed.md)

## Keys and signing

- [Key generation](key-generation.md)
- [Namespaces and derived keys](derived-keys.md)
- [Namespaces in the clients and tools](namespace-tools.md)
- [Approvals as a replicated rule](approvals.md)
- [Answers that three or five parties sign](signed-answers.md)
- [Nonce safety](nonce-safety.md)
- [Signing arithmetic](signing-arithmetic.md)
- [Vector arithmetic](vector-arithmetic.md)
- [AVX2 and Go 1.27](avx2-arithmetic.md)
- [Membership epochs and share refresh](membership-epochs.md)
- [Signing sessions under faults](signing-sessions.md)
- [Early signing jobs](early-signing-jobs.md)
- [The SDK as coordinator](sdk-coordinator.md)
- [Limiting hedges](hedge-rate.md)
- [A party measures only its own queue, and hedges have a budget](stalling-signer.md)
- [A client refused the calls that would be late, which was removed](deadline-refusal.md)
- [Gateways of de5420b3 with batches of 16 KiB messages](released-gateways-with-large-batches.md)
- [The envelope gap follows spare CPU time](envelope-gap.md)
- [One session of the log key for each checkpoint](shared-log-signature.md)
- [Bytes of the signing protocol](compact-results.md)
- [Checkpoint signatures, and parsing them ourselves](checkpoint-signatures.md)

## Payouts and clients

- [Payout messages and payout files](payout-messages.md)
- [What a payout file says, but does not sign](payout-file-rules.md)
- [Profiles, and rules instead of cases for payout files](payout-profiles.md)
- [Payouts that the parties cannot read](private-payouts.md)
- [The approval service, and the review of a file](approval-service.md)
- [Scoped tokens](scoped-tokens.md)
- [ISO 20022 in and out](iso20022.md)
- [Clients in TypeScript and Python](language-clients.md)
- [The test of obstructed transfers still waits for chance](obstructed-transfers-test.md)
- [Paying once: the bank's ledger](paying-once.md)
- [Spellings of a UUID](uuid-spellings.md)
- [Cancellation and ordered lookups](cancellation.md)
- [Spending limits and emergencies](spending-limits.md)
- [Hedging, batching and admission in the SDK](client-hedging.md)
- [The SDK's engine, and admission in a stall](sdk-engine.md)
- [Several clients on one cluster](several-clients.md)
- [One base latency, and overload on slow links](admission-window.md)
- [The parties grant credits](credits.md)
- [One rule for the credit window](credit-rule.md)
- [Feedback for the shares of an earlier SDK](fair-share-feedback.md)
- [Speed and overload of the clients](client-speed.md)
- [The gateway, verification and reconciliation](gateway-speed.md)
- [Callers that time out and retry](gateway-retries.md)
- [The admission stage against stock net/http](gateway-stock-server.md)
- [Six gateway tests of the release, and two flaky tests](removed-gateway-tests.md)
- [What the fixes after the third version cost together](cost-of-the-fixes.md)
- [One budget for the gateway's calls and connections](gateway-memory.md)
- [One set of checks for files and the API](shared-payout-checks.md)
- [Telling a missing ID from a random one](random-request-ids.md)
- [A history hash that a successor can verify](bank-history-hash.md)
- [Which payout a return means](bank-returns.md)
- [Stopping a payout of an unbooked batch](bank-stopped-payouts.md)
- [What the gateway's limiter measures](gateway-limiter.md)
- [Sending a gateway call in rounds](gateway-rounds.md)
- [Retries and timeouts of the Python and TypeScript clients](client-retries.md)
- [Large calls and full mempools](large-calls-and-full-mempools.md)
- [Keeping the log going on full links](full-links.md)
- [The cost of a small envelope in the transport and the mempool](small-envelope-cost.md)

## Storage and the public log

- [Storage layout](storage-layout.md)
- [A log for years](long-log.md)
- [A log for ten years: a design](ten-year-log.md)
- [Resolving request IDs before the vote](resolution.md)
- [The store's components, a fixed memory for filters, and a bounded status](store-components.md)
- [The archive, and one read path](archive.md)
- [The joiner: counting before the index is complete](joiner.md)
- [A joiner's latency, and the time until it is complete](joiner-speed.md)
- [Snapshots in pages, and a table for ten million keys](snapshot-pages.md)
- [The cost of an index read outside the page cache](cold-index-reads.md)
- [Filters for the request ID index](id-filters.md)
- [Keeping the request ID index complete](index-completeness.md)
- [A test disk that loses unsynced writes](power-loss-tests.md)
- [Request ID index](id-index.md)
- [What the log publishes](log-contents.md)
- [Pages and messages that said something false](false-statements.md)
- [Serving proofs from a billion entries](proof-serving.md)
- [Keeping public readers away from signing](public-readers.md)
- [Monitors while parties pause, and one publisher at a time](monitors-and-publishers.md)
- [Monitor and audit: proving forks without blaming the honest](monitor.md)
- [Following a busy key](key-following.md)
- [Why the monitor's verdict is not a function of append-only facts](monitor-facts.md)
- [Auditing from a checkpoint](audit-from-checkpoint.md)
- [Readers that do not pay for history](readers-without-history.md)
- [Ten thousand monitors](ten-thousand-monitors.md)
- [Completeness from evidence](completeness-from-evidence.md)
- [The index of the old UUIDs](old-uuid-index.md)
- [Answers that no proof covers, and rows that arrive late](signed-answers-for-readers.md)

## Operating

- [Set-up ceremony and the local network](setup-ceremony.md)
- [Governance](governance.md)
- [Starting new rules in an existing log](block-version-3.md)
- [Procedures that cannot destroy a key](secret-procedures.md)
- [Telling banks about a void](voids.md)
- [Saying whether the cluster can sign](signing-health.md)
- [Upgrading from earlier versions](upgrade.md)
- [Separating the installation of a version from its activation](activation.md)
- [One guide for each role](role-guides.md)
- [Rewriting the reference pages](reference-pages.md)
- [Rewriting the design pages](design-pages.md)
- [The rules of block version 6](version-6.md)

## Tests and measurements

- [Fault tests that can fail](fault-tests.md)
- [Testing a cluster that mixes two releases](mixed-versions.md)
- [Real packets in the fault tests](packet-emulator.md)
- [Latency of each fault scenario](fault-table.md)
- [Tail latency with two faulty parties](tail-latency.md)
- [History checker](history-checker.md)
- [The tests on two cores](test-duration.md)
- [Unit tests that can fail by chance](chance-failures-unit-tests.md)
- [Chance failures of the fault tests](chance-failures-fault-tests.md)
- [Failures by chance in the end-to-end tests](chance-failures-end-to-end.md)
- [Counting the mechanisms of the serving path](mechanisms.md)
- [Roofline of the main job](roofline.md)
- [The whole cluster on one machine](one-machine.md)
- [Tuning and measuring on separate machines](separate-machines.md)
- [The fast network and many clients, on separate machines](fast-network.md)
- [100,000 payouts a second with four cores a party](four-cores.md)
- [The cost of envelopes and blocks](batching.md)
- [Larger envelopes and jobs, and less wasted signing](client-batch-sizes.md)
- [The applying stage, and the cost of a block](block-cost.md)
- [The servers' CPU time for each payout](server-cpu-time.md)
- [Goodput with AVX-512, and each cost beside its floor](goodput.md)
- [The latency and cost of lookups](lookup-cost.md)
- [The CPU time of retries and lookups](lookup-cpu-time.md)
- [The time of every command and route](command-times.md)
- [Capacity on one machine](capacity.md)
- [The whole service on real networks](real-networks.md)
- [Measuring CometBFT and Tessera](peers.md)
- [Rehearsing an evening cutoff](rehearsal.md)
- [A file of ten million payouts](large-files.md)
- [The release's figures, run by run](release-figures.md)
- [Busy hosts, against the release](busy-hosts-against-the-release.md)
- [Figures of earlier builds](earlier-figures.md)
- [Rehearsing 100,000 private payouts a second](target-rehearsal.md)
- [Where the time goes](where-the-time-goes.md)
- [Forced faults, and power losses in virtual time](chance-failures-forced.md)
- [Leads that had no script](unconfirmed-leads.md)
- [What the fixes after the fifth version cost together](cost-of-the-fixes-after-version-5.md)

## Reviews

- [Final check of the claims](final-check.md)
- [Final check with membership epochs](final-check-epochs.md)
- [Final check with packed envelopes and the bank's ledger](final-check-payouts.md)
- [Final check with credits and the rolling upgrade](final-check-credits.md)
- [Final check with derived keys, approvals and joiners](final-check-derived-keys.md)
- [Final check with power loss, archives and an upgrade](final-check-power-loss.md)
- [Final check of the release](final-check-release.md)
- [Final check with version 6](final-check-version-6.md)
- [Review of consensus with a stable leader](review-consensus.md)
- [Model review of the membership protocol](review-membership.md)
- [Review of the payment path](review-payments.md)
- [Model review of the ways to pay twice or never](review-paying-once.md)
- [Model review of ISO 20022 files and the clients](review-iso20022-and-clients.md)
- [Model review of replication, storage and verification](review-replication.md)
- [Model review of the rebuilt catch-up](review-catch-up.md)
- [Model review of the rejoin rule, and of a submitter's effect on leaders](review-rejoin.md)
- [Model review of the spool's records, the submitter's penalty and the gateway's refusals](review-last-changes.md)
- [Model review of the gateway's admission, the faster start and the deleted mechanisms](review-admission-and-restart.md)
- [Model review of signing](review-signing.md)
- [Model review of pooled buffers, the strict frame decoder and larger jobs](review-frames-and-jobs.md)
- [Model review of the rebuilt signing path](review-compact-signing.md)
- [Model review of the vector arithmetic](review-arithmetic.md)
- [Model review of the AVX2 arithmetic](review-avx2-arithmetic.md)
- [Model review of the ported fault tests](review-fault-tests.md)
- [Model review of the changed tests, the closed issues and the store's components](review-changed-tests.md)
- [Limits that the shorter envelope gap had loosened](review-changed-scheduler-tests.md)
- [Model review of the rolling upgrade, the waits for fsync and the leader timeout](review-upgrade-and-fsyncs.md)
- [Model review of the design for ten years](review-ten-year-log.md)
- [Model review of the archive](review-archive.md)
- [Model review of the joiner and of old envelopes, as built](review-joiner.md)
- [Model review of derived keys and paged snapshots](review-derived-keys.md)
- [Model review of approvals and scoped tokens](review-approvals.md)
- [Model review of the manual, by a first-time reader](review-manual.md)
- [Model review of prepared votes, the faster backfill and the catch-up](review-prepared-votes.md)
- [Model review of the faster arithmetic, envelopes, readers and credits](review-speed-work.md)
