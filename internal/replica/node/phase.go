package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/version"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/checkpoint"
	"github.com/purlane/custody/internal/replica/epoch"
	"github.com/purlane/custody/internal/replica/heartbeat"
	"github.com/purlane/custody/internal/replica/logserver"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/tlog/cosign"
)

// phase is what the node does at one time, and the parts that exist then. It is
// immutable once entered, and implements logserver.Source.
type phase struct {
	name          status.Phase
	configuration *config.Replica
	heartbeats    *heartbeat.Exchange
	// store and published are nil while the data directory is closed.
	store     *storage.Store
	published *checkpoint.Published
	// machine and epoch are set in status.PhaseMember.
	machine *state.Machine
	epoch   *epoch.Epoch
}

func (n *node) newPhase(name status.Phase) *phase {
	p := &phase{name: name, configuration: n.configuration, heartbeats: n.heartbeats}
	if n.data != nil {
		p.store, p.published, p.machine = n.data.store, &n.data.published, n.data.machine
	}
	return p
}

func (n *node) enterPhase(next *phase) {
	n.phase.Store(next)
	n.publicServer.SetSource(next.store, next, next.configuration.Membership)
}

// checkServing returns nil if the replica is caught up and has published a checkpoint.
func (p *phase) checkServing() error {
	note, _ := p.GetPublished()
	switch {
	case p.name != status.PhaseMember:
		return fmt.Errorf("the replica's phase is %s", p.name)
	case !p.IsReady():
		return errors.New("the replica has not caught up")
	case note == nil:
		return errors.New("the replica has published no checkpoint")
	}
	return nil
}

func (p *phase) getLocalState() heartbeat.LocalState {
	if p.epoch == nil {
		return heartbeat.LocalState{PartyRulesVersion: protocol.MaxBlockVersion, IsIndexingOldUUIDs: p.store != nil && p.store.IsIndexingOldUUIDs()}
	}
	return p.epoch.GetLocalState()
}

func (p *phase) IsReady() bool { return p.epoch != nil && p.epoch.IsCaughtUp() }

func (p *phase) GetPublished() (note []byte, size uint64) {
	if p.epoch == nil {
		return nil, 0
	}
	return p.published.GetNote()
}

func (p *phase) FindKey(id string) (logserver.Key, bool) {
	key, found := p.machine.FindKey([]byte(id))
	if !found {
		return logserver.Key{}, false
	}
	return describeKey(key), true
}

func (p *phase) ListKeys(prefix string, offset, limit int) (keys []logserver.Key) {
	var listed []state.Key
	if prefix == "" {
		listed = p.machine.ListKeys(offset, limit)
	} else {
		listed = p.machine.ListDerivedKeys(prefix, offset, limit)
	}
	for _, key := range listed {
		keys = append(keys, describeKey(key))
	}
	return keys
}

func (p *phase) FindNamespace(prefix string) (logserver.Namespace, bool) {
	for _, found := range p.machine.ListNamespaces() {
		if found.Prefix == prefix && found.Root != nil {
			return logserver.Namespace{RootIndex: found.RootIndex, KeyCount: found.KeyCount, MaxKeys: found.MaxKeys, Frozen: found.Frozen, Limits: found.Limits, Approvers: found.Approvers}, true
		}
	}
	return logserver.Namespace{}, false
}

func (p *phase) GetPermissions() governance.Permissions { return p.machine.GetPermissions() }

func (p *phase) IsProposalApplied(digest protocol.Digest) bool {
	return p.machine.IsProposalApplied(digest)
}

func (p *phase) SignState(size uint64, stateHash [sha256.Size]byte) []byte {
	return governance.SignState(p.configuration.CosignerKey, p.configuration.Membership.Origin, size, stateHash)
}

func (p *phase) DescribeKeyAccess(id string) governance.KeyAccess {
	return p.machine.DescribeKeyAccess(id)
}

func (p *phase) ListVoids() governance.Voids { return p.machine.ListVoids() }

func (p *phase) ListProposalIndexes(size uint64) []uint64 { return p.machine.ListProposalIndexes(size) }

func (p *phase) SignProposalList(size uint64) cosign.ProposalList {
	return cosign.SignProposalList(p.configuration.CosignerKey, p.configuration.Membership.Origin, size, p.machine.ListProposalIndexes(size))
}

func (p *phase) SignSummary(size uint64) governance.Summary {
	current, _ := p.machine.GetMemberships()
	summary := governance.Summary{Epoch: current.Epoch, RulesVersion: p.machine.GetRulesVersion(), Voids: p.machine.ListVoids()}
	return governance.SignSummary(p.configuration.CosignerKey, p.configuration.Membership.Origin, size, summary)
}

func (p *phase) SignAbsence(size uint64, requestID string) cosign.Absence {
	return cosign.SignAbsence(p.configuration.CosignerKey, p.configuration.Membership.Origin, size, requestID)
}

func (p *phase) SignSizeStatement(challenge cosign.Challenge) cosign.SizeStatement {
	membership := p.configuration.Membership
	return cosign.SignSizeStatement(p.configuration.CosignerKey, membership.Origin, challenge, p.store.GetSize(), membership.Epoch, time.Now().UnixMilli())
}

func describeKey(key state.Key) logserver.Key {
	return logserver.Key{ID: key.ID, PublicKey: key.GroupKey.PublicKey, ActivationIndex: key.ActivationIndex, HeadIndex: key.HeadIndex, Frozen: key.Frozen}
}

func (p *phase) GetReport() status.Report { return p.buildReport((*storage.Store).GetStatus) }

func (p *phase) CanSign() bool { return p.buildReport((*storage.Store).GetCounters).CanSign }

func (p *phase) buildReport(describeStore func(*storage.Store) status.Storage) status.Report {
	report := status.Report{
		Party: p.configuration.Party, Version: version.Get(), Epoch: p.configuration.Membership.Epoch,
		Phase: p.name, Ready: p.checkServing() == nil,
		RulesVersion: p.configuration.Membership.GetFirstRules(), SupportedRulesVersion: protocol.MaxBlockVersion,
	}
	for _, party := range protocol.AllParties.ListMembers() {
		report.Peers = append(report.Peers, status.Peer{Party: party})
	}
	if p.store != nil {
		report.Height, report.TreeSize, report.Storage = p.store.GetHeight(), p.store.GetSize(), describeStore(p.store)
		report.IndexingOldUUIDs = p.store.IsIndexingOldUUIDs()
	}
	if p.epoch != nil {
		p.epoch.AddStatus(&report)
	}
	report.Complete = report.Ready && report.Recovery == status.RecoveryRejoined && report.Storage.IsComplete
	p.heartbeats.AddDiagnosis(&report)
	if p.name != status.PhaseMember {
		report.Summary = report.DescribePhase()
	}
	return report
}
