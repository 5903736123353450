# False starts of a chain's pages made a monitor fall behind without bound

Status: fixed. Rank 2.

**Found by** a model that tested the readers of the public log beside lying parties.

**How it showed.** One party answered `/chain-starts/` with an index beyond the log, and served true pages slowly. At 5,000 requests a second, the monitor lagged by 50 to 65 s after 100 s.

**Cause.** The reader requested the false page, and demoted the six honest parties for refusing it. Nothing demoted the source of the start, so it got every later request.

**Fix.** Starts must descend within the range of the walk, so honest parties serve every page that is requested. A party whose starts are out of range, prove wrong or end early is demoted for 30 s. Each such answer costs the reader at most one window of prefetched pages.

**Test.** `TestFalseChainStartsDemoteTheirSource`.
