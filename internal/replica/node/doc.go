// Package node is the part of a replica that lives as long as its process. It owns the listeners,
// the metrics, the heartbeats, the transfer service and the data directory, and runs one epoch
// after another on them.
//
// # Phases
//
// The node is one loop. It runs a phase until that ends with a later epoch, a snapshot to install
// or an error, and then stops all components of the epoch. /status names the phase:
//
//   - restoring: After a start or a snapshot, the node opens the store and replays its blocks. It
//     connects to peers and clients meanwhile.
//   - member: The latest epoch lists the node's key, and the node runs that epoch.
//   - standby: No epoch lists its key yet.
//   - retired: Only earlier epochs list its key. It serves only /status and the epoch proofs.
//
// A member is behind at its start, after a long pause, and when it lacks more blocks than consensus
// keeps. Until it has stored the blocks that were final then, it does not vote, cosign or sign, and
// refuses new envelopes. Public readers still get its last checkpoint, if it has published one
// since its start.
//
// A standby node installs snapshots, which current replicas serve to a pending replica key, until
// five parties offer none that is far ahead. Only then does it forward each connection of its
// signers to a random current replica, which admits them to ceremonies only. A forwarded connection
// lasts for minForwardingLifetime at first, and then for twice as long each time. So the switch of
// the epoch waits for a recent snapshot, without any replicated rule.
//
// # The data directory
//
//   - store/ holds the blocks, the log, the ID index and the snapshots. Package storage repairs it
//     from the peers while the replica runs.
//   - votes.log holds this party's votes, with the certificates and blocks that they depend on. A
//     corrupt one is renamed votes.log.corrupt, and the replica recovers as from an empty disk.
//   - spool/ holds the accepted envelopes until they expire. A corrupt file is skipped, because the
//     peers hold its envelopes.
//   - epochs.json holds the proofs of all epochs after the genesis. If it is corrupt, the replica
//     stops. Delete it, and run "custody setup update" on the genesis file.
//   - cosignature-time.log holds an upper bound of the timestamps of this party's cosignatures. A
//     corrupt one is written again from the clock.
//   - diverged holds the cause of a stop for divergence. Its existence alone stops the replica.
//
// If the vote log or an open file of the spool is deleted or replaced while the replica runs, it is
// written again.
package node
