package epoch

import (
	"cmp"
	"time"

	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/heartbeat"
)

// IsCaughtUp reports whether the replica may cosign and coordinate.
func (e *Epoch) IsCaughtUp() bool { return e.ordering.GetStatus().CaughtUp }

// GetMinPeerCount returns the number of other parties that the replica needed to vote when the epoch began.
func (e *Epoch) GetMinPeerCount() int { return e.ordering.GetMinPeerCount() }

// GetAppliedHeight returns the height of the last block that the machine has applied.
func (e *Epoch) GetAppliedHeight() uint64 { return e.chain.GetLastBlock().Height }

// GetLocalState returns the health that the heartbeats announce.
func (e *Epoch) GetLocalState() heartbeat.LocalState {
	ordered := e.ordering.GetStatus()
	unindexedSize, _ := e.config.Store.GetUnindexedPrefix()
	return heartbeat.LocalState{
		UnindexedSize: unindexedSize,
		IsReady:       ordered.Voting && !ordered.Stale, SignerCount: e.relay.CountSigners(),
		BlockTimestampMS: int64(e.chain.GetLastBlock().TimestampMS),
		RulesVersion:     e.config.Machine.GetRulesVersion(), PartyRulesVersion: e.relay.GetSupportedRulesVersion(),
		IsIndexingOldUUIDs: e.config.Store.IsIndexingOldUUIDs(),
	}
}

// AddStatus sets the fields of report, and of its peers, that come from the epoch's components.
func (e *Epoch) AddStatus(report *status.Report) {
	ordered, lastBlock := e.ordering.GetStatus(), e.chain.GetLastBlock()
	report.Recovery, report.Stale, report.Voting = ordered.Phase, ordered.Stale, ordered.Voting
	report.View, report.Term = ordered.View, ordered.Term
	report.Leader, report.Successor = ordered.Leader, ordered.Successor
	report.Height, report.BlockTimestampMS = lastBlock.Height, lastBlock.TimestampMS
	report.KeyCount, report.SignerCount = e.config.Machine.CountKeys(), e.relay.CountSigners()
	report.LogKey, report.Ceremonies = e.getLogPublicKey(), e.config.Machine.ListCeremonies()
	report.RulesVersion = max(report.RulesVersion, e.config.Machine.GetRulesVersion())
	report.SupportedRulesVersion = e.relay.GetSupportedRulesVersion()
	// The machine applies the last block of an epoch before the replica enters the next.
	current, pending := e.config.Machine.GetMemberships()
	if latest := cmp.Or(pending, current); latest.Epoch > report.Epoch {
		report.PendingEpoch = latest.Epoch
	}
	report.Latency = e.config.Stages.recentLatency.ComputeLatency(time.Now())
	connected := e.consensusMesh.GetConnected().With(e.self)
	for i := range report.Peers {
		peer := &report.Peers[i]
		peer.Connected, peer.SkippedLeader = connected.Contains(peer.Party), ordered.SkippedLeaders.Contains(peer.Party)
		peer.SlowSigner, peer.InvalidShares = e.coordinator.GetPartyStatus(peer.Party)
	}
}
