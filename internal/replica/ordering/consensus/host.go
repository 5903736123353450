package consensus

import (
	"crypto/ed25519"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// Payloads is the source of block contents. A Core calls it only from inside
// its own methods. The ancestors are the blocks that TakeOutput has not yet
// returned, up to and including the parent, oldest first. A term change can
// abandon any block that is not finalized.
type Payloads interface {
	// HasWork reports whether BuildPayload would select an envelope. Only the
	// leader calls it.
	HasWork(ancestors []*protocol.Block) bool
	// BuildPayload selects envelopes that are in none of the ancestors, within the
	// limits of one block. They need not be durable yet: a notarization has two
	// honest voters besides the leader.
	BuildPayload(ancestors []*protocol.Block, timestampMS uint64) []protocol.EnvelopeRef
	// CheckPayload checks the envelopes of another party's proposal, and starts to
	// fetch the missing ones. Up to PipelineDepth blocks can be Pending at once,
	// and each is checked again, with the same pointer, after every Wake.
	CheckPayload(ancestors []*protocol.Block, block *protocol.Block, leader protocol.PartyID) protocol.Verdict
	// FindActivatedVersion returns the highest block version that one of the held envelopes
	// among refs activates, or 0. All of them are held once CheckPayload returns BlockValid or BlockSpooling.
	FindActivatedVersion(refs []protocol.EnvelopeRef) uint8
	// GetWaitingSince returns the time at which the oldest envelope that is neither
	// finalized, expired nor in one of the excluded blocks had five acknowledgements, or
	// false if there is none. It starts the leader timeout, and is called after most events.
	GetWaitingSince(excluded []*protocol.Block) (time.Time, bool)
	// HasPendingEnvelope reports whether an envelope that is not applied is held or has three
	// acknowledgements. It may then be ready at a peer, which expects this party's keepalives.
	HasPendingEnvelope() bool
	// IsQuorumFetching reports whether no five parties hold all the envelopes that are
	// proposed from firstView on and have five acknowledgements each. A finalization that
	// was due at dueAt then waits for fetches under any leader.
	IsQuorumFetching(firstView uint64, dueAt time.Time) bool
	// RecordSuspicion reports that three peers ask for a later term.
	RecordSuspicion()
}

// Config identifies the party that a Core runs for.
type Config struct {
	Membership *protocol.Membership
	Self       protocol.PartyID
	// PrivateKey is the private half of the party's ReplicaKey.
	PrivateKey ed25519.PrivateKey
	Payloads   Payloads
	// Challenge must come from crypto/rand at each start. Recovery is unsafe if
	// a peer's report from an earlier start can match it.
	Challenge [32]byte
	// ConnectedAt is when the third peer connected, if that was before the core's start, and
	// otherwise zero. The messages of the connected peers have waited in the sockets.
	ConnectedAt time.Time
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
	// VoteLogUncertain is true if the vote log may lack votes, because it is a copy or its
	// end was corrupt. The party then needs five reports before it serves or resumes.
	VoteLogUncertain bool
	// Previous is the stopped Core of an earlier epoch in the same process, or nil.
	Previous *Core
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
	// Messages of this or any later Output.
	Records        [][]byte
	ReplaceRecords bool
	// Sequence increases with each Output that has Records, and is 0 before the first. The
	// host passes it to NotifyDurable.
	Sequence uint64
	// RequiredSequence is the Output whose Records must be durable before the host stores or
	// serves any further block: a block's certificate can contain a vote from those Records.
	RequiredSequence uint64
	// Messages may be lost, reordered or duplicated.
	Messages []Outgoing
	// ImmediateMessages wait for no Records, so that a slow disk does not look like a faulty leader.
	ImmediateMessages []Outgoing
	// Finalized continues the chain with contiguous heights. The host marks
	// their envelopes as finalized in Payloads before its next call.
	Finalized []protocol.FinalizedBlock
	// NeedsSync is true while a finalization is known that backfill cannot
	// connect to the chain. The host should fetch from peers' block stores and
	// call NotifySynced.
	NeedsSync bool
	// MayNeedSync is true from a start or a long pause until the peers have reported.
	// A host that already fetches then saves the round trips of the reports.
	MayNeedSync bool
	// Deadline is the time at which the host must call Wake.
	Deadline time.Time
}

// The values of Status.Phase.
const (
	// PhaseQuerying means that too few peers have answered the recovery query.
	PhaseQuerying = "querying"
	// PhaseCatchingUp means that the block store is behind the finalized chain.
	PhaseCatchingUp = "catching-up"
	// PhaseAbstaining means that the party waits for a finalization above every
	// vote that it may have cast before it started.
	PhaseAbstaining = "abstaining"
	// PhaseResumed means that the party votes, but has not rejoined or no five parties
	// have confirmed that. If its disk was rolled back, it still counts as faulty.
	PhaseResumed = "resumed"
	// PhaseRejoined means that recovery is complete.
	PhaseRejoined = "rejoined"
)

// Status describes a Core to its host and to operators.
type Status struct {
	// View follows the view of the highest certificate, and Term is its term.
	View, Term uint64
	// Leader proposes in Term, and is zero in term 0. Successor is the party that
	// this one would replace it with.
	Leader, Successor protocol.PartyID
	Phase             string
	// Stale is true from detecting an old or empty disk until rejoining.
	Stale bool
	// CaughtUp is true if the replica may cosign, coordinate and serve.
	CaughtUp bool
	// Voting is true if the party is caught up and recovery allows its votes. Only a
	// stale party is caught up without voting for more than about a second.
	Voting bool
	// Reachable are the peers that are connected and have sent a recent message.
	Reachable protocol.PartySet
	// SkippedLeaders are the peers that a term change would pass over now, because
	// they are unreachable, silent or not voting.
	SkippedLeaders protocol.PartySet
	// RoundTrip is the round-trip time to the fourth-fastest peer, or zero until
	// it has been measured.
	RoundTrip time.Duration
	// VoteRoundTrip adds the delay of slow disks, for an answer that waits for an fsync.
	VoteRoundTrip time.Duration
	// LeaderTimeout is the time from a ready envelope to its finalization above
	// which this party suspects the leader.
	LeaderTimeout time.Duration
}
