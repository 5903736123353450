# After a segment was copied back, parties with new disks stayed incomplete for ever

Status: fixed. Rank 2.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** All parties archived two segments, and five then got new disks. One operator copied the higher segment back. The five fetched it, and never became complete again, although seven archives held the lower one.

**Cause.** The [fix of a transient failure](transient-fetch-failure.md) cleared the height that the peers had archived after each successful fetch. That height was also what a party with a new disk told its peers. Once five had forgotten it, fewer than three reported it.

**Fix.** `progress` also keeps the highest such height, which nothing lowers. The party reports that one, and returns to it when a fetch fails again.

**Beside it.** A fetch that timed out counted as one that no peer can supply, so a party on a slow link was complete until its next fetched range. A timeout now records nothing.

**Cost.** A party that lacks archived blocks does not become complete while a connected peer leaves its requests unanswered.

**Tests.** `TestFetchedBlocksKeepKnowledgeOfPeersArchives`, `TestFetchTimeoutMakesNoStoreComplete`.
