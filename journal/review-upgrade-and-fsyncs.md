# Model review of the rolling upgrade, the waits for fsync and the leader timeout

A model that wrote none of the reviewed code did this review, and no person has made one. It found three defects.

| Defect | Result |
|---|---|
| A refresh of the shares stopped three of five upgraded replicas. | [Fixed](bugs/concurrent-checkpoint-saves.md). The split of the store had caused it, not the upgrade. |
| Two faulty parties and a faulty submitter raised the leader timeout's margin to over a second. | [Fixed](#the-leader-timeout) by the margin's author. |
| Step 1 of the upgrade waits for `Planned work may start.`, which never comes while a party is outdated or down. | [Upgrading](../docs/upgrading.md#if-a-party-is-not-ready) now says what to do. |

## The rehearsal

Two clusters of `9c60989` were set up by that release's guide, on two cores, and upgraded in an irregular order with [the manual](../docs/upgrading.md).

| What the operators did | Result |
|---|---|
| Propose with three or seven old parties, with an old signer beside a new replica, or during a refresh | Refused, with each party and its reason. |
| Exclude three parties, or submit four approvals, also with one of them twice | Refused. |
| Submit a proposal 8 s before its expiry | No party admits it, and `submit` reports the expiry when it comes. |
| Submit after a party has gone back, or while only two upgraded replicas run | Nothing happens, and the same files work later. |
| Submit two activations at once, and each again | One takes effect, at one index. The other is rejected, as active already. |
| Activate during a refresh, with two parties excluded, and four second signers of the release | The refresh ends once the excluded replicas are upgraded. The old signers sign, and `status` names their parties. |
| Move one of two excluded parties, which starts an epoch without them | Both rejoin when they are upgraded, and the cluster then signs with two others stopped. |
| Kill a new replica under load and start the release, six times | It rejoins each time. |
| Go back after the activation | The replica exits with 3, and every file has the same hash. The old `store check` changes none either, but calls the store corrupt. |
| Run the old `audit`, `monitor` and `sign`, and an old freeze, after the activation | Each does what the manual says. The freeze takes effect. |
| Send UUIDs in 12 spellings, as IDs, accounts and `replaces`, with cancellations and lookups, to four new and three old replicas | All seven have one tree, through the old and the new gateway. |
| Set up a new cluster by the current guide | It has the rules of version 5 before its first submitter. |

Apart from the crash, a load of 50/s and one of 100/s ran through the activations, with retries and conflicts. They had no miss and no wrong answer in 11,000 requests.
To look for other effects of the store's split, the guide and the runbook's changes of members then ran with the race detector, through four epochs. It reported nothing.

## The activation, by reading

No way was found to fork the trees, to start version 5 without five approvals, or to finalize a block that cannot be applied.

- Each check in `Ledger.Apply` passes for an activation that the voters accept. Both compare the envelope's `not_after` with the block's time, and the proposal expires no earlier. The operation has no revision, so its precondition is empty.
  Only `startRulesIfDue` applies its digest. A self-revocation's single approval is valid for no other kind of operation.
- A proposal that mixes it with another operation does not parse, in either program. The command line cannot write one.
- Operator keys change only between epochs. Each epoch has a new mempool, which judges the spooled envelopes again.
- A leader's invalid block of version 5 never reaches the vote log, which holds only blocks that the party has voted for. So a faulty leader cannot keep a party from going back.
- A faulty party can wrap an activation in other envelopes, but each one that is admitted is itself an activation.
- A fuzz test compared the release's `CheckMessage` with today's verdict for a block of version 4. They agreed on 1.09 million inputs. The test needs the release's source, and was not kept.

## The waits for fsync

Three changes were read against the proofs in [consensus](../docs/design/consensus.md): blocks that do not wait for the vote log, two overlapping fsyncs of that log, and the early return of `Table.Sync`. All three held.
3,000 further schedules of the simulation passed. The power losses are those of the simulation; the real processes were only killed.

- A stored finalization has only durable votes. A peer sends none earlier, and the party's own raises the required sequence, which never falls, also for a block that the mempool completes later.
- The release accepts a store that is ahead of the vote log: its `mayVote` is the same function, and the records and markers have the same format.
- Messages leave in the order of the fsyncs' starts, whichever ends first. If a replacement overtakes an fsync that has not begun, it has made the live state durable itself.
- `Table.Sync` returns early only if an earlier call had taken all of the caller's records. That call records its error before it releases the mutex for which the caller waits.

## The leader timeout

The margin follows the time until four peers are heard, and the argument was that four honest peers send keepalives whatever the faulty ones do. But a peer sent them only while a finalization was due *at that peer*.
A submitter sends an envelope to three honest parties, and the two faulty parties acknowledge it only to those. They measure, while the other two honest parties fetch the envelope in silence.

The table has the highest margin in the simulation, over eight such envelopes, in the worse of two choices of the three parties.

| Envelope | Round trip | Without the attack | Before the fix | After it |
|--:|--:|--:|--:|--:|
| 1 KiB | 30 ms | 50 ms | 254 ms | 50 ms |
| 1 KiB | 80 ms | 82 ms | 723 ms | 82 ms |
| 1 MiB | 30 ms | 50 ms | 1,017 ms | 350 ms |
| 2 MiB | 80 ms | 82 ms | 1,569 ms | 350 ms |

A party now sends keepalives once an envelope has three acknowledgements. The remaining 350 ms is `maxProgressMargin`: a large envelope gets honest leaders replaced, 7 to 10 times in that run, and those timeouts raise the margin.
So two faulty parties can still raise it that far if a submitter helps them, as the design page says.
