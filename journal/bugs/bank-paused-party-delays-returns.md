# One paused party delayed `bank return` by 1 s for each imported ID

Status: fixed. Rank 2.

**Found by** a model that tested the bank's procedures on real processes.

**How it showed.** With one replica paused, a successor took 43 s for 40 returns, instead of 0.1 s.

**Cause.** Each lookup of a request polled all parties, and waited for the paused one although it had a proof.

**Fix.** A lookup asks one party first, and a slow party is demoted. Only without a proof does it poll all. The same case then took 3.6 s.

**Cost.** One more round trip for an ID that is not logged, which also still waits for a paused party.

**Test.** `TestRequestLookupEndsAtAProofButNotAtADenial` in `internal/verify/logclient` counts the requests, and failed before the fix.
