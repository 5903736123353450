# Foreign blocks that `store check` found were not scheduled for repair

Status: fixed. Rank 2.

**Found by** a model that read the store's code.

**How it showed.** We replaced 3,000 blocks inside a segment with another cluster's. `store check` failed, the party was complete 0.8 s after its next start, and a second check failed again.

**Cause.** Only a failed read scheduled a repair, and these blocks are intact. The check also stopped earlier than we had guessed: at the first message that did not match its entry, before it compared any parent digest.

**Fix.** The check of the blocks comes first. It continues after a failure and schedules each broken link, because only the highest one leads to the right blocks. In the same run the party was complete after 1.1 s, and the second check passed.

**Cost.** A check of a damaged chain reads all of it.

**Test.** `TestCheckSchedulesRepairOfEachBrokenLink` in `internal/operator/storecheck` failed before the fix.
