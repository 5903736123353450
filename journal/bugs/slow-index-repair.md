# A damaged page of the ID index stalled a replica for a read of the whole log

Status: fixed. Rank 2.

**Found by** the model that measured the long log, as three weaknesses in [long-log.md](../long-log.md).

**Symptom and cause.** A run could only be built again from the entries, and the largest covers the whole log. A block with an ID in the damaged page waited for that. A lost `archived` file made the replica
fetch all archived blocks again. A damaged block that all other parties had archived could not be repaired.

**Fix.** Each 256 pages of a run have 8 interleaved parity pages, which cover 8 KiB of consecutive damage. A lookup reconstructs its page with 32 reads, while the run is built again in the background. `progress` has
a copy of the archived height. A damaged header needs no peer, and `store archive` takes a damaged block as archived if its archive has it.

**Left.** Runs of the previous release have no parity until a merge replaces them, and a lookup still waits after the loss of two pages under one parity page. A block that exists only in other parties' archives
comes back only by a copy of its segment, as the manual says: replicas do not read archives, which may be offline.

**Options.** Asking peers about the ID would put a quorum round into applying a block. Two copies of each run double the index.

**Cost.** 3% more disk for the index, and 8 KiB for each run. Two tests that damaged one page to make a lookup fail now damage its parity too.

**Tests.** `TestSearchReconstructsCorruptPages`, `TestLostArchivedFileCausesNoFetch`.

**Later.** The second test went with `store archive`. `TestOwnArchivedHeightSurvivesLossOfEitherFile` covers the lost `archived` file.
