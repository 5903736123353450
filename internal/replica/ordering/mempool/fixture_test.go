package mempool

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/state"
)

// fakeMachine admits every envelope whose body does not start with '!'. The
// bodies that start with '=' are copies of one message.
type fakeMachine struct{}

func (fakeMachine) Prepare(envelope *protocol.Envelope) *state.Prepared {
	if envelope.Body[0] == '=' {
		return &state.Prepared{Envelope: envelope, EffectKey: "="}
	}
	return &state.Prepared{Envelope: envelope}
}

func (fakeMachine) Admit(prepared *state.Prepared) error {
	if prepared.Envelope.Body[0] == '!' {
		return errors.New("not authenticated")
	}
	return nil
}

func (fakeMachine) WasApplied(protocol.Digest) bool { return false }

// fakeBlocks is a block store in memory that all parties share.
type fakeBlocks struct {
	blocks    []*protocol.Block
	envelopes [][]*protocol.Envelope
}

func (b *fakeBlocks) GetHeight() uint64 { return uint64(len(b.blocks)) }

func (b *fakeBlocks) ReadHeader(height uint64) (protocol.FinalizedBlock, error) {
	return protocol.FinalizedBlock{Block: b.blocks[height-1]}, nil
}

func (b *fakeBlocks) ReadEnvelope(height uint64, position int) ([]byte, error) {
	return b.envelopes[height-1][position].Bytes, nil
}

// testNetwork runs pools in a synctest bubble. A party without a pool is
// connected but silent, and the test speaks for it.
type testNetwork struct {
	t      *testing.T
	blocks fakeBlocks

	mutex sync.Mutex
	pools [protocol.PartyCount + 1]*Pool
}

type testSender struct {
	network *testNetwork
	self    protocol.PartyID
	deliver func(receiver *Pool, frame []byte) error
}

func (s testSender) Send(peers protocol.PartySet, frame []byte) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for _, peer := range peers.Without(s.self).Members() {
		if receiver := s.network.pools[peer]; receiver != nil {
			go func() {
				if err := s.deliver(receiver, frame); err != nil {
					s.network.t.Error(err)
				}
			}()
		}
	}
}

func (s testSender) SendWait(peer protocol.PartyID, frame []byte) bool {
	s.Send(protocol.NewPartySet(peer), frame)
	return true
}

func (s testSender) GetConnected() protocol.PartySet { return protocol.AllParties.Without(s.self) }

func runNetworkTest(t *testing.T, parties []protocol.PartyID, test func(t *testing.T, network *testNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		network := &testNetwork{t: t}
		for _, party := range parties {
			network.startPool(party, t.TempDir())
		}
		test(t, network)
	})
}

// startPool returns a function that stops the pool.
func (n *testNetwork) startPool(self protocol.PartyID, spoolDirectory string) (stop func()) {
	pool, err := Open(Config{
		Self: self, SpoolDirectory: spoolDirectory, Machine: fakeMachine{}, Blocks: &n.blocks,
		Control: testSender{n, self, func(receiver *Pool, frame []byte) error {
			var message wire.Control
			return errors.Join(proto.Unmarshal(frame, &message), receiver.HandleControl(self, &message))
		}},
		Envelopes: testSender{n, self, func(receiver *Pool, frame []byte) error { return receiver.HandleFrame(self, frame) }},
		Wake:      func() {}, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}, &protocol.Block{TimestampMS: getNowMS()})
	if err != nil {
		n.t.Fatal(err)
	}
	n.mutex.Lock()
	n.pools[self] = pool
	n.mutex.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- pool.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			n.t.Error(err)
		}
	})
	n.t.Cleanup(stop)
	return stop
}

// deliverEnvelope gives each receiver the envelope as if sender had sent it.
func (n *testNetwork) deliverEnvelope(sender protocol.PartyID, envelope *protocol.Envelope, receivers ...protocol.PartyID) {
	for _, receiver := range receivers {
		if err := n.pools[receiver].HandleFrame(sender, envelope.Bytes); err != nil {
			n.t.Fatal(err)
		}
	}
	synctest.Wait()
}

// listReady returns the parties that would propose an envelope now.
func (n *testNetwork) listReady() []protocol.PartyID {
	synctest.Wait()
	return slices.DeleteFunc(protocol.AllParties.Members(), func(party protocol.PartyID) bool {
		return n.pools[party] == nil || !n.pools[party].HasWork(nil)
	})
}

func getNowMS() uint64 { return uint64(time.Now().UnixMilli()) }

func newEnvelope(t *testing.T, body string, size int) *protocol.Envelope {
	padded := append([]byte(body), make([]byte, size)...)
	envelope, err := protocol.ParseEnvelope(protocol.WrapBody(protocol.KindCeremony, time.Now().Add(protocol.DefaultEnvelopeLifetime), padded))
	if err != nil {
		t.Fatal(err)
	}
	return envelope
}

func newBlock(height uint64, envelopes ...*protocol.Envelope) *protocol.Block {
	block := &protocol.Block{Version: protocol.BlockVersion2, Height: height, TimestampMS: getNowMS()}
	for _, envelope := range envelopes {
		block.Envelopes = append(block.Envelopes, protocol.EnvelopeRef{Digest: envelope.Digest, Origin: 1, Size: uint32(len(envelope.Bytes))})
	}
	return block
}

// applyBlock finalizes and applies block; each outcome has the block's height as its index.
func applyBlock(t *testing.T, pool *Pool, block *protocol.Block) {
	pool.ReleaseFinalized(pool.AddFinalized([]protocol.FinalizedBlock{{Block: block}}))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, envelopes, ok := pool.NextFinalized(ctx)
	if !ok {
		t.Fatalf("the envelopes of block %d did not arrive", block.Height)
	}
	pool.MarkApplied(block, slices.Repeat([]*state.Outcome{{Applied: true, Indexes: []uint64{block.Height}}}, len(envelopes)))
	pool.MarkDurable(block.Height)
}
