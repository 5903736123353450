package replica

import (
	"time"

	"github.com/purlane/custody/internal/platform/version"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/checkpoint"
	"github.com/purlane/custody/internal/replica/logserver"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/tlog/cosign"
)

// publicSource implements logserver.Source.
type publicSource struct {
	*checkpoint.Publisher
	replica *replica
}

func (s publicSource) IsReady() bool { return s.replica.isCaughtUp() }

func (s publicSource) FindKey(id string) (logserver.Key, bool) {
	key, found := s.replica.machine.FindKey([]byte(id))
	if !found {
		return logserver.Key{}, false
	}
	return describeKey(key), true
}

func (s publicSource) ListKeys(offset, limit int) []logserver.Key {
	var keys []logserver.Key
	for _, key := range s.replica.machine.ListKeys(offset, limit) {
		keys = append(keys, describeKey(key))
	}
	return keys
}

func (s publicSource) SignProposalList(size uint64) cosign.ProposalList {
	configuration := s.replica.configuration
	return cosign.SignProposalList(configuration.CosignerKey, configuration.Membership.Origin, size, s.replica.machine.ListProposalIndexes(size))
}

func describeKey(key state.Key) logserver.Key {
	return logserver.Key{ID: key.ID, PublicKey: key.GroupKey.PublicKey, ActivationIndex: key.ActivationIndex, HeadIndex: key.HeadIndex, Frozen: key.Frozen}
}

func (s publicSource) GetReport() status.Report {
	r := s.replica
	ordered, lastBlock := r.ordering.GetStatus(), r.chain.GetLastBlock()
	report := status.Report{
		Party: r.configuration.Party, Version: version.Get(), Epoch: r.configuration.Membership.Epoch, Ready: r.isServing(),
		Recovery: ordered.Phase, Stale: ordered.Stale, View: ordered.View,
		Term: ordered.Term, Leader: ordered.Leader, Successor: ordered.Successor,
		Height: lastBlock.Height, BlockTimestampMS: lastBlock.TimestampMS, TreeSize: r.store.GetSize(),
		KeyCount: r.machine.CountKeys(), SignerCount: r.relay.CountSigners(),
		LogKey: r.getLogPublicKey(), Ceremonies: r.machine.ListCeremonies(), Storage: r.store.GetStatus(),
		Latency: r.metrics.recentLatency.ComputeLatency(time.Now()),
	}
	connected := r.consensusMesh.GetConnected().With(r.configuration.Party)
	for _, party := range protocol.AllParties.ListMembers() {
		peer := status.Peer{Party: party, Connected: connected.Contains(party), SkippedLeader: ordered.SkippedLeaders.Contains(party)}
		peer.SlowSigner, peer.InvalidShares = r.coordinator.GetPartyStatus(party)
		report.Peers = append(report.Peers, peer)
	}
	r.heartbeats.AddDiagnosis(&report)
	return report
}
