// Package idindex is a persistent multimap from uniformly distributed 48-bit fingerprints to log
// indexes: a log-structured merge tree of fixed-width pairs, with no deletion and no write-ahead
// log. It only nominates candidates, which the caller confirms against the entries. A fingerprint
// is SHA-256 of a local random key and the ID, so a submitter cannot aim for collisions.
//
// # Runs
//
// New pairs go to a memtable, which is flushed to an immutable sorted run. Runs are merged in the
// background, and large ones are split into 16 partitions by fingerprint. Only one partition is
// merged at a time, so a merge needs free space for a sixteenth of the index. A run of a partition
// is at least four times the size of that partition's newer runs together.
//
// The runs that can have one fingerprint cover ascending and disjoint ranges of the log. So only the
// oldest unpartitioned run is ever split. Each start and each change of the runs checks that order.
//
// At each snapshot the manifest records the log's size and root. A start truncates the index to the
// last recorded size that the log has. Truncation only lowers a run's end in the manifest, so it
// costs no I/O.
//
// # Filters
//
// Each run has a binary fuse filter in memory, of about 9.3 bits a pair. It rejects 255 of 256
// absent fingerprints, and any other costs a read of 1 KiB. A filter has one shard for each
// pairsPerShard pairs, so the memory for building one does not depend on the run's size. It is
// stored beside its run. A start loads the filters in the background and builds those that are
// missing, and until then lookups read the runs.
//
// The filters use at most filter_memory_mib, and the smallest runs get theirs first. The oldest run
// of a partition, its base, may be left without one. Once the other runs need 7/8 of that memory,
// the partition in which they are largest is merged into its base. So a new ID costs about one read
// at any size of the index.
//
// # Corruption
//
// A missing pair would let an ID be logged twice, so every part is checked. In memory, every 64
// bytes of a filter have a parity byte, and after a flipped bit the lookup reads the run. The
// scrubber looks up each pair of a run in its filter.
//
// A run's checksums are seeded with a salt that depends on the index's key and the run's range, so
// a file of another index counts as corruption. Every 256 pages of a run are followed by 8 parity
// pages. A lookup reconstructs a corrupt page from them, and so does not wait while the run is
// built again from the log. It does wait if two pages under one parity page are lost.
//
// Runs of version 2 have neither the salt nor parity pages. Until merges have replaced them, each
// start looks up the last 256 requests of each, and builds the index again if one is missing. A
// later change of such a file's size or modification time counts as corruption.
package idindex
