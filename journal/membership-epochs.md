# Membership epochs and share refresh

A lost or leaked secret used up a tolerated fault for the life of the cluster, and not even an address could change.
`docs/design/membership.md` has the protocol, and `review-membership.md` the review of its first draft.

## Decisions

- **A replica rebuilds its components at a switch**, so none of them handles two memberships. The price is that all connections are dialed again.
- **A signer process has one secret.** Old and new shares never meet, and the gate did not change.
- **The draft's refresh entry was dropped.** Each start entry names its dealers and recipients, so there is nothing for a replica to omit.
- **A joining replica forwards TCP**, not messages. It needs no key of its signer, and no new lane.

## The review's findings

| Finding | Outcome |
|---|---|
| 1, secrets kept between proposals | Adopted: the keys of an abandoned refresh are rejected. |
| 2, unbound start entry | Adopted. |
| 3, deadlock at the switch | No new mechanism: the vote logs keep the descendants. `TestEpochSimulation/End` checks that every honest party stores the block. |
| 4, cosigners by tree size | Adopted: signers and SDKs accept only the latest epoch. |
| 5, forged epoch | Partly. Monitors and audits stop on two proofs. Replicas and SDKs take the first, and a secret does not record its epoch. `setup join` writes a current genesis file, and the runbook says to update it. |
| 6, a joining replica is behind | Documented, not fixed. It syncs after the switch, so replacing a healthy seat while two others are faulty stops signing for that time. |
| 7, omitted entries | Adopted, except that forwarding changes replica by time and not by progress. |
| 8, rollback across the switch | Documented. The vote log is replaced atomically. |
| 9, the only proof leaves | A retired replica serves proofs, and the runbook keeps it running. |
| 10, seed under the old key | Adopted: the seed stays in memory. |
| 11, three rules | Backups are a step of the runbook, which no code enforces. Retired approvals fail. A cancellation before the switch block does take effect, which is safe because nothing is erased earlier. |

## The stall at a switch

All runs had 12,000 requests a second and 2,000 keys, on one shared 32-core machine with a load average of 25 to 170. Each row is one run, so
the figures are noisy, and the changes within a row were not measured separately.

| Version | Links | Changes | Misses | Worst window p99 | Longest stall | Submission to switch |
|---|---|---|---|---|---|---|
| first | loopback | a refresh and seven replacements | 0 of 979,142 | 1,540 ms | 1,162 ms | 1.9–2.4 s |
| first | 30 ms, 100 Mbit/s | two refreshes | 29,710 of 608,224 | infinite | 2,431 ms | 6.4–7.5 s |
| second | 30 ms, 100 Mbit/s | two refreshes | 0 of 603,994 | 1,701 ms | 1,323 ms | 8.0–8.6 s |
| second, saturated machine | 30 ms, 100 Mbit/s | two refreshes | 75,258 of 997,906 | infinite | 1,872 ms | 19–24 s |
| third | 30 ms, 100 Mbit/s | two refreshes | 0 of 614,703 | 1,154 ms | 945 ms | 8.5–8.9 s |
| third | loopback, 24 cores | seven replacements | 0 of 851,567 | 317 ms | 289 ms | 3.1–3.7 s |

The first version treated a switch as an ordinary start. The guess that this would be quick enough held only on loopback. Its steps ran one after
another: rereading the spool's files, recovery, a first checkpoint, and only then the new signers' last shares.

The second passes the spool in memory, skips recovery for a party that had rejoined, and switches 400 ms after the last acknowledgement, so that the
signers are ready. It also reshares 250 keys at a time, because dealings for 2,000 keys at once filled the links for a second and replaced leaders.
That makes a refresh slower: the target of 5 s is met on loopback and missed at 30 ms, where each of nine ceremonies takes two rounds of ordering.
In the saturated run another benchmark used all cores, and requests were also refused between the switches.

The third pushes the proof to SDKs and keeps the listening socket open. A new party took 2 to 9 s after the switch to catch up, growing with the log.

## Faults at the hand-over

A replica writes the switch block before it cosigns, then the proof, and then the new vote log before its first vote. A party that got the proof from
another may not have synced its last blocks, and fetches them again. `TestSwitchSimulation` cuts the power between any two of these writes.
In 2,000 seeds it found no violation: 473 complete schedules had two Byzantine parties, and 106 ended early, beyond the fault bound. It finds each of
three planted bugs within five seeds.

Reading the order of writes found one defect: converting the vote log dropped a pending forced recovery, and a log with only that record prevented the start.

A dealer that cheats only two recipients and does not answer them costs each ceremony the timeout for answers. On real processes, a refresh of two
ceremonies then took about 22 s instead of 2 s, and no request was missed. The test keeps these defects; a version without them was shorter but weaker.

Nine clusters of real processes, with 500 keys and 500 requests/s, were frozen during a refresh and then lost all unsynced writes at all seven
parties. Four were 0 to 3 s into the refresh, three had three or four replicas entering the new epoch, and two had all seven. After a restart each
reached the new epoch, signed 1,000 requests without a miss, and passed `audit`. In one, two replicas needed a second start because their admin ports
were in use: I had chosen them in the ephemeral range. A tenth cluster did not complete its set-up for the same reason.

## Not covered

No single simulation runs a whole change. One covers the refresh on the real state machine (150 schedules passed), and two cover consensus before and
after the switch (1,000 seeds each, of which about a fifth are skipped). A fourth covers the hand-over. It runs the real consensus core, but only
models the replica's order of writes, and replaces no seat. Power loss on real processes was tried for a refresh, not for a replacement.
