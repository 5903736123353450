# A damaged progress file hid the damage of blocks

Status: fixed. Rank 1.

**Found by** a model that tested the store, with a truncated segment and a flipped bit in `progress`.

**Symptom.** `store check` called the store sound. `store archive` then passed over 33,000 blocks that six peers held, and the replica never fetched them.

**Cause.** Any opening of the store replaced a lost `progress` with one that lists all old blocks as unfetched. Damage in that range counted as absence, and archiving passed over absence.

**Fix.** Only the replica replaces the file. `store check` reports it, and `store archive` refuses to run without it. Afterwards archiving passes over an unfetched block only if
[the peers have archived it](operator-rolling-restore.md). A running replica also rewrites a damaged `progress` within 10 s.

**Options.** A flag for an assumed range would cover this case, but not a routine run during a real fetch.

**Cost.** None.

**Test.** `TestLostProgressHidesNoCorruption`.
