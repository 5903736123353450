// Package storage keeps a replica's finalized blocks, its log with the salts and attachments of the
// entries, the request ID index and snapshots. It verifies them in the background, and restores
// what is missing or corrupt from the peers. docs/design/storage.md explains why that is safe, and
// docs/reference/formats.md has the version of each file.
//
// The store is private: its files have mode 0600, and one process at a time can open it. All reads
// take one path, which tries the local file, the held chunks, the archive and the peers, as far as
// the caller's reach allows. Each reach has its own permits for remote reads.
//
// # Tables
//
// A table is a sparse array of records, in segment files of 65,536 records each. A segment has a
// slot with the offset (8 bytes) and size (4) of each record, and then the records in the order in
// which they were written. Each record ends with a checksum that is seeded with its number. So
// appending, fetching and repairing a record are one operation: write it at the end of its segment,
// and set its slot.
//
// A segment that begins under block version 5 also has the cluster ID and its table in its header
// and in that seed, so a file of another cluster is ordinary corruption. Each sync checks that the path
// of every written segment still names the open file, and otherwise copies the records there. These
// are the tables:
//
//   - chain/ has, for each height, the block, its certificate, the version 2 (1 byte) and the frame
//     of each envelope. Each but the version has a 3-byte length.
//   - log/level-0/ has a chunk for each 16 entries. A chunk has each entry with its salt and the
//     position of its message in the chain, or with the digest of its attachment.
//   - log/level-L/ has a branch for each 16 records of the level below, with the RFC 6962 hash of
//     each and the SHA-256 digest of its encoding.
//   - log/tags/ has 32 further bits of each fingerprint of a deleted chunk, and log/kept/ a copy of
//     each deleted chunk that has an entry other than a request or a cancellation.
//   - attachments/ has the private attachment of each ceremony entry.
//   - held/ has up to 1 GiB of chunks that log/level-0/ lacks. None is evicted before a snapshot
//     follows the expiry of the envelopes that needed it.
//   - resolutions/ caches the matches of the envelopes of recent blocks.
//
// Chunks and branches are compressed with S2, after each lower-case UUID is replaced by its 16
// bytes. A chunk has the number of a request's public key in place of the key, and has no leaf
// hashes.
//
// # Other files
//
// ids/ is the index of package idindex, and ids-recent/ a joiner's index of the entries above its
// snapshot. ids-old/ indexes the UUIDs from before block version 5 under their canonical forms.
// snapshots/ has the last four snapshots, and pages/ their pages. The remaining files are
// replaced atomically:
//
//   - progress has the blocks that are yet to be fetched, the position of the scrubber, the
//     archived heights, and the cluster and party that own the store.
//   - damaged has the corrupt ranges that are not repaired yet.
//   - attachment-list has the indexes of the attachments, with the tree head that they cover.
//   - checkpoint has a cosigned checkpoint that covers all ceremony entries, so that after a start
//     the signers can rebuild their shares while the replica catches up. If it is unusable, or a
//     ceremony is open, they wait for a new one.
//   - inventory has the inode, size and modification time of each full segment that held all its
//     records, so that a start reads only the others.
//   - catalog lists the objects that its archive must have, the damaged ones, and what the
//     party has deleted.
//   - archived has the last archived height. It counts only if progress has the same owner.
//
// # Snapshots
//
// All parties save a snapshot where the height is a multiple of SnapshotBlockInterval, and once
// minSnapshotPositions requests and a second of block time have passed since the last one. A leader
// can hold the block time still, so maxSnapshotPositions requests suffice by themselves.
//
// A snapshot has a block, the tree size, the incomplete record of each level, a small part of the
// state, and the digests of the immutable pages that hold the rest. It writes only the pages that
// have no file yet, so its cost depends on the number of payouts and not on the number of keys.
// Before block version 5 a snapshot contains the whole state, and follows each multiple of
// snapshotEntryInterval entries.
//
// A replica that takes a snapshot from its peers proceeds as follows:
//
//  1. It fetches the snapshot and the pages that it lacks, stops its components, replaces its
//     snapshots and starts again. If the peers drop that snapshot meanwhile, it keeps the pages and
//     continues with a later one.
//  2. It applies the blocks above the snapshot as a joiner, and fetches an older entry only when a
//     signer, a retry or a reader needs it. A start keeps ids-recent/ only if that reaches the
//     snapshot.
//  3. In the background, the backfill walks the log from the root downwards. It fetches each
//     missing branch, chunk and attachment, and indexes the request IDs. When the main index
//     reaches the end of the log, it replaces ids-recent/.
//  4. It fetches the skipped blocks, newest first, because only its child authenticates a block. If
//     they do not extend the blocks that it had, those were forged, and it replaces them too. Only
//     now is the party complete.
//
// Before block version 5, or if the index lacks fewer than defaultMinJoinerGap entries, step 3
// precedes step 2.
//
// # Repair
//
// The scrubber verifies the tables, the index and the snapshots at a limited rate, and continues
// after a restart where it was. Any other read finds corruption too. Each corrupt range has its own
// backoff, and at most one of the maxRunningRepairs repairs is in the chain. So neither a long gap
// nor a block that no peer can supply delays a repair that applying a block needs. A range counts
// as repaired once it has been read back. Corrupt files of the newest snapshot are written again
// from memory.
//
// The scrubber can need days to reach a segment, so completeness rests on an inventory of the files
// that can hold a last copy. It reads the slots of each segment, and checks one digest that ties
// the file to this history. It does so after a start, and when the file's inode, size or
// modification time changes. Each status examines up to 2,048 files, and a larger store is examined
// in the background. The inventory does not read all records, and signing does not wait for it.
//
// # Corruption at a start
//
//   - After a crash, the chain ends before its first incomplete block.
//   - If a run or the manifest of the index is missing, the entries from the first affected one are
//     indexed again.
//   - If progress or damaged is unusable, all blocks up to the snapshot count as missing until they
//     are verified or fetched.
//   - If a snapshot is corrupt, the previous one is used. Without any, the chain is replayed or a
//     peer's snapshot is taken. A snapshot that fails with EIO stays on disk until a later one is
//     intact. If no party could read one, restart the replicas once the error has ended.
//   - If every snapshot needs a corrupt page, the start waits for that page from a peer. If four
//     peers lack it, those snapshots count as corrupt.
//   - The replica refuses to start with only another cluster's snapshots or progress, or with a
//     file of another format version. It keeps such files.
//
// # Archiving
//
// A full segment below the newest durable snapshot is sealed, and the archiver copies it to the
// party's archive. It leaves RetainedBlockCount recent blocks on disk, which is as many as a peer
// can need before it takes a snapshot instead. Ages are in block time. The archive has these
// objects:
//
//   - NUMBER.segment and log/level-L/NUMBER.segment are segments with their records in order, so
//     that any run of records costs two ranged reads.
//   - ids/NUMBER.segment has the ID lists of one segment of chunks. Each list has the request IDs
//     of 4,096 entries, and an HMAC that also covers their subtree hash.
//   - catalog is a copy of the store's catalog with the key of that HMAC, under AES-256-GCM with a
//     key that derives from the replica's secret.
//   - verified has a stamp for each object that the party has read at this location.
//   - owner has the cluster, the party and a random ID. Only "custody store init-archive" writes
//     it.
//
// Before it deletes a segment of chunks, the archiver makes its tags and kept chunks durable, and
// marks it as leaving. It deletes the file once the oldest snapshot is RetainedBlockCount blocks
// and one envelope lifetime later. The tags let a lookup drop a false candidate of the index
// without its chunk, so a new ID does not wait for the archive. Each record of tags is bound to its
// subtree hash, and an invalid one drops no candidate.
//
// An upload reads the records twice, for the slots and for the content, and stages nothing on disk.
// Blocks that it has fetched get a canonical encoding, so both reads agree whichever peer answers.
//
// A rebuilt party adopts the archive's catalog if that decrypts and its own tree has the catalog's
// root. For the deleted segments it then fetches only the branches, the kept chunks and the ID
// lists.
//
// A replica serves its archive to its peers, except for blocks that an earlier release has archived
// and that the catalog does not list. It reports the height of those. A party that no peer supplies
// with a block records the third-highest such height, so that it can delete the segments above it.
// It stays incomplete.
package storage
