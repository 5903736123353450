# Beside writers in a closed loop, excess lookups are refused only after up to 7 s

Status: open. Rank 2.

**Found by** a model that tested the fix for [an overload of writes](write-overload-refuses-lookups.md) on real processes.

**How it showed.** Four callers each sent batches of 1,000 messages of 1 KiB, one after another, at 30 ms and 40 Mbit/s. The same gateway got 300 lookups a second, a little above the moderate rate. Of 4,800 lookups, 242 to 624 were refused after over 5 s, in four runs.

**Cause.** The early refusal of lookups needs an overload of the writes. Writers that wait for their answers fill the grant, but their queue never grows.

**Attempts.** Three rules were built and removed.

| Rule | Gain | Why it lost |
|---|---|---|
| Refuse early beside any writes that confine the lookups, except within 7 s of a stall. | Three of four runs had no late refusal. | A gap between answers counted as a stall: with a pause of 0.7 s, two of three runs had 650 and 659 late refusals. It also has [the next rule's fault](large-batch-refuses-lookups.md). |
| The same, but a stall counts only if the writes that arrive in it would confine the lookups by themselves. | No late refusal in three runs with that pause, and four without it. The slowest lookup took 2.2 to 4.2 s. | [One large batch](large-batch-refuses-lookups.md) caused thousands of refusals of lookups that would have been served. |
| Without an overload of writes, begin the refusals when a lookup has waited for 7 s. | In the model, only the first lookups wait for 7 s. | After a stall of 4 s at 62% of the capacity, it refused 8,740 lookups instead of 2,570. |

After 2 s, writers that will finish in a second look the same as writers that never will. So any early refusal also refuses some lookups that could have been served. We chose the late refusal, which loses no answer.

**Test.** `TestExcessReadsBesideClosedLoopWritersAreRefusedInTime` is an expected failure.
