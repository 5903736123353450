package transfer

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

var (
	discardLogger = slog.New(slog.DiscardHandler)
	identities    = protocoltest.NewCluster("example.com/transfer")
)

// startClient returns the connected service of party 7, whose peers serve each connection with handle.
func startClient(t *testing.T, membership *protocol.Membership, handle func(protocol.PartyID, *transport.Conn)) *Service {
	key := identities.Secrets(7).ReplicaKey
	peers := Peers{Self: 7, Identity: assert.RequireValue(transport.NewIdentity(key)), Membership: membership}
	for _, party := range protocol.AllParties.ListMembers() {
		listener := assert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
		peers.Endpoints[party-1] = transport.Endpoint{Address: listener.Addr().String(), Key: protocoltest.GetPublicKey(key)}
		acceptAll := func(transport.Lane, ed25519.PublicKey) bool { return true }
		go peers.Identity.Serve(t.Context(), listener, discardLogger, acceptAll, func(conn *transport.Conn) { handle(party, conn) })
	}
	client := New(discardLogger, nil)
	go client.Connect(t.Context(), peers)
	for party := protocol.PartyID(1); party < 7; time.Sleep(time.Millisecond) {
		client.mutex.Lock()
		if client.peers[party].conn != nil {
			party++
		}
		client.mutex.Unlock()
	}
	return client
}

func serveStore(conn *transport.Conn, store Store) { New(discardLogger, nil).Serve(conn, 7, store) }

// serveAltered answers from store, and lets alter change each response. It sends none if alter returns false.
func serveAltered(conn *transport.Conn, store Store, alter func(*wire.StoreResponse) bool) {
	for request := new(wire.StoreRequest); conn.Receive(request) == nil; {
		response := (&session{store: store}).buildResponse(request, minResponseBytes)
		// The copy keeps alter from changing the store.
		altered := new(wire.StoreResponse)
		if transport.Unmarshal(transport.Marshal(response), altered) == nil && alter(altered) {
			conn.Send(altered)
		}
	}
}

// testChain is a Store that has only blocks.
type testChain struct {
	Store
	blocks []protocol.FinalizedBlock
	frames [][][]byte
}

// appendBlocks adds count blocks of envelopeCount envelopes, whose content depends on label.
// The keys of membership certify the last block and every interval-th.
func (c *testChain) appendBlocks(membership *protocol.Membership, label string, count, envelopeCount, interval int) *testChain {
	for i := 1; i <= count; i++ {
		height := uint64(len(c.blocks) + 1)
		block := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: height, View: consensus.MakeView(1, height)}
		if height > 1 {
			block.Parent = c.blocks[height-2].Block.ComputeDigest()
		}
		var frames [][]byte
		for position := range envelopeCount {
			envelope := assert.RequireValue(protocol.ParseFrame(protocol.WrapBody(protocol.KindCeremony, time.UnixMilli(0), fmt.Append(nil, label, height, position))))
			block.Envelopes = append(block.Envelopes, protocol.EnvelopeRef{Digest: envelope.Digest, Origin: 1, Size: uint32(len(envelope.Bytes))})
			frames = append(frames, envelope.Frame)
		}
		finalized := protocol.FinalizedBlock{Block: block}
		if i%interval == 0 || i == count {
			finalized.Certificate = certifyBlock(membership, block)
		}
		c.blocks, c.frames = append(c.blocks, finalized), append(c.frames, frames)
	}
	return c
}

func certifyBlock(membership *protocol.Membership, block *protocol.Block) []byte {
	certificate := consensus.Certificate{Subject: consensus.Subject{Kind: consensus.Finalize, View: block.View, Digest: block.ComputeDigest()}, Signers: protocol.AllParties >> 2}
	for i, signer := range certificate.Signers.ListMembers() {
		certificate.Signatures[i] = consensus.SignVote(membership.ComputeEpochID(), signer, identities.Secrets(signer).ReplicaKey, certificate.Subject).Signature
	}
	return certificate.Marshal()
}

func (c *testChain) ReadHeader(height uint64) (protocol.FinalizedBlock, error) {
	header, _, err := c.ReadFrames(height)
	return header, err
}

func (c *testChain) ReadFrames(height uint64) (protocol.FinalizedBlock, [][]byte, error) {
	if height == 0 || height > uint64(len(c.blocks)) {
		return protocol.FinalizedBlock{}, nil, storage.ErrOutOfRange
	}
	return c.blocks[height-1], c.frames[height-1], nil
}
