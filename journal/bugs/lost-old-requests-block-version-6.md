# Version 6 cannot be activated after a loss of requests from before version 5

Status: open. Rank 2.

**Found by** a model that tested the upgrade on real processes.

**How it showed.** All seven archives had lost the first segment of entries and its ID lists. After the loss was acknowledged, `activate-rules` said for ever that each party was still indexing.

**Cause.** Version 6 matches a UUID with every spelling of an old one, so a party must index the old IDs under their canonical forms. The main index has only fingerprints of their own spellings, from which no ID can be recovered.

**Fixed in part.** It also happened to a cluster without any old request, because the scan of leaving entries reads their whole ID list. If that scan fails, a party now reads the old entries from its kept chunks.
The refusal names the lost entries and the remedy.

**Why it is open.** A party could skip the lost entries, but one that later got a copy would then find other matches than its peers, and diverge. All parties would have to agree in the log on what to skip, which changes the rules of version 6.

**Tests.** `TestVersion6CanFollowLossOfOldRequests` is expected to fail. `TestLostEntriesDoNotDelayIndexOfKeptOldEntries` and `TestReadinessNamesLostEntries` show the fixed part.
