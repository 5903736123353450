// Package consensus implements Simplex for seven parties, and recovery from an
// old or empty disk, as a deterministic state machine. It performs no I/O, reads
// no clock and starts no goroutine: the host passes events to a Core and carries
// out its Output. See docs/design/consensus.md.
package consensus

import (
	"crypto/ed25519"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// Verdict is the result of checking a proposed block.
type Verdict uint8

// The results of Payloads.CheckPayload.
const (
	// Valid means that the host holds all of the block's envelopes durably.
	Valid Verdict = iota + 1
	// Invalid means that no honest leader would have proposed the block.
	Invalid
	// Pending means that the host is fetching envelopes and will call Wake.
	Pending
)

// Payloads is the source of block contents. A Core calls it only from inside
// its own methods. The ancestors are the blocks that TakeOutput has not yet
// returned, up to and including the parent, oldest first.
type Payloads interface {
	// HasWork reports whether an envelope with five acknowledgements is in none
	// of the ancestors.
	HasWork(ancestors []*protocol.Block) bool
	// BuildPayload selects envelopes that the host holds durably, within the
	// limits of one block.
	BuildPayload(ancestors []*protocol.Block, timestampMS uint64) []protocol.EnvelopeRef
	// CheckPayload checks the envelopes of another party's proposal.
	CheckPayload(ancestors []*protocol.Block, block *protocol.Block) Verdict
	// FindOmitted reports whether block has room for, and omits, an envelope
	// that was ready before readyBefore.
	FindOmitted(ancestors []*protocol.Block, block *protocol.Block, readyBefore time.Time) bool
}

// Config identifies the party that a Core runs for.
type Config struct {
	Genesis *protocol.Genesis
	Self    protocol.PartyID
	// PrivateKey is the private half of the party's ReplicaKey.
	PrivateKey ed25519.PrivateKey
	Payloads   Payloads
	// Challenge must come from crypto/rand at each start. Recovery is unsafe if
	// a peer's report from an earlier start can match it.
	Challenge [32]byte
}

// Stored is the host's durable state at start.
type Stored struct {
	// Records is the content of the vote log.
	Records [][]byte
	// Finalized is the last stored block. Block is nil if there is none, and
	// Certificate may be nil.
	Finalized protocol.FinalizedBlock
	// VoteLogLost is true if the vote log was missing or corrupt.
	VoteLogLost bool
}

// Outgoing is one message for the parties in To, which never includes the sender.
type Outgoing struct {
	To   protocol.PartySet
	Data []byte
}

// Output is the work that the host must carry out.
type Output struct {
	// Records must be appended to the vote log, or must atomically replace it if
	// ReplaceRecords is true. They must be durable before the host sends the
	// Messages, or stores or serves the Finalized blocks, of this or any later
	// Output: a block's certificate can contain a vote from these Records.
	Records        [][]byte
	ReplaceRecords bool
	// Messages may be lost, reordered or duplicated.
	Messages []Outgoing
	// Finalized continues the chain with contiguous heights. The host marks
	// their envelopes as finalized in Payloads before its next call.
	Finalized []protocol.FinalizedBlock
	// NeedsSync is true while a finalization is known that backfill cannot
	// connect to the chain. The host should fetch from peers' block stores and
	// call NotifySynced.
	NeedsSync bool
	// Deadline is the time at which the host must call Wake.
	Deadline time.Time
}

// The values of Status.Phase.
const (
	// PhaseQuerying means that too few peers have answered the recovery query.
	PhaseQuerying = "querying"
	// PhaseCatchingUp means that the block store is behind the finalized chain.
	PhaseCatchingUp = "catching-up"
	// PhaseAbstaining means that the party may have voted in the current view
	// before it started.
	PhaseAbstaining = "abstaining"
	// PhaseResumed means that the party votes but has not rejoined. If its disk
	// was rolled back, it still counts as faulty.
	PhaseResumed = "resumed"
	// PhaseRejoined means that recovery is complete.
	PhaseRejoined = "rejoined"
)

// Status describes a Core to its host and to operators.
type Status struct {
	View  uint64
	Phase string
	// Stale is true from detecting an old or empty disk until rejoining.
	Stale bool
	// CaughtUp is true if the replica may cosign, coordinate and serve.
	CaughtUp bool
	// SkippedLeaders are the peers whose views this party nullifies on entry.
	SkippedLeaders protocol.PartySet
	// RoundTrip is the round-trip time to the third-slowest peer.
	RoundTrip time.Duration
}
