// Package byzantine turns an honest party into a Byzantine one, for tests. A Proxy
// holds the party's keys, terminates every TLS connection of its replica and
// rewrites the messages, so the product needs no code for misbehaviour.
//
// Towards its own replica the proxy poses as the peers and the submitter, for
// which it needs their keys too. It uses the peers' keys only for that inward TLS
// handshake, and the submitter's also for authentic envelopes that yield no entry.
// A Submitter is a faulty client.
package byzantine

import (
	"crypto/ed25519"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// Config is the content of a proxy's JSON configuration file.
type Config struct {
	// ReplicaConfig and SignerConfig are the party's configuration files. The
	// replica must dial each peer at an address where the proxy can listen.
	ReplicaConfig, SignerConfig string
	// ColludingConfigs are the replica configuration files of the other faulty parties,
	// whose cosigner keys the proxy shares.
	ColludingConfigs []string
	// PeerKeyFiles holds each party's replica key, at index party-1.
	PeerKeyFiles     [protocol.PartyCount]string
	SubmitterKeyFile string
	SubmitterID      string
	// OtherSubmitterKeys lets the proxy forward the connections of further honest submitters.
	OtherSubmitterKeys []ed25519.PrivateKey
	// MaxClientSockets, unless 0, makes the proxy ration the clients' stripes as a replica does.
	// Hundreds of clients with all their stripes would exhaust its file descriptors.
	MaxClientSockets int
	// FaultySubmitterKey lets the proxy forward the connections of a Submitter.
	FaultySubmitterKey ed25519.PrivateKey
	// PeerAddresses are the addresses of the real peers.
	PeerAddresses [protocol.PartyCount]string
	// ListenAddress and PublicListenAddress are where the world reaches the party.
	ListenAddress, PublicListenAddress string
	// ControlAddress serves PUT /behaviors, whose body is a JSON list of behaviours,
	// and GET /events.
	ControlAddress string
	// FaultyParties holds this party and the colluding one.
	FaultyParties protocol.PartySet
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
	SentFutureTime       Event = "sent-future-time"
	SentPastTime         Event = "sent-past-time"
	SentForgedEvidence   Event = "sent-forged-evidence"
	SentForgedReport     Event = "sent-forged-report"
	WithheldReport       Event = "withheld-report"
	SentAlteredSync      Event = "sent-altered-sync"
	SentAlteredEnvelope  Event = "sent-altered-envelope"
	// SentFalseStoredMatches is a false answer to a joiner that replays its blocks.
	SentFalseStoredMatches Event = "sent-false-stored-matches"
)

// Responses of honest parties.
const (
	// ReceivedStoreBytes counts the bytes of the responses to a flood of requests.
	ReceivedStoreBytes Event = "received-store-bytes"
	// NotarizedVariant is a vote for the second block of an equivocation.
	NotarizedVariant Event = "notarized-variant"
	// NotarizedInvalid is a vote for a block with junk, a withheld envelope or a false time.
	NotarizedInvalid Event = "notarized-invalid"
	// FinalizedLate is a Finalize vote for a delayed proposal, which shows that
	// the voter did not time out.
	FinalizedLate Event = "finalized-late"
	// NotarizedCensored is a vote for a block whose envelopes were removed.
	NotarizedCensored Event = "notarized-censored"
	// NotarizedWithoutQuorum is a vote for a block that only three honest parties were sent.
	NotarizedWithoutQuorum Event = "notarized-without-quorum"
	// FinalizedWithoutStarved is a Finalize vote for a block that two honest parties were not sent.
	FinalizedWithoutStarved Event = "finalized-without-starved"
	// RefusedForgedJob and SignedForgedJob answer a job for something that is not in the log.
	RefusedForgedJob Event = "refused-forged-job"
	SignedForgedJob  Event = "signed-forged-job"
	// RefusedForeignCheckpoint is a relay's refusal of a checkpoint that is not of its own tree.
	RefusedForeignCheckpoint Event = "refused-foreign-checkpoint"
	// RefusedAlteredRoot and the next four are refusals by the gate of a faulty party's
	// own signer, which is unmodified.
	RefusedAlteredRoot      Event = "refused-altered-root"
	RefusedRepeatedCosigner Event = "refused-repeated-cosigner"
	RefusedAlteredMessage   Event = "refused-altered-message"
	RefusedCeremonyEntry    Event = "refused-ceremony-entry"
	RefusedUnloggedIndex    Event = "refused-unlogged-index"
	// AbortedEarlyJob is such a job that a signer held until its envelope had an outcome.
	AbortedEarlyJob Event = "aborted-early-job"
	// SignedFirstUse, RefusedReplay and SignedReplay answer jobs that name the same nonce.
	SignedFirstUse Event = "signed-first-use"
	RefusedReplay  Event = "refused-replay"
	SignedReplay   Event = "signed-replay"
	// RefilledNonce is a nonce that replaces one which a Submitter has consumed.
	RefilledNonce Event = "refilled-nonce"
	// OrderedEnvelope is the outcome of an envelope of a Submitter.
	OrderedEnvelope Event = "ordered-envelope"
	// ClosedOversized is a connection that a peer closed after an oversized frame header.
	ClosedOversized Event = "closed-oversized"
)

// SubmitterPoolDepth is the number of nonces that a Submitter asks each party to keep.
const SubmitterPoolDepth = 4096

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
	// WithholdEnvelopes proposes an authentic envelope that both faulty parties
	// acknowledge and give to nobody.
	WithholdEnvelopes Behavior = "withhold-envelopes"
	// ProposeJunk proposes, in turn, an unknown digest and a request with a
	// forged submitter signature, which both faulty parties broadcast and vote for.
	ProposeJunk Behavior = "propose-junk"
	// ProposeFalseTime proposes a time an hour ahead or behind.
	ProposeFalseTime Behavior = "propose-false-time"
	NeverPropose     Behavior = "never-propose"
	// ProposeLate proposes just inside the leader timeout.
	ProposeLate Behavior = "propose-late"
	// ProposeToThree proposes to three honest parties and casts no other vote. Too few
	// parties miss the proposal to end the term early, and too few vote to notarize it.
	ProposeToThree Behavior = "propose-to-three"
	// StarveParties sends two honest parties nothing but probes, and nobody a cosignature.
	StarveParties Behavior = "starve-parties"
	// SuspectLeader asks each peer for a different later term.
	SuspectLeader Behavior = "suspect-leader"
	// WithholdSuspicion asks for no later term.
	WithholdSuspicion Behavior = "withhold-suspicion"
	// ThrottleFinalizations sends no recovery report, asks for no later term, and
	// releases one Finalize vote at a time.
	ThrottleFinalizations Behavior = "throttle-finalizations"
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

// Behaviours of a coordinator: a Proxy for checkpoints, and a Submitter for payouts.
const (
	// ReplayCommitments asks for several shares on the same nonce.
	ReplayCommitments Behavior = "replay-commitments"
	// RequestUnlogged asks other parties to sign a forged checkpoint, and gives the
	// party's own signer an altered message, a ceremony entry and an index beyond the checkpoint.
	RequestUnlogged Behavior = "request-unlogged"
	// SendUnloggedPackages sends early signing packages for requests that are never logged.
	SendUnloggedPackages Behavior = "send-unlogged-packages"
	// ForgeApprovals makes a Submitter send payouts with approvals that are not theirs, and early signing packages for them.
	ForgeApprovals Behavior = "forge-approvals"
	// DrainPools consumes every nonce as soon as it is announced.
	DrainPools Behavior = "drain-pools"
	// SubmitToLeaderOnly makes a Submitter send its envelopes only to the leader.
	SubmitToLeaderOnly Behavior = "submit-to-leader-only"
	// SubmitToFollowerOnly makes a Submitter send its envelopes only to the leader's predecessor.
	SubmitToFollowerOnly Behavior = "submit-to-follower-only"
)

// Behaviours of a party towards clients and their envelopes.
const (
	// SendToLeaderOnly gives authentic envelopes to the leader, and none to another party.
	SendToLeaderOnly Behavior = "send-to-leader-only"
	// ForgeReceipts alters each outcome's root, each key, and the entry, salt,
	// checkpoint or proof beside valid shares.
	ForgeReceipts Behavior = "forge-receipts"
	// RefuseAndLog refuses every request and has it logged anyway.
	RefuseAndLog Behavior = "refuse-and-log"
	// NeverAnswer answers pings and offers nonces, and ignores everything else.
	NeverAnswer Behavior = "never-answer"
	// GrantNothing grants no credit, asks for the longest envelope gap and reports saturation.
	GrantNothing Behavior = "grant-nothing"
	// GrantEverything grants the most credits that a pong can state, and never reports saturation.
	GrantEverything Behavior = "grant-everything"
)

// Other behaviours.
const (
	// CheatAsDealer deals each kind of defective dealing in turn.
	CheatAsDealer Behavior = "cheat-as-dealer"
	// AccuseFalsely complains about every other party's dealing.
	AccuseFalsely Behavior = "accuse-falsely"
	// ForkCheckpoint cosigns a false root, and publishes it with all faulty parties' cosignatures.
	ForkCheckpoint Behavior = "fork-checkpoint"
	// WithholdCosignatures sends no peer a cosignature.
	WithholdCosignatures Behavior = "withhold-cosignatures"
	// WithholdEpochProofs answers no request on the epochs lane.
	WithholdEpochProofs Behavior = "withhold-epoch-proofs"
	// ForgeRecoveryData sends old recovery reports and altered blocks and envelopes.
	ForgeRecoveryData Behavior = "forge-recovery-data"
	// ForwardHeaders exempts the blocks from ForgeRecoveryData.
	ForwardHeaders Behavior = "forward-headers"
	// ObstructTransfers answers requests for blocks late, and floods the peers with requests of its own.
	ObstructTransfers Behavior = "obstruct-transfers"
	// OmitMatches tells a joiner that every request ID is unused, and InventMatches that each envelope has another one's entry.
	OmitMatches   Behavior = "omit-matches"
	InventMatches Behavior = "invent-matches"
	// Flood sends oversized, far-future and junk messages on every lane.
	Flood Behavior = "flood"
)
