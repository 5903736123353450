// Package byzantine turns an honest party into a lying one, for tests. A Proxy
// holds the party's keys, terminates every TLS connection of its replica and
// rewrites the messages, so the product needs no code for misbehaviour.
//
// Towards its own replica the proxy poses as the peers and the submitter, for
// which it needs their keys too. It uses those only for that inward TLS
// handshake: everything that leaves the party is signed with the party's keys.
package byzantine

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// Config is the content of a proxy's JSON configuration file.
type Config struct {
	// ReplicaConfig and SignerConfig are the party's configuration files. The
	// replica must dial each peer at an address where the proxy can listen.
	ReplicaConfig, SignerConfig string
	// AccompliceConfigs are the replica configuration files of the other liars,
	// whose cosigner keys the proxy shares.
	AccompliceConfigs []string
	// PeerKeyFiles holds each party's replica key, at index party-1.
	PeerKeyFiles     [protocol.PartyCount]string
	SubmitterKeyFile string
	SubmitterID      string
	// PeerAddresses are the addresses of the real peers.
	PeerAddresses [protocol.PartyCount]string
	// ListenAddress and PublicListenAddress are where the world reaches the party.
	ListenAddress, PublicListenAddress string
	// ControlAddress serves PUT /behaviors, whose body is a JSON list of behaviours,
	// and GET /events.
	ControlAddress string
	// Liars holds this party and its accomplice.
	Liars protocol.PartySet
	// RoundTrip is the delay between parties, from which the proxy derives the
	// timeouts that it stays inside.
	RoundTrip time.Duration
}

// Event is something that a proxy counts: a message that a Behavior changed or
// made, under the behaviour's name, or one of the constants below.
type Event string

// Messages of the behaviours that have several kinds.
const (
	SentForgedRequest    Event = "sent-forged-request"
	SentUnknownDigest    Event = "sent-unknown-digest"
	SentWithheldEnvelope Event = "sent-withheld-envelope"
	SentCensoredBlock    Event = "sent-censored-block"
	SentForgedReport     Event = "sent-forged-report"
	SentAlteredSync      Event = "sent-altered-sync"
	SentAlteredEnvelope  Event = "sent-altered-envelope"
)

// Responses of honest parties.
const (
	// NotarizedVariant is a vote for the second block of an equivocation.
	NotarizedVariant Event = "notarized-variant"
	// NotarizedInvalid is a vote for a block with junk or a false time.
	NotarizedInvalid Event = "notarized-invalid"
	// FinalizedLate is a Finalize vote for a delayed proposal, which shows that
	// the voter did not time out.
	FinalizedLate Event = "finalized-late"
	// RefusedForgedJob and SignedForgedJob answer a request of RequestUnlogged.
	RefusedForgedJob Event = "refused-forged-job"
	SignedForgedJob  Event = "signed-forged-job"
	// DrainedPool is counted each time that a signer has deleted as many nonces
	// as a pool holds.
	DrainedPool Event = "drained-pool"
	// ClosedOversized is a connection that a peer closed after an oversized frame header.
	ClosedOversized Event = "closed-oversized"
)

// ForgedRequestID is the ID of every request with a forged submitter signature.
const ForgedRequestID = "forged-payout"

// Behavior is one way to misbehave. A proxy without any forwards faithfully.
type Behavior string

// Behaviours of a leader and voter.
const (
	// Equivocate proposes two blocks, and votes in each way for both.
	Equivocate Behavior = "equivocate"
	// Censor proposes only empty blocks.
	Censor Behavior = "censor"
	// WithholdEnvelopes proposes envelopes that it gives to nobody.
	WithholdEnvelopes Behavior = "withhold-envelopes"
	// ProposeJunk proposes, in turn, an unknown digest and a request with a
	// forged submitter signature, which both liars broadcast and vote for.
	ProposeJunk Behavior = "propose-junk"
	// ProposeFalseTime proposes a time an hour ahead or behind.
	ProposeFalseTime Behavior = "propose-false-time"
	NeverPropose     Behavior = "never-propose"
	// ProposeLate proposes just inside the leader timeout.
	ProposeLate Behavior = "propose-late"
)

// Behaviours of a signer.
const (
	SendBadShares             Behavior = "send-bad-shares"
	SendSmallOrderCommitments Behavior = "send-small-order-commitments"
	// WithholdShares sends commitments and never a share.
	WithholdShares Behavior = "withhold-shares"
	// SignLate answers just inside the hedge delay.
	SignLate Behavior = "sign-late"
)

// Behaviours of a coordinator.
const (
	// ReplayCommitments asks for a second share on used nonces, for other entries.
	ReplayCommitments Behavior = "replay-commitments"
	// RequestUnlogged asks other parties to sign under a forged checkpoint or
	// entries that are not requests, and gives its own signer altered messages.
	RequestUnlogged Behavior = "request-unlogged"
	// DrainPools makes the first liar consume every nonce as soon as it is
	// announced, and the other one have old entries signed again without end.
	DrainPools Behavior = "drain-pools"
	// SendToLeaderOnly gives each envelope only to the next leader.
	SendToLeaderOnly Behavior = "send-to-leader-only"
	// ForgeReceipts alters the signature, entry, salt or proof of each answer.
	ForgeReceipts Behavior = "forge-receipts"
	// RefuseAndLog refuses every request and has it logged anyway.
	RefuseAndLog Behavior = "refuse-and-log"
	// NeverAnswer answers pings, and neither orders nor answers anything else.
	NeverAnswer Behavior = "never-answer"
)

// Other behaviours.
const (
	// CheatAsDealer deals each kind of defective dealing in turn.
	CheatAsDealer Behavior = "cheat-as-dealer"
	// AccuseFalsely complains about every other party's dealing.
	AccuseFalsely Behavior = "accuse-falsely"
	// ForkCheckpoint cosigns a false root, and publishes it with all liars' cosignatures.
	ForkCheckpoint Behavior = "fork-checkpoint"
	// LieInRecovery sends old recovery reports and altered blocks and envelopes.
	LieInRecovery Behavior = "lie-in-recovery"
	// Flood sends oversized, far-future and junk messages on every lane.
	Flood Behavior = "flood"
)
