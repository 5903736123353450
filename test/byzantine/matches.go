package byzantine

import (
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
)

// forgeMatchAnswer returns the answer of both faulty parties to question, or nil if the proxy does not lie.
func (p *Proxy) forgeMatchAnswer(question *wire.MatchQuestion) *wire.MatchAnswer {
	switch {
	case p.recordAction(OmitMatches):
		return &wire.MatchAnswer{Question: question, IsKnown: true}
	case p.recordAction(InventMatches):
		return &wire.MatchAnswer{Question: question, IsKnown: true, Indexes: []uint64{question.GetTreeSize() / 2}}
	}
	return nil
}

// answerMatchQueries answers in place of the replica, and so before any honest party. It sends each answer three times.
func (p *Proxy) answerMatchQueries(l *link, message *wire.Control) {
	var forged wire.Control
	for _, query := range message.MatchQueries {
		if answer := p.forgeMatchAnswer(query.Question); answer != nil {
			forged.MatchAnswers = append(forged.MatchAnswers, answer)
		}
	}
	if len(forged.MatchAnswers) == 0 {
		return
	}
	message.MatchQueries = nil
	for range 3 {
		l.outer.SendFrame(transport.Marshal(&forged))
	}
}

func (p *Proxy) rewriteStoredMatches(response *wire.StoreResponse) {
	if response.MatchAnswer == nil {
		return
	}
	if answer := p.forgeMatchAnswer(response.MatchAnswer.Question); answer != nil {
		response.MatchAnswer = answer
		p.countEvent(SentFalseStoredMatches)
	}
}
