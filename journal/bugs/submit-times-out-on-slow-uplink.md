# `governance submit` never delivered a large proposal over a slow uplink

Status: fixed. Rank 2.

**Found by** a model that tested the governance commands on real processes.

**How it showed.** A proposal of 1.1 MB at 10 Mbit/s timed out after 60 s, although its seven copies take about 6 s.

**Cause.** Each attempt ended after 3 s, and the next started from the first byte.

**Fix.** An attempt also gets the time that seven copies take at 2 Mbit/s. An envelope must still arrive with 7.5 s of its lifetime left, so the manual now names the uplink that a proposal needs.

**Cost.** A silent party is asked again later for a large proposal. The other parties do not wait for it.

**Test.** `TestAttemptForALargeProposalOutlastsItsUpload` in `internal/operator/submit` failed without the fix.
