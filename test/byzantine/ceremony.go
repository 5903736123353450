package byzantine

import (
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// signerLink misbehaves between the party's replica and its own signer.
type signerLink struct {
	*Proxy
	*link
	cheater dkgtest.Cheater
	// purpose is that of the signer's hello, or 0 before it.
	purpose atomic.Int32
	// forgedJob is the one forged job that awaits its result, or nil.
	forgedJob atomic.Pointer[forgedJob]

	ceremonyMutex sync.Mutex
	ceremonies    map[uint64]*dkg.Ceremony
}

func newSignerLink(p *Proxy, l *link) *signerLink {
	return &signerLink{
		Proxy: p, link: l, ceremonies: make(map[uint64]*dkg.Ceremony),
		cheater: dkgtest.Cheater{Genesis: p.replica.Membership, Party: p.replica.Party, SignerKey: p.signerKey},
	}
}

func (s *signerLink) isCeremony() bool {
	return s.purpose.Load() == int32(wire.SignerHello_PURPOSE_CEREMONY)
}

func (s *signerLink) rewriteInbound(frame []byte) []byte {
	if hello := new(wire.SignerHello); s.purpose.Load() == 0 && proto.Unmarshal(frame, hello) == nil {
		s.purpose.Store(int32(hello.Purpose))
	} else if s.isCeremony() {
		return rewriteMessage(s.rewriteUpdate)(frame)
	} else if s.forgedJob.Load() != nil {
		return rewriteMessage(s.observeResult)(frame)
	}
	return frame
}

func (s *signerLink) rewriteOutbound(frame []byte) []byte {
	if s.isCeremony() {
		return rewriteMessage(s.observeFeed)(frame)
	}
	if !s.isEnabled(RequestUnlogged) && s.forgedJob.Load() == nil {
		return frame
	}
	return rewriteMessage(s.forgeCommand)(frame)
}

func (s *signerLink) observeFeed(feed *wire.CeremonyFeed) bool {
	if shortest := s.shortestFeed.Load(); len(feed.Indexes) > 0 && (shortest == nil || len(feed.Indexes) < len(shortest.Indexes)) {
		s.shortestFeed.Store(feed)
	}
	for _, data := range feed.GetEntries().GetEntries() {
		entry, err := dkg.ParseEntry(s.replica.Membership, data)
		switch {
		case err != nil:
		case entry.Type == dkg.TypeStart:
			s.ceremonyMutex.Lock()
			s.ceremonies[entry.CeremonyID] = entry.Ceremony
			s.ceremonyMutex.Unlock()
		case entry.Type == dkg.TypeDealing && entry.Message.Sender != s.replica.Party && s.recordAction(AccuseFalsely):
			s.inner.Send(&wire.CeremonyUpdate{Body: &wire.CeremonyUpdate_Message{Message: s.cheater.AccuseDealer(entry.Message.Header)}})
		}
	}
	return true
}

func (s *signerLink) rewriteUpdate(update *wire.CeremonyUpdate) bool {
	message, err := dkg.ParseMessage(s.replica.Membership, update.GetMessage())
	if err != nil || message.Type != dkg.TypeDealing || !s.recordAction(CheatAsDealer) {
		return true
	}
	s.ceremonyMutex.Lock()
	ceremony := s.ceremonies[message.CeremonyID]
	s.ceremonyMutex.Unlock()
	victims := protocol.NewPartySet((protocol.AllParties &^ s.config.FaultyParties).ListMembers()[:2]...)
	defect := dkgtest.Defect((message.CeremonyID + uint64(s.replica.Party)) % dkgtest.DefectCount)
	body, err := s.cheater.CorruptDealing(ceremony, message, defect, victims)
	update.Body = &wire.CeremonyUpdate_Message{Message: body}
	return err == nil
}
