# A replica whose block fsync hung reported itself healthy

Status: fixed. Rank 2.

**Found by** a model that read the heartbeats. A unit test confirms it; it was not run on real processes.

**How it showed.** A replica applies up to 256 blocks ahead of its fsync, and cosigns none of them. In an idle cluster that lasts four minutes. Its heartbeats meanwhile said that it was not stalled, so three such parties
would stop all signing while the status said that the cluster can sign.

**Cause.** The time of the last progress was that of the last applied block.

**Fix.** It is that of the last durable block. The height in a heartbeat stays the applied one: it only selects the tree head that two parties compare, and a finalized block has the same head whether or not it is durable.

**Cost.** None.

**Test.** `TestAppliedBlocksThatAreNotDurableAreNoProgress` in `internal/replica/heartbeat`.
