package ordering

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/transfer"
)

const (
	// A peer may have maxQueuedMatchMessages messages of queries waiting, and maxQueuedSearches
	// queries that need a new search. It repeats those that are dropped.
	maxQueuedMatchMessages = 256
	maxQueuedSearches      = 256
	// The other answers to one peer take 1/answerTimeFactor of the time, and answerBurst more at once. They
	// do not use the transfer budget, which a joiner's backfill exhausts, because its votes wait for them.
	answerTimeFactor = 4
	answerBurst      = 400 * time.Millisecond
	// An answer counts as timePerAnswer and timePerIndex more, which bounds its bytes to about 1 MB/s.
	timePerAnswer = 25 * time.Microsecond
	timePerIndex  = time.Microsecond
	// A message of answers ends once it has maxIndexesPerMessage.
	maxIndexesPerMessage = 1024
)

// matchQueue holds the queries of one peer.
type matchQueue struct {
	messages chan []matches.Query
	searches chan matches.Query
	// waiting has each matches.Query in messages as a key.
	waiting *sync.Map
}

func newMatchQueue() matchQueue {
	return matchQueue{make(chan []matches.Query, maxQueuedMatchMessages), make(chan matches.Query, maxQueuedSearches), new(sync.Map)}
}

// addQueries omits the queries that are still waiting. A joiner repeats all its open queries after
// a timeout, and at a slow peer those repetitions would otherwise take the time of the first answers.
func (q matchQueue) addQueries(queries []matches.Query) {
	queries = slices.DeleteFunc(queries, func(query matches.Query) bool {
		_, isWaiting := q.waiting.LoadOrStore(query, nil)
		return isWaiting
	})
	if len(queries) == 0 {
		return
	}
	select {
	case q.messages <- queries:
	default:
		q.releaseQueries(queries)
	}
}

// releaseQueries is called for queries that have left messages, before they are answered.
func (q matchQueue) releaseQueries(queries []matches.Query) {
	for _, query := range queries {
		q.waiting.Delete(query)
	}
}

func decodeAll[Encoded, Decoded any](encoded []Encoded, decode func(Encoded) (Decoded, error)) (decoded []Decoded, err error) {
	if len(encoded) > matches.MaxPerMessage {
		return nil, fmt.Errorf("control message has %d match queries or answers, expected at most %d", len(encoded), matches.MaxPerMessage)
	}
	decoded = make([]Decoded, len(encoded))
	for i := range encoded {
		if decoded[i], err = decode(encoded[i]); err != nil {
			return nil, err
		}
	}
	return decoded, nil
}

func (h *Host) handleMatches(peer protocol.PartyID, control *wire.Control) error {
	queries, queryErr := decodeAll(control.GetMatchQueries(), matches.DecodeQuery)
	answers, answerErr := decodeAll(control.GetMatchAnswers(), matches.DecodeAnswer)
	if err := cmp.Or(queryErr, answerErr); err != nil {
		return err
	}
	h.matchQueues[peer].addQueries(queries)
	if len(answers) > 0 {
		h.postEvent(func(time.Time) {
			for _, answer := range answers {
				h.loop.pool.ReceiveMatchAnswer(peer, answer)
			}
		})
	}
	return nil
}

func (h *Host) sendMatchQueries(peers protocol.PartySet, queries []matches.Query) {
	for chunk := range slices.Chunk(queries, matches.MaxPerMessage) {
		control := new(wire.Control)
		for _, query := range chunk {
			control.MatchQueries = append(control.MatchQueries, query.Encode())
		}
		h.config.Control.Send(peers, transport.Marshal(control))
	}
}

func (h *Host) sendMatchAnswers(peer protocol.PartyID, answers []matches.Answer) {
	control, indexCount := new(wire.Control), 0
	for i, answer := range answers {
		control.MatchAnswers, indexCount = append(control.MatchAnswers, answer.Encode()), indexCount+len(answer.Indexes)
		if indexCount >= maxIndexesPerMessage || i == len(answers)-1 {
			h.config.Control.SendWait(peer, transport.Marshal(control))
			control, indexCount = new(wire.Control), 0
		}
	}
}

// answerMatchQueries answers peer from the mempool's probes and from resolution records.
// It leaves the other envelopes of stored blocks to searchForMatches.
func (h *Host) answerMatchQueries(ctx context.Context, peer protocol.PartyID) {
	queue, records := h.matchQueues[peer], h.resolver.NewRecordReader()
	var resumeAt time.Time
	for {
		var queries []matches.Query
		select {
		case <-ctx.Done():
			return
		case queries = <-queue.messages:
		}
		queue.releaseQueries(queries)
		var answers []matches.Answer
		for i, prepared := range h.locateEnvelopes(queries) {
			query, startedAt := queries[i], time.Now()
			answer := matches.Answer{Question: query.Question}
			isStored := prepared == nil && query.Height != 0 && query.Height <= h.config.Store.GetHeight()
			if prepared != nil {
				answer = h.resolver.AnswerHeld(ctx, prepared, query.Question)
			} else if isStored {
				answer = records.Answer(query)
			}
			if isStored && !answer.IsKnown {
				select {
				case queue.searches <- query:
				default:
				}
			} else {
				answers = append(answers, answer)
			}
			if earliest := startedAt.Add(-answerBurst); resumeAt.Before(earliest) {
				resumeAt = earliest
			}
			resumeAt = resumeAt.Add(answerTimeFactor * (time.Since(startedAt) + timePerAnswer + time.Duration(len(answer.Indexes))*timePerIndex))
			if wait.SleepUntil(ctx, resumeAt) != nil {
				return
			}
		}
		h.sendMatchAnswers(peer, answers)
	}
}

// locateEnvelopes returns the envelope of each query if the mempool holds it. It sets the height of one that was applied recently.
func (h *Host) locateEnvelopes(queries []matches.Query) []*state.Prepared {
	held := make([]*state.Prepared, len(queries))
	_ = h.callLoop(func() error { // A host that has stopped holds none.
		for i := range queries {
			_, height := h.loop.pool.FindEnvelope(queries[i].Digest)
			held[i], queries[i].Height = h.loop.prepared[queries[i].Digest], cmp.Or(height, queries[i].Height)
		}
		return nil
	})
	return held
}

// searchForMatches gives the answers that need a new search, within the transfer budget of peer.
func (h *Host) searchForMatches(ctx context.Context, peer protocol.PartyID) {
	budget := h.config.Transfer.Budget
	for {
		select {
		case <-ctx.Done():
			return
		case query := <-h.matchQueues[peer].searches:
			if budget.WaitForTurn(ctx, peer) != nil {
				return
			}
			answer, readBytes := h.resolver.AnswerStored(ctx, query)
			budget.ChargeAnswer(peer, 8*len(answer.Indexes), readBytes)
			h.sendMatchAnswers(peer, []matches.Answer{answer})
		}
	}
}

// GetMatchSource returns what answers the searches on the store lane.
func (h *Host) GetMatchSource() transfer.MatchSource { return h.resolver.AnswerSearch }
