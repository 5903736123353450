# A long round trip counts as congestion, so a trickling peer delays a catch-up for longer

Status: fixed. Rank 2.

**Found by** a model that tested [the fix that caused it](hedges-prolong-catch-up.md) on real processes.

**How it shows.** At a round trip of 350 ms, beside two peers that answer at 1 Mbit/s, a paused party caught up in 6.5 to 7.1 s. Before that fix it took 4.0 to 4.9 s.
At 12 Mbit/s and 30 ms beside such peers it took over 30 s with and without the fix; that cause was not isolated.

**Cause.** Any estimate of 333 ms counts as congestion, so a request is hedged by age after 6 s.

**Fix.** Each connection measures its least round trip. Only an estimate that is 333 ms above the third-lowest of those counts as congestion, and the cap of a sample is relative to it too.
At 350 ms beside two trickling peers, a catch-up now takes 5.5 to 7.5 s instead of 11.7 to 12.1, [together with the measured window](../catch-up-window.md).

**What stays.** The case of 12 Mbit/s needs no trickling peer, and is [a bug of its own](slow-link-catch-up.md).

**Test.** `TestDistantPeersAreNotTakenForCongestion` in `internal/replica/transfer`. A [reviewing model](../review-changed-tests.md) removed each half of the fix, and the test failed both times.
