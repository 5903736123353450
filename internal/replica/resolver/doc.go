// Package resolver does the work that an envelope needs before it may be acknowledged or applied,
// if this party's own disk does not suffice: it takes a joiner's answers, and fetches old entries.
// It also answers the joiners. Package mempool decides whom to ask, and which answer counts.
// docs/design/storage.md has the safety argument.
//
// The search of the index at its arrival resolves an envelope whose IDs are new or have local
// matches. If a match is in a chunk that only the archive has, the replica reads its own archive,
// and at the same time asks the peers that have acknowledged the envelope. It keeps the chunk in
// the store's held/ table. If no source supplies the chunks of a finalized envelope for 5 s, the
// replica takes any later snapshot that three peers offer.
//
// A joiner asks all peers about each envelope when it arrives, and asks a peer again when that
// acknowledges the envelope. So a quorum that needs a joiner is slower by one round trip. A retried
// request takes a second one at any size of the log, in which a peer sends the chunks with all
// branches that the joiner lacks.
//
// After each block, a replica writes the matches to a resolution record. So a replay makes no
// search, and a joiner that catches up costs its peers none. The record is a cache, and is not
// synced. Without it a replica searches again, and a joiner asks its peers on the store lane. That
// question lists the request IDs, because the peers may lack the block.
//
// # Limits
//
// While a party is away, the wait of a provisional acknowledgement limits old chunks to 11 Mbit/s,
// which that party can fetch within the return bound. A faulty submitter and two faulty parties
// together can raise that fourfold. A submitter's old envelopes have their own quota, and each
// replica tells the SDK which requests of a waiting envelope are old, so that it can send the
// others again without them.
//
// A joiner may lack any chunk. So an envelope whose matches are scattered over more chunks than
// consecutive entries would fill waits in the same way, but only for the parties whose heartbeats
// say that they are joiners. No leader proposes it early, because the voters may have heard another
// claim. A false claim can therefore limit scattered retries to 1,000 a second, but delays no other
// envelope.
package resolver
