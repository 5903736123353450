package transfer

import (
	"context"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
)

// MatchSource answers a joiner's search for an envelope that it replays. readBytes is charged to the joiner.
type MatchSource func(ctx context.Context, search matches.Search) (answer matches.Answer, readBytes int)

func (s *session) answerMatchSearch(encoded *wire.MatchSearch) *wire.MatchAnswer {
	search, err := matches.DecodeSearch(encoded)
	if err != nil || s.matchSource == nil {
		return nil
	}
	answer, readBytes := s.matchSource(s.ctx, search)
	s.readBytes += readBytes
	return answer.Encode()
}

// FetchAnswer returns the answer to search that three peers give, or the error of ctx, which must end with
// the epoch. As for a snapshot, it first waits for four peers that have shown no later epoch.
func (s *Service) FetchAnswer(ctx context.Context, search matches.Search) (matches.Answer, error) {
	if !s.WaitForPeers(ctx, protocol.Quorum-1) {
		return matches.Answer{}, ctx.Err()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type peerAnswer struct {
		peer   protocol.PartyID
		answer matches.Answer
	}
	received := make(chan peerAnswer, protocol.PartyCount)
	s.pollEachPeer(ctx, func(peer protocol.PartyID) (isDone bool) {
		response, _ := s.fetchFromPeer(ctx, peer, &wire.StoreRequest{Body: &wire.StoreRequest_MatchSearch{MatchSearch: search.Encode()}})
		answer, err := matches.DecodeAnswer(response.GetMatchAnswer())
		if err == nil && answer.IsKnown {
			received <- peerAnswer{peer, answer}
		}
		return err == nil && answer.IsKnown
	})
	for tally := matches.NewTally(search.Question); ; {
		select {
		case <-ctx.Done():
			return matches.Answer{}, ctx.Err()
		case next := <-received:
			if tally.AddAnswer(next.peer, next.answer) {
				return next.answer, nil
			}
		}
	}
}

// ReportBlocked makes WaitForSnapshot take any later snapshot, until the caller calls withdraw. It is
// for a finalized envelope whose old entries no source supplies, which the snapshot would skip.
func (s *Service) ReportBlocked() (withdraw func()) {
	s.blockedCount.Add(1)
	return func() { s.blockedCount.Add(-1) }
}
