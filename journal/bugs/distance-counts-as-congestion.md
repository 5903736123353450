# A long round trip counts as congestion, so a trickling peer delays a catch-up for longer

Status: open. Rank 2.

**Found by** a model that tested [the fix that caused it](hedges-prolong-catch-up.md) on real processes.

**How it shows.** At a round trip of 350 ms, beside two peers that answer at 1 Mbit/s, a paused party caught up in 6.5 to 7.1 s. Before that fix it took 4.0 to 4.9 s.
At 12 Mbit/s and 30 ms beside such peers it took over 30 s with and without the fix; that cause was not isolated.

**Cause.** Any estimate of 333 ms counts as congestion, so a request is hedged by age after 6 s.

**Attempts.** None. The fix stays, since without it a party could fail to catch up with no faulty peer. Comparing the estimate with the lowest round trip would tell the cases apart.

**Test.** `TestDistantPeersAreNotTakenForCongestion` in `internal/replica/transfer` is an expected failure.
