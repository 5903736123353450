package ordering

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/replica/transfer"
	"github.com/purlane/custody/test/assert"
)

var (
	identities   = protocoltest.NewCluster("example.com/ordering")
	submitterKey = protocoltest.DeriveKey("backend")
)

// cluster runs hosts on real stores, joined by channels.
type cluster struct {
	t       testing.TB
	parties [protocol.PartyCount + 1]party
	// observer, unless nil, sees what the parties release.
	observer         *outputObserver
	supportsNewRules atomic.Bool
	// linkDelay is the time.Duration that each frame takes.
	linkDelay atomic.Int64
}

type party struct {
	directory string
	host      atomic.Pointer[Host]
	inbox     chan func(*Host)
	stop      func()
}

// memoryMesh implements Mesh for one sender and lane.
type memoryMesh struct {
	cluster *cluster
	sender  protocol.PartyID
	lane    transport.Lane
	deliver func(receiver *Host, frame []byte) error
}

func (m memoryMesh) Send(peers protocol.PartySet, frame []byte) {
	for _, peer := range peers.ListMembers() {
		m.SendWait(peer, frame)
	}
}

func (m memoryMesh) SendWait(peer protocol.PartyID, frame []byte) bool {
	m.cluster.observer.observeFrame(m.sender, m.lane, frame)
	dueAt := time.Now().Add(time.Duration(m.cluster.linkDelay.Load()))
	deliver := func(receiver *Host) {
		time.Sleep(time.Until(dueAt))
		m.cluster.checkNoError(m.deliver(receiver, frame))
	}
	select {
	case m.cluster.parties[peer].inbox <- deliver:
		return true
	default:
		return false
	}
}

func (c *cluster) checkNoError(err error) {
	c.t.Helper()
	if err != nil && !errors.Is(err, durabletest.ErrPowerLost) {
		c.t.Error(err)
	}
}

// startCluster runs parties 1 to 5, so that each is needed, and adds the submitter "backend".
func startCluster(t testing.TB) *cluster { return startObservedCluster(t, nil) }

// startObservedCluster runs the parties on the disks of observer, unless that is nil.
func startObservedCluster(t testing.TB, observer *outputObserver) *cluster {
	c := &cluster{t: t, observer: observer}
	for id := protocol.PartyID(1); id <= protocol.Quorum; id++ {
		c.parties[id].directory, c.parties[id].inbox = t.TempDir(), make(chan func(*Host), 1<<14)
		if observer != nil {
			c.parties[id].directory = observer.disks[id].Directory
		}
		log, _, err := OpenVoteLog(c.parties[id].directory, slog.New(slog.DiscardHandler))
		c.checkNoError(errors.Join(err, log.Append(consensus.CreateFirstStartRecord(identities.Genesis, id)), log.Sync(), log.Close()))
	}
	c.startParties()
	envelope := wrapProposal(governance.AddSubmitter("backend", protocoltest.GetPublicKey(submitterKey)))
	c.checkNoError(c.parties[3].host.Load().Submit(envelope))
	c.waitUntilApplied(envelope)
	return c
}

func wrapProposal(operation governance.Operation) *protocol.Envelope {
	proposal := assert.RequireValue(governance.NewProposal(identities.Genesis, time.Now().Add(time.Hour), operation))
	var approvals []governance.Approval
	for _, id := range protocol.AllParties.ListMembers() {
		approvals = append(approvals, proposal.Approve(id, identities.Secrets(id).OperatorKey))
	}
	return assert.RequireValue(protocol.ParseEnvelope(protocol.WrapBody(protocol.KindGovernance, getNotAfter(), governance.MarshalBody(proposal, approvals))))
}

func getNotAfter() time.Time { return time.Now().Add(protocol.DefaultEnvelopeLifetime) }

func (c *cluster) startParties() {
	for id := protocol.PartyID(1); id <= protocol.Quorum; id++ {
		host := c.startParty(id)
		for _, peer := range host.listPeers() {
			(ConsensusHandler{host}).HandleConnection(peer, peer <= protocol.Quorum)
			if peer <= protocol.Quorum {
				host.SetLaneConnected(peer, true)
				EnvelopeHandler{host}.HandleConnection(peer, true)
			}
		}
	}
}

func (c *cluster) startParty(id protocol.PartyID) *Host {
	p, logger, discard := &c.parties[id], slog.New(slog.DiscardHandler), prometheus.ObserverFunc(func(float64) {})
	store := assert.RequireValue(storage.Open(filepath.Join(p.directory, "store"), logger, nil))
	machine, last, err := chain.RestoreMachine(identities.Genesis, store, func(chain.AppliedBlock) {})
	c.checkNoError(err)
	var host *Host
	blocks := chain.New(chain.Config{
		Store: store, Machine: machine, Membership: identities.Genesis, ApplySeconds: discard, SyncSeconds: discard,
		Cosign:    func(size uint64) { c.observer.observeCosignature(id, store, size) },
		OnApplied: func(chain.AppliedBlock) { host.MarkApplied() }, OnDurable: func(block *protocol.Block) { host.MarkDurable(block) },
	}, last.Block)
	files := NewFiles(p.directory, logger)
	host = assert.RequireValue(New(Config{
		Replica: &config.Replica{Membership: identities.Genesis, Party: id, ReplicaKey: identities.Secrets(id).ReplicaKey, DataDirectory: p.directory},
		Store:   store, Machine: machine, Files: files, Transfer: transfer.New(logger, nil), Logger: logger,
		Chain:         c.observer.wrapChain(blocks, id, last.Block.Height),
		IsQuorumAhead: func() bool { return false }, GetJoiners: func() protocol.PartySet { return 0 },
		CheckRulesSupport: func(uint8) error {
			if !c.supportsNewRules.Load() {
				return errors.New("too few replicas know the rules")
			}
			return nil
		},
		Consensus: memoryMesh{c, id, transport.LaneConsensus, func(receiver *Host, frame []byte) error { return ConsensusHandler{receiver}.HandleFrame(id, frame) }},
		Envelopes: memoryMesh{c, id, transport.LaneEnvelopes, func(receiver *Host, frame []byte) error { return EnvelopeHandler{receiver}.HandleFrame(id, frame) }},
		Control: memoryMesh{c, id, transport.LaneControl, func(receiver *Host, frame []byte) error {
			var control wire.Control
			return errors.Join(transport.Unmarshal(frame, &control), receiver.HandleControl(id, &control))
		}},
	}, last))
	p.host.Store(host)
	ctx, cancel := context.WithCancel(c.t.Context())
	var group errgroup.Group
	group.Go(func() error { return host.Run(ctx) })
	group.Go(func() error { return blocks.Run(ctx) })
	group.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case deliver := <-p.inbox:
				deliver(host)
			}
		}
	})
	p.stop = sync.OnceFunc(func() { cancel(); c.checkNoError(errors.Join(group.Wait(), files.Close(), store.Close())) })
	c.t.Cleanup(p.stop)
	return host
}

func (c *cluster) waitUntilApplied(envelope *protocol.Envelope) {
	for id := protocol.PartyID(1); id <= protocol.Quorum; id++ {
		for !c.parties[id].host.Load().config.Machine.WasApplied(envelope.Digest) {
			time.Sleep(5 * time.Millisecond)
			if uint64(time.Now().UnixMilli()) > envelope.NotAfterMS {
				c.t.Fatalf("envelope expired before %s applied it", id)
			}
		}
	}
}

func signRequests(key []byte, requestCount int, message string) []byte {
	builder := protocol.NewEnvelopeBuilder("backend")
	for i := range requestCount {
		builder.AddRequest(fmt.Sprint(i), "k", []byte(message))
	}
	return builder.Sign(identities.Genesis.ClusterID(), getNotAfter(), key)
}

func TestSubmitAuthenticatesAndIsIdempotent(t *testing.T) {
	c := startCluster(t)
	host := c.parties[5].host.Load()
	forged := assert.RequireValue(protocol.ParseEnvelope(signRequests(protocoltest.DeriveKey("other"), 1, "m")))
	if err := host.Submit(forged); !errors.Is(err, mempool.ErrNotAdmitted) {
		t.Fatalf("Submit of a forged envelope returned %v", err)
	}
	envelope := assert.RequireValue(protocol.ParseEnvelope(signRequests(submitterKey, 1, "m")))
	c.checkNoError(errors.Join(host.Submit(envelope), host.Submit(envelope)))
	c.waitUntilApplied(envelope)
	c.checkNoError(host.Submit(envelope))
	if data, _ := host.findEnvelope(mempool.Query{Digest: envelope.Digest}); string(data) != string(envelope.Frame) {
		t.Fatal("a query without a height did not find the applied envelope")
	}
}

func TestQuotaCoversTheMemoryOfAPreparedEnvelope(t *testing.T) {
	c := startCluster(t)
	for id := 2; id <= protocol.Quorum; id++ {
		c.parties[id].stop()
	}
	readHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	for requestCount, envelopeCount := range map[int]int{1: 2000, protocol.MaxEnvelopeRequests: 20} {
		heapBytes, chargedBytes := -readHeap(), 0
		for i := range envelopeCount {
			// The message is refused as a payout, so each request also keeps an error.
			data := signRequests(submitterKey, requestCount, fmt.Sprintf(`{"type":"payout","request_id":"%d"}`, i))
			c.checkNoError(c.parties[1].host.Load().Submit(assert.RequireValue(protocol.ParseEnvelope([]byte(string(data))))))
			chargedBytes += len(data) + mempool.EnvelopeOverhead + requestCount*mempool.RequestOverhead
		}
		heapBytes += readHeap()
		if heapBytes > chargedBytes {
			t.Errorf("envelopes of %d requests use %d bytes and are charged %d", requestCount, heapBytes, chargedBytes)
		}
	}

	keyIDs := make([]string, governance.MaxOperationKeys)
	for i := range keyIDs {
		keyIDs[i] = fmt.Sprint("key-", i)
	}
	proposal := wrapProposal(governance.GrantKeys("backend", keyIDs))
	heapBytes := -readHeap()
	c.checkNoError(c.parties[1].host.Load().Submit(proposal))
	heapBytes += readHeap()
	if heapBytes > 8*governance.MaxOperationKeys {
		t.Errorf("a proposal of %d bytes uses %d", len(proposal.Bytes), heapBytes)
	}
}
