# Model review of the rebuilt catch-up

A model that wrote none of this code reviewed what changed in the replica, the protocol and the transport since `6d969cb`, and every change
to an existing fault test and to the consensus simulation. It allowed two faulty parties, faulty submitters, and any crashes, old disks and epoch
switches. No human has audited it. It found no way to two histories, a lost request or an ID that is logged twice.

## Defects, all fixed

Each has a unit test that failed before its fix. None was reproduced on real processes.

| Sequence | Result | Fix |
|---|---|---|
| A faulty server holds back the last piece of an agreed snapshot, while the party catches up by replaying blocks. | At a time of the server's choice, the replica left its epoch and **installed the old snapshot**. | The snapshot must still be far ahead when it is complete. |
| After a pause the honest peers redial, while two faulty ones keep their connections and answer that they lack the data. | Each range ended as unavailable, so the whole lookahead was left to fetching by digest. | Data is unavailable only after four answers. A peer that disconnects is asked again as soon as it is back. |
| The same two answer each query by digest negatively. | Three rounds raised the backoff to its limit, **3.2 s** at a round trip of 30 ms, which continued after a holder had connected. | A new connection ends the backoff. |
| A faulty peer answers negatively at once. | That counted as a measurement of the link, and cut an honest peer's timeout from 305 to 50 ms. | Only an envelope shortens other timeouts. |
| A requester asks for answers that are tiny, or that need large reads. | They cause no congestion, so the budget's rate rose from 4 MiB/s to 620 MB/s in 5 s, and with it the limit on reads. | That work is priced at the minimum rate, and does not raise the rate. |

For the last one, lowering the rate by the unsent part of each cost was rejected: two faulty parties could then hold a joiner on a fast link at the minimum.

The documents said that a frame's size confirms no guess. It reveals no text that two payouts share, but the codes of letters differ in length, so it
can rule out a guess at a payout that is alone in its envelope. The page now says that.

## Tests that had become weaker, all restored

| Test | What had happened | Now |
|---|---|---|
| `TestBrieflyLaggingLeaderKeepsItsTerm` | Its three seeds gave other schedules. Without the rule, all three fail at `6d969cb`, and the whole package passed here. | It is a directed test, with a planted bug. |
| `TestLongHistory` | Block records had moved to a field that the faulty servers did not alter. | They alter it. |
| `forge-receipts` | A false salt came only with a false entry, and a false time only with a false previous index. | Each forgery changes one field. |
| `late-in-every-role` | The repaired leader sends some blocks at once, and their votes alone could satisfy the check of effect. | Only a proposal that has waited for its whole delay counts. |
| `TestOverloadedCallSendsNothing` | It was deleted, and no test of the client returned `overloaded`. | It fills the queue beyond its bound. |
| The SDK's goodput under overload | Three seconds of draining counted towards the goodput of ten. | They count only towards the latency. |
| False echoes of the round trip | The idle cluster had been replaced by a loaded one. | Both are tested. |

The simulation also had no negative answers. Honest hosts now send them, and faulty ones send false ones.

**A pinned seed tests nothing once the simulation draws one more random number.** A regression test needs a directed schedule or a planted bug.

## Changed tests that are as strict

- **Simulated latency.** The cost of a timeout is 120 ms at a round trip of 30 ms, where it was 125 ms, and 250 ms at 80 ms, as before. The changing pair may cause no backoff, where one doubling
  was allowed. The backoff must end within 60 s, where it had 80 s. The exemption for a party without five reports is gone.
- **Schedules beyond the fault bound.** The simulation has one more exit for them. It takes 29 of 2,000 schedules, against 28 at `6d969cb`.
- **Planted bugs.** The 50 earlier ones are still found, with at most 1,500 schedules each.
- **`late-in-every-role`** first makes its submitter known as faulty, since the leader would otherwise be replaced, and the latency would not be that of a late leader. The delay is as long as before at 30 ms, and longer at 80 ms.
  Its count of ordered envelopes may be reached later, while the behaviour continues, as with every other effect.
- **`request-unlogged`** requires the relay's refusal, and still gives both forged checkpoints to an unmodified gate.
- **Stored formats.** The changed digests follow a new version of the block record and of the manifest, and a trailer of a run that is no longer read. The fixtures of both releases cover the old bytes.

Three limits were loosened together with the product. The SDK's backlog after an outage may take 3 s to drain, since calls now wait through a stall. A late direct copy postpones a fetch for one grace period only. A party's published checkpoint may be 300 ms old
with two parties down, where it was 100 ms, because the parties take turns.

## Checked without a finding

- **Safety and liveness.** With negative answers, 2,000 safety and 4,000 liveness schedules passed.
- **Frames** (read, and fuzzed for 50 s). Packing loses nothing, and a packed frame must be canonical. The densest request expands 84 times, below the limit of 90, so no stored frame is undecodable.
- **Headers** (read). Only the current epoch's certificates prove blocks. The hash chain from the proven switch proves earlier ones, so retired keys cannot cause the stop for a forged history.
- **Divergence** (read). It takes three equal reports within one epoch, and a replica reports only the head at the end of an applied block.
- **Durability** (read). The commit stage takes a tree size only up to the height that its fsync returned. The spool is pruned by durable block time, and a snapshot syncs the blocks, the log and the index first.
- **The ID index** (read). A missing, damaged or released filter means a page read. Opening truncates to a recorded tree head, and a foreign head clears the index.
- **Stored blocks** (read, and both upgrade tests run). Each new rule of the state machine, of governance and of payout messages depends on block version 3, and the checks of earlier versions are unchanged.
- **Proposing by digest** (read). It needs five acknowledgements, three of them with one size and expiry, and each voter still needs the envelope in its own spool.
- **Rejoining with four reports** (read). A party that has lost votes is itself one of the two faulty ones, so at least one honest reporter bounds its votes.

On the emulated reference network at 12,000 payouts/s, `obstruct-transfers` ran twice on a shared host. The first run **failed**, with a worst window of 2,742 ms. Its median was
already 510 ms in the first second, before any fault, and the host's load was 226 just afterwards. The second had 536 ms, directly after a run without faults that had 181 ms. The paused party
was back in 2.6 and 2.1 s after 15 s, and no request was missed. Two runs on such a host decide nothing, so the scenario needs separate machines.

## Left as it is

- An envelope of an open range is not fetched by digest for 30 grace periods, or 1.5 s. If only two spools hold it and two peers are silent, the first incomplete block waits that long. [A later review](review-rejoin.md) shortened that.
- Two faulty parties that claim not to vote have no budget while an honest one catches up. They then share each server's link with it.
- Two flooding requesters tripled the worst window in the second run above. The minimum rate gives them a third of each link.
