package byzantine

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	"os"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// floodInterval gives each peer about 5,000 messages and 12 MB a second.
const floodInterval = 20 * time.Millisecond

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func (p *Proxy) floodPeers(ctx context.Context) {
	ticker := time.NewTicker(floodInterval)
	defer ticker.Stop()
	for round := uint64(0); ; round++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if !p.isEnabled(Flood) {
			continue
		}
		for lane, frames := range p.buildFlood(round) {
			for _, l := range p.listPeerLinks(lane) {
				for _, frame := range frames {
					l.outer.SendFrame(frame)
				}
				p.countEvent(Event(Flood))
			}
		}
		if peer := protocol.PartyID(round%protocol.PartyCount + 1); peer != p.replica.Party {
			go p.sendOversizedFrame(ctx, peer)
		}
	}
}

func (p *Proxy) buildFlood(round uint64) map[transport.Lane][][]byte {
	frames := map[transport.Lane][][]byte{
		// An envelope under the party's own key is well-formed and never admitted.
		transport.LaneEnvelopes: {newRefusedEnvelope(p.replica.Membership, p.config.SubmitterID, p.replica.ReplicaKey, 8)},
		transport.LaneConsensus: {newRandomBytes(consensus.MaxMessageSize + 1)},
	}
	for i := range uint64(25) {
		// The distance runs from the next views to the far future.
		view := p.lastVote.Load().View + 1<<((round+i)%48)
		frames[transport.LaneConsensus] = append(frames[transport.LaneConsensus],
			p.signVote(consensus.Notarize, view, protocol.Digest(newRandomBytes(32))).Marshal(),
			(&consensus.Certificate{Subject: consensus.Subject{Kind: consensus.Finalize, View: view}, Signers: protocol.AllParties >> 2}).Marshal(),
			(&consensus.BackfillRequest{Digest: p.lastVote.Load().Digest}).Marshal())
		frames[transport.LaneControl] = append(frames[transport.LaneControl], transport.Marshal(&wire.Control{
			Acknowledgements: &wire.Acknowledgements{Digests: newRandomBytes(32 * 32), Sizes: make([]uint32, 32), Late: make([]bool, 32), NotAfterMs: make([]uint64, 32)},
			Queries:          &wire.EnvelopeQueries{Heights: []uint64{1 + round%64}, Digests: newRandomBytes(32)},
			Cosignatures:     []*wire.SizedCosignature{{Size: view << 8, Cosignature: p.cosignFalseRoot(view << 8)}},
		}))
	}
	return frames
}

// sendOversizedFrame announces a frame of 2 GiB, which the transport package
// would refuse to send, on a connection of its own.
func (p *Proxy) sendOversizedFrame(ctx context.Context, peer protocol.PartyID) {
	const chunkHeader, framePrefix = "\x00\x00\x00\x00\x7f\xff\xff\xff", "\x7f\xff\xff\x00"
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, p.replica.ReplicaKey.Public(), p.replica.ReplicaKey)
	if err != nil {
		panic(err)
	}
	dialer := tls.Dialer{Config: &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: p.replica.ReplicaKey}},
		NextProtos:         []string{string(transport.LaneStore)},
		InsecureSkipVerify: true,
	}}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if conn, err := dialer.DialContext(ctx, "tcp", p.config.PeerAddresses[peer-1]); err == nil {
		_, _ = conn.Write(append([]byte(chunkHeader+framePrefix), make([]byte, 64<<10)...))
		// A peer that waits for the rest of the frame runs into the deadline.
		_ = conn.SetReadDeadline(time.Now().Add(time.Second))
		if _, err := io.Copy(io.Discard, conn); !errors.Is(err, os.ErrDeadlineExceeded) {
			p.countEvent(ClosedOversized)
		}
		_ = conn.Close()
	}
}
