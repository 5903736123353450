# A large batch's envelopes starved its own jobs and pings

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK on real processes.

**How it showed.** On links of 100 Mbit/s, a batch of 8,000 messages of 16 KiB was logged, but each of three attempts ended without any receipt. During a batch of 2,900, `/readyz` was 503 for 2.3 s, and called all parties unreachable.

**Cause.** Envelopes are urgent frames, and the writer took no other frame beside 32 KiB of them. Each ordered envelope made room for the next, so no job, ping or release was sent before the last.

**Fix.** Other frames get a quarter of the urgent ones' bytes, and at least 32 KiB. With that alone, three attempts got all receipts, but `/readyz` still failed twice, since a ping waited behind up to 16 MiB
of later envelopes. So only the first 2 MiB of a backlog overtake. In two runs of the tester's script, two and three attempts then got all receipts, and `/readyz` never failed.

**Cost.** On a full link an envelope can wait behind more jobs than before. The effect on payouts under overload was not measured. The batch has 131 MB, which that link cannot carry within one call.

**Test.** `TestStreamOfUrgentFramesLeavesTheOthersAShare` and `TestBacklogOfUrgentFramesOvertakesOnlyUpToALimit` in `internal/network/transport` failed before the fix.
