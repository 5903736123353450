# An upgraded monitor compared no earlier payout with a row that was added later

Status: fixed. Rank 2.

**Found by** a model that read [the earlier fix](upgraded-monitor-misses-taken-id.md).

**How it showed.** The released monitor accepted a thief's payout by an ID of `--expected-ids`. The upgraded one had `--expected`, and the row with that ID was appended after its first pass. It raised no alert, with or without the thief's receipt.

**Cause.** The conversion compared the earlier entries only with the rows of its first pass.

**Fix.** With `--expected`, the conversion always reads each key's chain. It saves the IDs that have no row as `uncompared`, and compares each once its row appears.

**Options.** Searching the chains whenever a row lacks its receipt needs no list, but that is the case in every payout run.

**Cost.** One more download of those chains, and a list of at most 100,000 IDs in `keys.json`, from the newest of each key. A row for an older entry is still not compared; only a new state directory compares the whole history.

**Test.** `TestReleasedStateIsComparedWithRowsAddedLater` in internal/verify/monitor failed before the fix.
