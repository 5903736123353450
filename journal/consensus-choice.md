# Consensus: Simplex, written here

## Problem

Seven parties must order envelopes with any two faulty, and the figure that counts is p99 in the worst ten
seconds *while* two are faulty. The engine must also survive a disk that was rolled back.

## Options

| Option | Why not, or why |
|---|---|
| CometBFT | No protection against a rolled-back disk, and it waits for a dead proposer on every rotation. A trial before this code was written (v0.40.1, ordering only, 12,000/s, 50 ms RTT, single runs) had p99 go from 310 to 1,279 ms with two nodes paused. |
| `ava-labs/simplex` | The version that could be installed had two reported safety bugs. |
| Simplex, own core | Three message delays, no view-change protocol, and no lock that spans views, so what a party can have forgotten is bounded by a view number. Recovery is built on that. |

The cost is about 2,400 lines of safety-critical code of our own. Hence no I/O in the core, so that the same
code runs in [simulation](simulation.md).

## Decisions

All latencies are from the simulation (virtual time, 30 ms RTT, two consecutive faulty leaders, p99 from a
ready envelope to its final block; healthy is 81 ms). The alternatives were rejected by argument, not built.

**`notarize` may follow `nullify`.** Parties form their opinions of a leader separately. If three skip it and
then refuse to notarize, the view has neither certificate until the others time out. Safety needs only that
`nullify` and `finalize` exclude each other.

**Probation ends by a free trial.** A skipped leader learns from probes that it is skipped and proposes anyway.
The skippers time the proposal while the view is nullified as usual. A leader that votes but never proposes
costs 436 ms once and 112 ms afterwards. A plain expiry would pay the timeout at each expiry. A leader that is
timely only on probation still gets a timeout per doubling: 278 ms in the following windows.

**Views are judged by time to the certificate, not to the proposal.** A leader can be punctual towards some
parties only, or name an envelope that it withholds. Both show in the duration.

**Silence is a separate signal.** Two paused leaders in a row cost 284 ms rather than 436, because the second
has already been silent for most of a timeout when its view starts. The price is 420 small probes a second over
the cluster.

**At most two parties are skipped on suspicion.** On a loaded machine honest leaders are sometimes slow. The cap
lets the threshold be tight without skipping everyone. The first version filled the two slots by longest
probation. That was wrong: two honest leaders with long probations from a noisy period would have shielded a
faulty one, which then cost a timeout in every rotation. The slots now go to recent and costly views.

**Joining a nullification takes four votes, not three.** With three, two Byzantine parties could turn one honest party's
false suspicion into a lost view for an honest leader.

**A recovery query hurries only the leader.** If it also started the followers' timers, a Byzantine party could query only
the followers and make them put an honest leader on probation.

**Signatures are verified late.** TLS already says who sent a vote; its signature matters only once it goes into
a certificate. Waiting for five equal votes gives 8 verifications a view, against 12 for checking every vote
and 22 with both certificates, and an equivocation flood causes none.

**A finalization has no fsync of its own**, unless it advances the view. It is written ahead of the next record.
So the block store can be ahead of the vote log, which a crash could cause anyway.

**Voted blocks stay in the vote log until the store has a *certified* block at or above them.** Pruning at the
stored height looks natural and can deadlock: after a blackout the stores may end in uncertified blocks, which
a lagging party cannot verify by block sync, and with five live parties its vote is needed.

**Fixed binary encodings, not protobuf.** Votes and certificates are signed, stored and compared, so one canonical
fixed-size form is simpler. The fuzz test checks that every accepted message encodes back to the same bytes.

## What stays weak

- Two leaders that propose empty blocks promptly are not detected: the next honest leader takes the envelopes
  before they are old enough to count as omitted. They cost 142 ms, where skipping them would cost 112.
- Two leaders just inside the slow threshold cost 157 ms for as long as they like.
- Certificates are broadcast by every party, 84 messages a view, nearly all discarded unverified.
