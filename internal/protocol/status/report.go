// Package status defines the report that a replica serves at /status, and
// diagnoses whether the cluster can sign.
package status

import (
	"fmt"

	"github.com/purlane/custody/internal/protocol"
)

// Phase is what a replica's process is doing.
type Phase string

const (
	// PhaseRestoring is from a start or a snapshot until the store is complete and replayed.
	PhaseRestoring Phase = "restoring"
	// PhaseMember is the only phase in which a replica takes part in consensus.
	PhaseMember Phase = "member"
	// PhaseStandby is that of a replica whose key no epoch lists yet.
	PhaseStandby Phase = "standby"
	// PhaseRetired is that of a replica whose key only earlier epochs list.
	PhaseRetired Phase = "retired"
)

// RecoveryRejoined is the last value of Report.Recovery.
const RecoveryRejoined = "rejoined"

// Report is one replica's unsigned description of itself and its peers. It is
// for operators: nothing may depend on its truth.
type Report struct {
	// Epoch is the membership epoch.
	Epoch   uint32           `json:"epoch"`
	Party   protocol.PartyID `json:"party"`
	Version string           `json:"version"`
	// RulesVersion is the block version whose rules the replica, or three parties that it
	// reaches, have started. SupportedRulesVersion is the highest that it and its connected
	// signers all know. A program that omits them has protocol.BlockVersion4.
	RulesVersion          uint8 `json:"rules_version"`
	SupportedRulesVersion uint8 `json:"supported_rules_version"`
	Phase                 Phase `json:"phase"`
	// IndexingOldUUIDs is true until the replica has the index that the rules of version 6 need.
	IndexingOldUUIDs bool `json:"indexing_old_uuids,omitempty"`
	// PendingEpoch is that of an approved membership which the replica has not entered yet, or 0.
	PendingEpoch uint32 `json:"pending_epoch,omitempty"`
	// CanSign is true if, as far as the replica knows, five parties contribute to
	// signatures. Problems names the others, and Summary is its text.
	CanSign  bool      `json:"can_sign"`
	Problems Diagnosis `json:"problems"`
	Summary  string    `json:"summary"`
	// CutOff is true if the replica sees no quorum, but the parties that it does not reach
	// may complete one. CanSign is then false, and says nothing about them.
	CutOff bool `json:"cut_off"`
	// Contributing is true if this party can add its shares to a signature.
	Contributing bool `json:"contributing"`
	// Ready is true if the replica has caught up and serves requests.
	Ready bool `json:"ready"`
	// Voting is true if the replica has caught up and recovery allows its votes.
	Voting bool `json:"voting"`
	// Complete is true if the replica is ready, has rejoined, and holds every old message
	// that is not archived. Planned work waits until all parties are complete.
	Complete bool `json:"complete"`
	// Recovery is the consensus recovery phase.
	Recovery string `json:"recovery"`
	// Stale is true from detecting an old or empty disk until rejoining.
	Stale            bool   `json:"stale"`
	View             uint64 `json:"view"`
	Height           uint64 `json:"height"`
	BlockTimestampMS uint64 `json:"block_timestamp_ms"`
	TreeSize         uint64 `json:"tree_size"`
	KeyCount         int    `json:"key_count"`
	SignerCount      int    `json:"signer_count"`
	// Leader proposes the blocks of Term, and Successor would replace it.
	Term      uint64           `json:"term"`
	Leader    protocol.PartyID `json:"leader"`
	Successor protocol.PartyID `json:"successor"`
	// Latency is nil if no envelope arrived in the last minute.
	Latency *Latency `json:"latency,omitempty"`
	// LogKey is the log's public key; it is empty until the genesis ceremony ends.
	LogKey     []byte     `json:"log_key,omitempty"`
	Peers      []Peer     `json:"peers"`
	Ceremonies []Ceremony `json:"ceremonies,omitempty"`
	Storage    Storage    `json:"storage"`
}

// DescribePhase returns a sentence, with the progress of the store while that is incomplete.
// It contains no text from the report.
func (r *Report) DescribePhase() string {
	var description string
	switch r.Phase {
	case PhaseRestoring:
		description = "is restoring its store"
	case PhaseStandby:
		description = "stands by for an epoch that lists its key"
	case PhaseRetired:
		description = "has a retired key here"
	default:
		description = "is a member"
	}
	if indexedCount := r.Storage.IndexedEntryCount; indexedCount < r.TreeSize {
		description += fmt.Sprintf("; it has verified %d of %d entries", indexedCount, r.TreeSize)
	}
	return r.Party.String() + " " + description
}

// Peer is a replica's opinion of one party.
type Peer struct {
	Party     protocol.PartyID `json:"party"`
	PublicURL string           `json:"public_url"`
	Connected bool             `json:"connected"`
	// Ready, SignerCount and ClockOffsetMS are from the party's heartbeat, or zero
	// if it is unreachable. The offset is its clock minus this replica's.
	Ready         bool  `json:"ready"`
	SignerCount   int   `json:"signer_count"`
	ClockOffsetMS int64 `json:"clock_offset_ms"`
	// Version and SupportedRulesVersion are from that heartbeat too, and mean the same as in a
	// Report. A program that knows only protocol.BlockVersion4 sends no Version.
	Version               string `json:"version,omitempty"`
	SupportedRulesVersion uint8  `json:"supported_rules_version,omitempty"`
	// SkippedLeader is true while a change of leader would pass over the party.
	SkippedLeader bool `json:"skipped_leader"`
	// SlowSigner is true while the party is last among signing candidates.
	SlowSigner bool `json:"slow_signer"`
	// InvalidShares counts the party's signature shares that failed verification.
	InvalidShares uint64 `json:"invalid_shares"`
}

// Ceremony is a key generation ceremony that has not activated its keys.
type Ceremony struct {
	ID         uint64   `json:"id"`
	KeyCount   int      `json:"key_count"`
	Phase      string   `json:"phase"`
	WaitingFor []string `json:"waiting_for"` // party names
	// Epoch is that of the recipients of a refresh, and Excluded names the dealers that are left out.
	Epoch    uint32   `json:"epoch,omitempty"`
	Excluded []string `json:"excluded,omitempty"`
}
