// Package ordering hosts the consensus and mempool cores, which one event loop owns. An envelope is
// verified on the goroutine that received it. The spool and the vote log each have a writer that
// covers all waiting data with one fsync, and their fsyncs overlap with each other and with the
// store's. docs/design/consensus.md says which messages wait for which fsync, and why that is safe.
package ordering
