# A steady load of payouts excluded a distant client's lookups

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK on real processes.

**How it showed.** At 12,000 payouts/s and a round trip of 90 ms, 64 of 100 lookups waited for 7 s and got `unavailable`. Through a second client all succeeded.

**Cause.** A read was admitted only while everything in flight, payouts included, was below half of the window.

**Fix.** Beyond that half, reads get a sixteenth of the capacity while no payout waits. Counting only the reads against the half would let them displace payouts.

**Cost.** A flood of lookups can take that sixteenth beside a full load.

**Test.** `TestWritesThatFillHalfOfTheWindowDoNotStarveReads` in `internal/sdk` failed without the fix, with no read answered.
