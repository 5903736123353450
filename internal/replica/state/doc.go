// Package state is the deterministic state machine that turns finalized blocks into log entries.
// Its results depend on the blocks alone: not on a clock, on when an envelope was prepared, or on
// whether it was restored from a snapshot.
//
// The work has two parts. Preparing an envelope decodes it and checks its signatures and messages,
// for each envelope by itself and in parallel. Applying a block is serial. It looks up the request
// IDs in the store's index, reaches every verdict that depends on the rules or on governance, and
// appends the entries to the store.
package state
