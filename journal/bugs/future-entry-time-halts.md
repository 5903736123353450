# An entry with a future time halts signing until that time

Status: open. Rank 2.

**Found by** a model that fixed [the halt after empty blocks with a future time](core-future-block-time-halts.md).

**How it shows.** Five parties' clocks are ahead together, and the state takes their time. That needs an envelope whose sender's clock is as far ahead, an open ceremony or change of membership, or the first block of an epoch or an upgrade.
After the correction nothing is signed until that time. `/status` has the cause `future_block`, `custody status` exits with 1, and `/readyz` is 503. Nothing is lost or answered wrongly.

**Cause.** The state's time never decreases, so every envelope with a correct time has expired. Five wrong clocks are outside the fault model.

**Why there is no fix.** To resume, the next entry must have either an earlier time than the state, or a future one.

| The next entry's time | What it breaks |
|---|---|
| earlier | Every verifier requires times that never decrease along the log. The state has forgotten the applied envelopes that expired, so one that was refused could apply. A proposal that was refused as expired could too. |
| in the future | With a lead of a day, every daily limit has renewed, and is spent twice within 24 hours. Banks and voids compare an entry's time with real times, and would decide wrongly for every payout until then. |

Each turns a halt into a wrong answer. The parties and gateways should use independent time sources, and a time daemon that refuses large steps.

**Test.** `TestServiceResumesAfterAnEntryWithAFutureTime` in `internal/replica/state` is an expected failure.
