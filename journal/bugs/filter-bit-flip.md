# A flipped bit in a filter in memory hid an ID

Status: fixed. Rank 1.

**Found by** the model that wrote the filters, as a weakness in [id-filters.md](../id-filters.md). It never showed on a running replica.

**Symptom.** In a test that flips each bit of a filter in turn, a search misses an inserted pair. A replica would log that ID twice and diverge.

**Cause.** The filters are gigabytes that stay in memory for months, and only the scrubber checked them, once in days.

**Fix.** Each 64 bytes of a shard have a parity byte, computed at loading. A query verifies the three blocks that it reads, and after a mismatch the search reads the run as if there were
no filter. The scrubber then replaces the filter. The library does not expose a key's three positions, so `queryKey` computes them itself. The scrubber's lookup of every pair and
`TestFilterOfSeveralShardsHasEveryPair` tie that to the library's builder.

The same entry noted that a manifest of version 2, which names no log, was trusted once. The start's comparison of [unsalted runs](storage-index-foreign-run.md) with the log now covers it.

**Options.** A parity bit within each fingerprint needs no memory, but doubles the false positives. Two copies double the memory. Accepting any residue of one bit gives nine times the false positives.
A CRC for each block takes four times the memory of the parity.

**Cost.** 1.6% more filter memory, and three XORs of 64 bytes for each query. Other memory of the process is as unprotected as before.

**Tests.** `TestFlippedBitOfFilterInMemoryHidesNoPair`, `TestManifestOfVersion2IsComparedWithLog`.
