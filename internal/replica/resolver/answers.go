package resolver

import (
	"context"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
)

const (
	// searchTimeout bounds the reads of old entries for one answer.
	searchTimeout = 5 * time.Second
	// bytesPerSearch is what the search for one request counts as in the requester's budget.
	bytesPerSearch = 4 << 10
)

// AnswerHeld answers a question about an envelope of the mempool. It uses no peer or archive, so the answer
// is unknown until this party has resolved the envelope.
func (r *Resolver) AnswerHeld(ctx context.Context, prepared *state.Prepared, question matches.Question) matches.Answer {
	return r.answerFromProbe(ctx, prepared, question, storage.ReachLocal)
}

func (r *Resolver) answerFromProbe(ctx context.Context, prepared *state.Prepared, question matches.Question, reach storage.Reach) matches.Answer {
	probe := r.machine.GetProbe(prepared)
	if probe == nil {
		return matches.Answer{Question: question}
	}
	return r.store.AnswerFromProbe(ctx, probe, question, reach)
}

// RecordReader answers from resolution records. It keeps the last one, and belongs to one goroutine.
type RecordReader struct {
	store       *storage.Store
	height      uint64
	resolutions map[protocol.Digest]*storage.Resolution
}

// NewRecordReader returns a reader that has read nothing.
func (r *Resolver) NewRecordReader() *RecordReader { return &RecordReader{store: r.store} }

// Answer is unknown unless the record of the block at query.Height has a search that answers the query.
func (r *RecordReader) Answer(query matches.Query) matches.Answer {
	if query.Height != r.height || r.resolutions == nil {
		r.height, r.resolutions = query.Height, nil
		if header, err := r.store.ReadHeader(query.Height); err == nil {
			r.resolutions = r.store.ReadResolutions(header.Block)
		}
	}
	return r.store.AnswerFromRecord(r.resolutions, query.Question)
}

// AnswerStored answers a query for an envelope of a stored block, with a new search if the block's record has
// no answer. readBytes is the work that it has done, for the requester's budget.
func (r *Resolver) AnswerStored(ctx context.Context, query matches.Query) (answer matches.Answer, readBytes int) {
	answer = matches.Answer{Question: query.Question}
	if query.Height == 0 || !r.store.HasIndexedPrefix(query.Prefix) {
		return answer, 0
	}
	if answer = r.NewRecordReader().Answer(query); answer.IsKnown {
		return answer, 0
	}
	header, frames, err := r.store.ReadFrames(query.Height)
	if err != nil {
		return answer, 0
	}
	for _, frame := range frames {
		readBytes += len(frame)
	}
	position := slices.IndexFunc(header.Block.Envelopes, func(ref protocol.EnvelopeRef) bool { return ref.Digest == query.Digest })
	if position < 0 {
		return answer, readBytes
	}
	envelope, err := protocol.ParseFrame(frames[position])
	if err != nil || !envelope.Kind.HasSubmitter() {
		return answer, readBytes
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	answer = r.answerFromProbe(ctx, r.machine.Prepare(envelope), query.Question, storage.ReachBackground)
	return answer, readBytes + bytesPerSearch*len(envelope.Requests)
}

// AnswerSearch is AnswerStored for a joiner's replay. It needs no block: a joiner serves none while it replays, so
// this party may never get it, and a joiner can return after this party has deleted it.
func (r *Resolver) AnswerSearch(ctx context.Context, search matches.Search) (answer matches.Answer, readBytes int) {
	if answer = r.NewRecordReader().Answer(search.Query); answer.IsKnown || !r.store.HasIndexedPrefix(search.Prefix) {
		return answer, 0
	}
	startProbe := r.store.ProbeRequests
	if search.IncludesAllSpellings {
		startProbe = r.store.ProbeAllSpellings
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	return r.store.AnswerFromProbe(ctx, startProbe(search.IDs), search.Question, storage.ReachBackground), bytesPerSearch * len(search.IDs)
}
