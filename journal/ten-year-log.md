# A log for ten years

**This is a design.** [The order of work](#order-of-work) says which parts exist. Figures are calculated from the measurements in
[A log for years](long-log.md) and [Filters](id-filters.md), unless they say otherwise.

## Problem

Payment records are kept for ten years, which is N = 4 × 10^11 entries: 1,270 a second on average, and 100,000 at the peak. An entry takes 86 bytes
of chunk, 4.3 of branches, 78 of chain and 16 of index. Today all of that is local, the filters take 1.2 bytes of memory an entry, `/status` examines every segment, and
a party with an empty disk downloads and indexes every entry before it applies a block. That is 74 TB of disk, 480 GB of memory, and four days at 1 Gbit/s.

| Goal | Mechanism |
|---|---|
| A party with an empty disk counts again in a minute, plus the transfer of the keys' state. | [It asks its peers about old IDs](#rejoining-before-the-index-is-complete). |
| Old data is in a directory or bucket, whose failure costs only the requests for old data. | [The archive](#the-archive) and [held chunks](#old-entries-never-delay-apply) |
| Memory is a setting, and a fresh ID costs at most two disk reads. | [One run without a filter in each partition](#the-index) |
| A restart takes 5 s. | [Resolution records, and no visit of every segment](#a-restart-in-5-s) |

Request IDs stay arbitrary, exact and permanent.

| Term | Meaning |
|---|---|
| index key | The bytes under which an entry is indexed: its request ID or, for a UUID logged under version 5, the lower-case form with hyphens. |
| lookup keys | For an envelope: each request ID and each `replaces`, both as its own bytes and, for a UUID, in that form; for a lookup or cancellation, also the other spellings that the store probes for it. A position has up to 9. They depend on the envelope's bytes and on the program, which says what a valid `replaces` is. The **keys digest** is the SHA-256 hash of the keys, each with its length. |
| matches | The entries whose index key is one of an envelope's lookup keys. They are all of them, before `selectMatches` chooses one for each ID. `Apply` makes that choice once, on the matches below and above S together. |
| old entry | One that was logged more than `oldEntryAge`, one day, ago. Every age in this design is in block time. No party deletes a younger chunk. |
| joiner | A party whose own index does not yet cover the entries below S, the tree size of the snapshot that it has installed. |
| sealed segment | A full segment below the newest durable snapshot. |

## Components

`storage.Store` keeps the writer (append, sync, snapshot) and the reads. The other components get only the interfaces below, and never the store.

```go
// Source supplies unverified records: an archive, the peers, or the held chunks.
type Source interface {
	// FetchRecords returns a non-empty prefix of requested that verify has accepted.
	FetchRecords(ctx context.Context, requested RecordRange, verify func(records [][]byte) error) ([][]byte, error)
}

// Reader is the one read path. It tries the local file, the held chunks, the archive and the
// peers, as far as reach allows, and returns only what it has verified.
func (r *Reader) ReadRecords(ctx context.Context, requested RecordRange, reach Reach) ([][]byte, error)

// Bucket is a directory or an S3 bucket.
type Bucket interface {
	PutObject(ctx context.Context, name string, content io.Reader, size int64) error
	ReadObject(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
	ListObjects(ctx context.Context, prefix string) iter.Seq2[ObjectInfo, error]
}

// Unit is one kind of stored data, as the scrubber and the repairer see it: the log, the chain, the index, the snapshots or the archive.
type Unit interface {
	CountRanges() uint64
	VerifyRange(ctx context.Context, number uint64, throttle Throttle) error
	RepairRange(ctx context.Context, number uint64) error
}
```

| Reach | Sources | Callers |
|---|---|---|
| `Local` | file, held chunks | `Apply`, the scrubber, a peer's request with `local_only` |
| `Archive` | and the own archive | any other request of a peer. A request is never forwarded, so there is no cycle. |
| `Peers` | and the peers; they are asked too once the archive has been silent for 200 ms | intake, messages for lookups, public readers, repair, backfill |

| Component | Job | Own state |
|---|---|---|
| scrubber | calls `VerifyRange` for each range of each unit, at a fixed rate | its position |
| repairer | calls `RepairRange` for each range that a read has reported, and verifies it again | `damaged` |
| inventory | finds absent files and records, in the background | the result of its last pass |
| backfill | fetches what a snapshot has skipped, and builds the index | the missing ranges |
| archiver | uploads sealed segments, reads them back, and deletes local copies | the catalog |
| resolver | finds an envelope's matches, from the index or from peers, and holds their chunks | `held/`, `resolutions/` |

A log record is verified by the digest in its parent, a message by its entry's commitment, and a block by its child's parent digest. So no source is trusted. An absent
record is `ErrUnavailable` or `ErrCorrupt`, and never means that an ID is unused. Remote reads have three separate pools of permits, for intake, for public readers and for
background work, so that none can starve another. A public reader without a permit gets 503 with `Retry-After`.

## Rejoining before the index is complete

1. The party installs a snapshot that three peers offer, as today. It does so when it is `RetainedBlockCount` blocks or 2^22 entries behind, or is a pending member. If its own index lacks fewer than 2^18 entries below S, it fetches and indexes those first, and never becomes a joiner.
2. It fetches the entries that its signers need when they ask for them, 256 at a time, with their attachments and branches. That is 10 kB for each independent key.
3. It opens an empty second index, `ids-recent/`, for the entries from S on. That index's manifest is the only record of S. The main index `ids/` keeps what it has, [0, E), and the store may lack any record of [E, S). A further snapshot replaces `ids-recent/` and S, and makes every envelope unresolved.
4. It applies the blocks above the snapshot and rejoins consensus as today. An envelope's matches are those in `ids-recent/`, and those below S that three peers state.
5. The backfill extends `ids/` in log order: from the [archive's copy](#the-copy-of-the-index), and then from verified chunks. E counts only entries whose branches, and whose tags or chunks, are local. At S it waits for the merges and filters, and then continues to the tree size.
   There it makes `ids/` the live index, and deletes `ids-recent/`. Only then does the party stop asking and start answering. A start that finds E ≥ the snapshot's size deletes it too.

So exactly one index is searched at any time; [The joiner](joiner.md) says why the first design had two. The indexes need not share a fingerprint key, so a probe names the index of its fingerprints. A party that has lost only `ids/` takes the same path, with S from its own snapshot.
`ids-recent/` is an ordinary index, so the [same rule](#the-index) bounds its memory and reads however long the backfill takes. Each of the two has half of `filter_memory_mib`.
Four days add 8 GB to it at the average rate, and 600 GB at the peak. A joiner's public lookup of an ID that it has not logged itself gets 503, never 404.

### Messages

`MatchQuery` and `MatchAnswer` are in [`mesh.proto`](../proto/mesh.proto). Both have S, its root, the envelope's digest and the keys digest. The `control` lane carries them, because a bulk response on the `store` lane would delay a vote.
Only a replay asks on the `store` lane. The heartbeat gets `unindexed_size`, which is S at a joiner. `RecordRange` gets `local_only`.

A peer answers only if its own index covers [0, S), its tree has that root at S, and it has read every candidate. It starts from the probe that it has made for the envelope anyway,
or from the block's [resolution record](#a-restart-in-5-s), so a joiner normally causes no disk read. Both state the size up to which the party's own index was searched from 0.
**If that is below S, the peer searches the rest first.** A probe ends with the runs, so this is the usual case for a recent snapshot. A new probe is charged to the requester's transfer budget.

The joiner asks all peers when the envelope arrives. It asks a peer again when that peer acknowledges the envelope, and after a backoff. The tally is part of the mempool's core, so the simulation covers it.
It keeps the first known answer of each party, and is decided by three equal ones. The joiner then fetches the listed chunks and their branches, and computes their index keys itself.
That takes one round trip for fresh IDs, and two for retries. In the simulation, a quorum that needs two joiners is 29 ms slower than one of any five of seven parties.

### Safety

Let M(e, S) be the matches of envelope e below S. A party is faulty if it lies or its index is wrong. At most two of an epoch are.

1. **M(e, S) never changes.** The root fixes the first S entries. An entry's index key depends on its bytes and on whether the rules entry of version 5 precedes it, which is in the same prefix. The lookup keys are fixed by the keys digest.
   So the time of an answer does not matter, nor does the block that later has e.
2. **Three equal answers are M(e, S).** They come from three authenticated members of the joiner's epoch, so one is not faulty, and it has computed the set from its own complete index and the entries' bytes.
   The answer repeats S, the root, the version and both digests, so one for another snapshot or envelope is never counted. Equality is that of the whole list. Two liars can neither add an entry nor omit one.
3. **The joiner has the matches from S on.** It has appended each such entry itself, and indexed it before it became readable. The two parts are adjacent, because S is the size of its own snapshot.
4. **So `Apply` gets the same input as at a complete party,** by induction on the blocks, and yields the same entries and refusals. The joiner still checks each signature, grant and limit, and stores each block before it cosigns.

| Trap | Why it is closed | Test |
|---|---|---|
| An ID in another spelling | The lookup keys contain both forms whatever the block's version, and `Apply` decides which match counts. An entry from before version 5 has its own bytes as its index key at every party. | old upper-case entry, new lower-case entry, and each as retry, conflict and cancellation |
| `replaces` names an entry below S | It is a lookup key, also in an envelope that is later refused. | a replacement of the oldest payout, with the same and with another key |
| The first payout is logged between the answer and `Apply` | Its index is at least S, so part 3 finds it. | both in consecutive blocks |
| Two peers say "none", and the others are silent | Two answers decide nothing. The joiner waits and is behind. Silence, `is_known = false` and a missing chunk are never absence. | two liars, with the honest answers delayed |
| A peer lists an entry that does not exist or match | The joiner fetches only after three equal answers. If a fetched entry is then no match, three parties are faulty, and it stops as diverged. | three liars |
| An envelope is in a block, but was not searched | `Apply` searches nothing for an envelope that is repeated, unauthenticated or outside its time, and one that was too early can be applied later. So "not searched" is never "no match": the peer then probes. | an envelope that is too early in one block, and a retry of an old ID in the next |
| A peer's probe ends below S | All honest peers would omit the same entries. An answer needs a searched size of at least S. | a retry of the last entry below a snapshot that no peer has flushed |
| S, the indexes or the rules change before `Apply` | A tally belongs to its S and its keys digest. A probe holds facts about a range of the log, and its keys are those of all rules. | one ID in two envelopes, on either side of a second snapshot, of the switch and of an activation |
| Joiners confirm each other | A joiner does not answer, not even from a resolution record that rests on answers. Every answer is first-hand. | three joiners with two liars: no progress and no wrong entry |
| The epoch ends | Undecided tallies are dropped with the connections, so votes of two epochs never add up. Decided ones stay true for their S by 1. Blocks of an ended epoch are asked of the current members. | one liar in each of two epochs, and a departed one |
| Retired keys answer a party that has not seen the switch | A departed party counts in its epoch until all members hold the proof, as for snapshots. The joiner asks only under the snapshot's rule of five connected peers. At the switch it also compares its root with the proof's. | the existing forged-epoch tests, with a joiner |
| The joiner restarts | It keeps `ids-recent/` only if that is complete up to the root of the snapshot from which it starts. Otherwise S is that snapshot's size. | power loss at each write |

**Safety holds for any number of joiners, and liveness for two.** With two faulty parties and j joiners, 5 − j honest parties can answer, and three are needed. So a third joiner counts as faulty, and `custody status`
says so. Nobody waits for ever: the backfill needs only data, from any one source.

**What is given up.** Three faulty parties can make a joiner cosign a duplicate ID. They can already give a wiped party a false snapshot, but that exposure lasted seconds, and this one lasts until the index is complete.
So while the backfill extends `ids/` beyond S, it looks up each entry that the party logged as a joiner, once. If an earlier entry has the same index key, the party stops as diverged.

A joiner is not `complete` until it has its own index and every old record, locally or in an archive that its inventory has listed. That can take days, so planned work has two gates. A restart or an upgrade needs five other parties that count, of which at most two are joiners.
Whatever removes a copy of the data waits until all are complete, and a departing party keeps its archive until its successor is complete.

## Old entries never delay Apply

`Apply` reads with reach `Local`, and the mempool hands a block to the chain only when each envelope is **resolved**: its matches below the end of the index's runs are known, and their chunks are local or held.

1. Intake searches the index. A match that is old at the envelope's `not_after` makes it an **old envelope**. Chunks that are not local are read from the own archive, appended to `held/`, and synced.
2. **A replica acknowledges an envelope, and votes for a block, only when that envelope, or each of the block's, is resolved.** The leader never proposes an old or unresolved envelope early.
   It may still propose a ready one by digest, as today, because every notarization has two other honest voters.
3. Five acknowledgements mean that three honest parties hold the chunks on disk. A party that lacks them asks its peers, with `local_only`, beside its own archive.
4. The acknowledgement of an old envelope is provisional until the other parties can have fetched its chunks. [Resolving request IDs](resolution.md#the-voters-wait) says why that replaced a wait of the leader and the voters.
5. A submitter's old envelopes have their own quota, and expire like any other. The submitters take turns at the archive.
   Each party reports the positions whose ID or `replaces` is old to the client. With three equal reports, the SDK sends the old requests and the others again, in two envelopes. A retry is always safe.
   The first envelope can still log such a request. So a refusal counts only once the first envelope has refused it too, and the call otherwise returns `unavailable`.
   An earlier SDK ignores the reports. All requests of its envelope then wait for the bucket, and get `unavailable` if every bucket is down.

If every bucket is down, an old envelope gets no five acknowledgements and is never proposed. Its caller gets `unavailable`, and nothing else waits. A faulty leader that proposes it gets no notarization, and is replaced, as for an envelope that it withholds.

**Deletion has two steps,** because a chunk that was local at the acknowledgement must still be there for `Apply`, for a replay and for the peers. The archiver first marks a segment as *leaving*, from when intake copies its chunks to `held/`.
It deletes the file once `RetainedBlockCount` further blocks and `MaxEnvelopeLifetime` of block time are below a durable snapshot. Held chunks are kept for as long, up to 1 GiB; beyond that the oldest go first.
A chunk is never evicted while an unapplied envelope needs it, or a block above the newest durable snapshot. The former count against their submitter's quota in the mempool, and the permits for intake bound the latter, so one submitter's retries displace nothing that another's needs.
A party whose backlog needs evicted chunks reads them from its own or a peer's archive. If a finalized block stays unresolved for 5 s, it takes any snapshot above that block that three peers offer.

**A false hit would break rule 2,** since it occurs at one party only, and no peer holds that chunk. That is why a chunk is deleted only once its [tags](#the-index) are durable.

A joiner holds every chunk that it fetches below S, whatever its age, together with its branches. At any other party an entry's branches are local, so the inclusion proof of a retry needs only its chunk. A lookup also needs the message. The relay reads that with reach `Peers`, after `Apply`, and `archived` remains for a message that no source supplies.

## The archive

[What was built](archive.md#other-departures-from-the-design) differs in several details.

```toml
[archive]
url = "s3://bucket/prefix"          # or an absolute directory
endpoint = "https://s3.example"     # TLS, unless it is a loopback address
credentials_file = "s3-credentials" # static; no instance metadata is queried
local_retention = "720h"            # at least 48h; without it nothing is deleted
```

The client library is `minio-go/v7`, which needs one module where the AWS SDK needs a dozen. The replica never deletes an object, so the bucket can have an object lock and versioning.

| Object | Content |
|---|---|
| `NUMBER.segment` | A segment of the chain, under the name that `store archive` gave it. So an existing archive opens. |
| `log/level-L/NUMBER.segment` | The log. Only level 0 is ever deleted locally. |
| `ids/NUMBER.segment` | The ID lists of that segment of chunks. |
| `owner` | The header `CSTDAOWN` 1, a random archive ID (16), the cluster ID and the party. |
| `catalog` | What this party has verified there. The store keeps a copy. |

`custody store init-archive` writes `owner`, and refuses a location whose `owner` names another party or cluster. The store records the ID, and a rebuilt party adopts that of an `owner` which names it.
The archiver reads `owner` before each upload and each deletion. If that is absent or differs, as with a changed `url`, a file system that is not mounted or a prefix that two parties share, it does neither, and the party is not complete.
In a directory, `PutObject` syncs the file and its directory, and the read-back drops the page cache first.

An object of a table is a segment file with its records in order, so a record costs two ranged reads: the slot, and then the data. The archiver does this for each sealed segment:

1. It reads and verifies each local record. The chain's last block must be the parent of a block that is already authenticated, which for a first run is today's walk down from the snapshot.
2. It uploads the segment, unless an object of that name exists and passes step 3.
3. It reads the whole object back, and verifies each record against the tree or the parent digests.
4. It adds the segment to the catalog, locally and then in the bucket.
5. Once the last record is older than `local_retention`, its ID lists are in the catalog, and its tags are durable, it repeats step 3 unless that is under a day old, and deletes the file in the two steps above.
   The chunks of all entries other than requests, cancellations and derived keys are first copied to the sparse table `log/kept/`, so signers and readers of governance never need the bucket.

A crash repeats a step. A failed step is retried with a backoff, raises an alert, and deletes nothing. A bucket can still lose an object later. The inventory lists the bucket once a day, and the scrubber reads it at 4 MiB/s, which is one pass in half a year at the full size.
Either reports damage, which is repaired from the peers' archives and uploaded again. So the seven archives must not share a provider's account.

### The copy of the index

Peers cannot check another party's index, and a missing pair would log an ID twice. So the party authenticates its copy itself.

An **ID list** has the request IDs of 4,096 entries in log order, and a bit for each of their chunks that stays local. It is computed from verified chunks, not from the local index. Its record starts with an HMAC-SHA-256 tag
of its number, its subtree hash and its compressed content. The first version of this design had sorted pairs instead; [the comparison](archive.md#the-copy-of-the-index-is-a-list-of-ids) says why they were dropped.

The **catalog** has the header `CSTDCATL` 1, a random nonce, and one AES-256-GCM ciphertext. Its key is derived by HKDF-SHA-256 from the replica's secret, with the cluster ID and `custody/archive-catalog/v1`. The plaintext has the owner,
the key of the lists, the number of verified segments of each level with the root that covers them, the last digest of each segment of the chain, the damaged objects, and how much the party has deleted.

A rebuilt party accepts the catalog if it decrypts, and its own tree has that root at that size. An old catalog only covers less, and a forged one fails. After a change of the replica's secret the running party writes the catalog again.
Without a valid catalog, as for a successor or an archive of `store archive`, the objects are only a source: the party reads and verifies all of them, and indexes the chunks.

To restore the index, the backfill takes the IDs of the deleted chunks from the lists, and writes their tags. The same scan rebuilds a damaged run.

## The index

**Fingerprints have 80 bits, of which the index holds 48.** A fresh ID hits one of n fingerprints of b bits with probability n / 2^b. In the tenth year that is 156,000 false hits a day with 48 bits, and 2.4 with 64.
With 80 it is 0.07 in all ten years.

The other 32 bits are a **tag**: the first 4 bytes of SHA-256(`custody/id-tag/v1` ‖ canonical spelling of the ID). The table `log/tags/` (`CSTDTAGS` 1) has one record for each 256 entries, with their tags in order, and 0 for an entry without an ID.
A candidate whose chunk is not local is dropped if its tag differs, which costs one local read for one fresh ID in 700. Every other candidate is confirmed against the entry, as today, and so is one whose record of tags is missing or damaged.
The archiver writes a segment's tags while it verifies the chunks, before it deletes them. Tags need no key, because nobody can aim at the keyed 48 bits.

The runs keep their format: pages of 1 KiB, and 14.7 bytes a pair with parity. With the tags that is 18.7 bytes an entry.

**There are no fence pointers.** The home page follows from the fingerprint, as today, and about 1% of the lookups continue into the next page. Fence pointers for 5.6 × 10^9 pages would take 22 GB or more.

**One rule bounds the reads: a partition has at most one run without a filter.** The setting `filter_memory_mib` is the budget, by default half of the memory as today. It goes to the smallest runs first, so each partition's oldest run, its **base**, loses its filter first.
When the runs other than the bases need more than 7/8 of the budget, the partition in which they are largest is merged into its base. A fresh lookup key then costs one read of the base, 0.01 for the next page and 0.05 for false positives.
The second read is the reserve for a burst that outruns the merges.

That bound is for one key. An upper-case UUID has two, and a cancellation up to nine. All but the canonical key can match only an entry below the activation whose ID is a UUID in another spelling.
So they are searched only if the index has a pair below the activation. A cluster that was upgraded with requests still pays for them. A third index for those entries [was rejected](joiner.md#other-spellings).

Each partition is merged in turn, so on average it is half full, and a budget for F pairs rewrites the bases once in 1.75 F entries. The smaller merges write each pair about 28 times.

| `filter_memory_mib` | F | Writes of each pair in the tenth year | Written a day | At 100,000/s, unless deferred |
|--:|--:|--:|--:|--:|
| 2 GiB | 1.8 × 10^9 | 156 | 250 GB | 230 MB/s |
| 8 GiB | 7.2 × 10^9 | 60 | 97 GB | 88 MB/s |
| 32 GiB | 2.9 × 10^10 | 36 | 58 GB | 53 MB/s |

That is at most 0.04 drive writes a day. Merges of partitions are paced at 100 MB/s. Half an hour at the peak is 2.5% of F at 8 GiB, well within the last eighth of the budget. A base has 370 GB, which is also the free space that its merge needs.

The peak needs 106,000 random reads of 4 KiB a second, which one NVMe device serves. [A read costs 8 µs](cold-index-reads.md) of CPU time, so that takes one of a party's eight cores.

**There is no migration.** The runs stay as they are, and tags are needed only for chunks that are deleted. The first version of this design rebuilt the index with wide pairs; see the rejected options.

## A restart in 5 s

| Cost that grows today | Change |
|---|---|
| The replay looks up each ID, with up to 14 reads until the filters are loaded. | Each applied block gets a **resolution record** in the table `resolutions/`: its digest, and for each envelope its keys digest, the size up to which it was searched, whether that rests on answers, and its match indexes. A replay searches only the envelopes that the record lacks, and those with another keys digest. It is not synced, and without it the replay searches or asks again. The records of about 20,000 blocks are kept. |
| The filters load for 9 s at 8 GiB. | They load smallest first, as today. Sizes grow by a factor of five, so after 2 s a lookup reads only two runs. |
| `/status` examined the file of every segment. | It examines up to 2,048 files, and reports the inventory's last pass for the others. |
| After each start the inventory reads the slots of every segment, 40 a second, before the party is complete. | It saves the size, inode and modification time of each verified file, and reads only the changed ones. |
| A start syncs and visits the segments between the index's end and the snapshot. | The backfill does that, for one range at a time. |
| Each snapshot writes `attachment-list` again. | Nothing. It grows with ceremonies, and not with entries or derived keys. |
| The snapshot has all public keys and the whole state. | See below. |

### Snapshots

Ten million keys and snapshots by time change the same file, so one new layout, "version 3" in this design, serves all three purposes. [Snapshots in pages](snapshot-pages.md) has the measurements, and the reasons for what differs from the first design.

- Its body starts with `ff 05`. It has the block, the tree's edge, the height and index of the activation of version 5, the small part of the state, and the digests of **pages** of at most 512 KiB. The pages hold the public keys of the tree and the rest of the state.
  They are stored and fetched by digest (`TablePages`), so a snapshot writes only the new ones, and a joiner whose snapshot is dropped by its peers keeps what it has and fetches the difference to the next.
- A snapshot is due after the first block of version 5, and after a block whose height is a multiple of `SnapshotBlockInterval`, or which is at least 1 s of block time and 32,768 positions after the last due one, or 262,144 positions after it. A position is a request of any envelope in a block, because retries add no entry, but cost a replay and hold chunks.
  The last case is for a leader that holds block time still. The snapshot has that time and count, so all parties agree. A replay is then 100,000 positions at the peak, or 0.3 s, and at most 262,144 and one block.
- A party retains the last four.
- Nothing about the index, the archive or the local retention is in a snapshot.

## Formats, and when they start

Until the first block of version 5 is durable, a party must be able to return to the previous release. The chain then calls `Store.ActivateVersion5(height, index)`, and a snapshot of version 3 implies it.

| Change | Starts |
|---|---|
| The components, the read path, store options, `filter_memory_mib` and its merge rule, the faster start | at once; no file changes |
| Uploads, the catalog, reading through the archive, deleting segments of the chain, `resolutions/` | at once; the previous release ignores the new files, and `archived` is still written |
| Segments of version 2 | with each table's first segment that begins after the activation |
| `ids-recent/` with manifest 5 (S and its root), `MatchQuery`, `unindexed_size` | with a snapshot of version 3. An older snapshot is installed as today. |
| `held/` (a record is a chunk's number (8) and its encoding), provisional acknowledgements, rules 1 to 5 of old entries, `log/kept/`, `log/tags/`, deleting chunks | at the activation |
| Snapshots of version 3, and their heights | after the first block of version 5 |

A **segment of version 2** has the cluster ID (32) after the file header. Its checksums are seeded with the record's number plus the first 8 bytes of SHA-256(cluster ID ‖ table ID). The segment's number alone decides which version is expected, so
a file of another cluster, table or version is ordinary corruption. The check of parent digests stays, for forks and for the segments of version 1.

## Roofline

With 8 GiB of filters, 30 days of local retention and 100 MB/s of transfer:

| | One year, 4 × 10^10 | Ten years |
|---|--:|--:|
| Local disk: index with tags, branches, 30 days, free space | 0.75 + 0.2 + 0.5 + 0.05 = 1.5 TB | 7.5 + 1.7 + 0.5 + 0.4 = 10.1 TB |
| Archive | 7.4 TB | 74 TB |
| Memory for the log | 8 GiB | 8 GiB |
| Random reads/s at 12,000 and 100,000 payouts/s | 12,700 and 106,000 | the same |
| Until a wiped party counts: snapshot, ceremony entries, 10 s of blocks, rejoin | about 10 s with 2,000 keys; 30 s more for 3 GiB of keys | the same |
| Until it is complete, from its own archive: ID lists and branches, at the [measured rate](archive.md#the-copy-of-the-index-is-a-list-of-ids) | 5 hours | 50 hours |
| Until its index is complete, from peers alone; until it is complete | 10 hours; 19 hours | 4.2 days; 7.8 days |
| Retries of scattered old entries: 64 reads at a time, two requests of 30 ms each | 1,000/s | the same |

On the reference network's 100 Mbit/s, transfers from peers take twelve times as long. A successor should then be given a copy of its predecessor's archive.

## Rejected options

All were rejected on paper.

| Option | Why not |
|---|---|
| IDs that contain their time, with an index of seven days | Everything would be flat, but IDs must stay arbitrary, and a retry with a fresh time pays twice. |
| One deterministic index whose root is in the snapshot, with proofs of absence | Merges become part of consensus, a shared hash lets submitters aim at pages, and proofs need 115 Mbit/s at 12,000/s. |
| A joiner that cosigns what three others have cosigned | Three parties could log what they like. |
| A joiner that votes before it has its answers | It saves 15 ms, but a notarization could then have only one honest holder of an old chunk. |
| Answers inside the acknowledgements | It saves the same 15 ms for fresh IDs, but a catch-up needs the query anyway. Add it only if the measurement asks for it. |
| Answers with the entries instead of their indexes | The salt could not be verified, and the receipt's proof needs the chunk. |
| Two runs without filters in each partition | It writes less, but false positives then exceed two reads, and a burst has no reserve. |
| Indexing old UUIDs under their lower-case form too, to save a lookup key | A submitter may have logged a million spellings of one UUID, which would all be candidates. |
| Pairs with 80-bit fingerprints | It saves 6% of the index, but needs a second format of runs, and a rebuild of every index beside the old one. This design began with it. |
| Narrow and wide pairs in one run | One year of narrow pairs gives five false hits a second at the peak, each a read from the bucket. |
| Uploading the index's runs | The restore is a plain download, but the uploads are 600 bytes an entry instead of 16, objects must be deleted, and an error in the index is copied. |
| The index in the bucket | Every fresh ID would wait for it. |
| Archiving the lowest branches | It saves 1.6 of 10.1 TB, and puts the bucket into most consistency proofs. |
| Encrypting the archive in the replica | The key would have to outlive the disk and every rotation, and its loss would lose the history. The archive needs the same protection as the data directory. |

## Review

Another model reviewed the first version of this text. All five findings were right, and the text above has the changes.

| Finding | Change |
|---|---|
| **Safety.** A resolution record listed only the envelopes with matches, so one that `Apply` had skipped read as "no match". Three such answers would be wrong when a later block applies it. | Records have the bit *searched*, and come from the resolver. |
| A gateway merges unrelated callers into one envelope, and the split after 1 s delayed their fresh payouts. | The split follows three reports at once. |
| A leader can hold block time still for 10 s, so snapshots by time allowed a replay of a million entries. | A limit of entries. |
| Nothing said what happens when held chunks are evicted, or that a submitter cannot evict those in use. | The rules for eviction, and a snapshot after 5 s. |
| Nothing bounded `ids-recent/`. | It shares `filter_memory_mib`. |

A [second review](review-ten-year-log.md) compared the text with the code. It found four schedules that log an ID twice, three that stall fresh payouts and four that lose data. The text now has its closing rule for each, and decides its open questions.
My safety argument had treated S, the index and the lookup keys as constants, and each can change while an envelope waits. One of its figures is too high: a chunk has 16 entries and about 1.4 kB, not 22 kB, so one envelope of old retries
needs 2.8 MB and 32,768 such positions 46 MB. Those two findings still hold, since a block can have many envelopes. The additions, such as the voters' wait and `ids-spellings/`, have had no review.

## Order of work

Packages in one row are independent. Each leaves the service working.

| Step | Packages | Done when |
|---|---|---|
| 1 | **A.** The components and the read path, with segment sizes as options | The existing storage tests pass. |
| 2 | **B.** `filter_memory_mib`, the merge rule and the cost of a read (`idindex`). **C.** `Bucket`, the archiver and the catalog, for the chain first; this removes `store archive`. **D.** The resolver, resolution records and the mempool's resolved state. **E.** Snapshots of version 3. **F.** Segments of version 2, and the status without a visit of every segment. | B: reads for each fresh ID at three sizes. C: a real S3 server, and a bucket that is slow, absent or lies at each step. D: a replay makes no search. |
| 3 | **G.** Two indexes with their switch (after B). **H.** `MatchQuery` and its tally, in the simulation first (after D). **I.** Held chunks, rules 1 to 5 and the SDK's split (after C and D). | Each trap above has its test. With all buckets stopped, fresh payouts keep their p99. |
| 4 | **J.** The joiner: steps 1 to 5, status and runbook (after E, G and H). **K.** Index segments, tags, the restore, and deleting chunks (after C, G and I). | Two other parties are killed as soon as a wiped one has rejoined, and retries and conflicts of the oldest IDs are right. |
| 5 | The benchmark at 10^6, 10^7 and 10^8 entries, with the index outside the page cache and the budget in proportion | Rejoin time, restart time, memory and p99 are flat. |

### What exists

| Package | Built | Not built |
|---|---|---|
| A, C, K | The components, and [the read path, the archive and the restore](archive.md), with their departures from this design | sorted index segments, which lists of IDs replaced |
| B | `filter_memory_mib`, the merge rule, pacing and [cheaper reads](cold-index-reads.md) | |
| D, H, I | [The resolver, a joiner's questions and old envelopes](resolution.md), with its departures from this design | |
| E | [Snapshots in pages](snapshot-pages.md), by time and positions | the two further retained snapshots, which were dropped |
| G, J | [The joiner](joiner.md), with its status and its gates | `ids-spellings/` and `progress` 3, which were dropped |
| F | a status that examines at most 2,048 files, [segments of version 2 and the saved inventory](archive.md#segments-of-version-2-and-the-saved-inventory) | |

[The first steps](store-components.md) has their measurements.
