package mempool

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// proposalFetchDelay and acknowledgedFetchDelay let an envelope that is in
	// transit arrive before it is fetched a second time.
	proposalFetchDelay     = 10 * time.Millisecond
	acknowledgedFetchDelay = 100 * time.Millisecond
	// A fetch is repeated once its sources have been silent for
	// fetchSilenceTimeout, or after fetchTimeout in any case.
	fetchSilenceTimeout = 200 * time.Millisecond
	fetchTimeout        = 1500 * time.Millisecond
	// sourceProbation is how long a source that failed a fetch is chosen last.
	sourceProbation = 5 * time.Second
	// fetchWindowBytes is the prefix of the finalized chain that is fetched at once.
	fetchWindowBytes = 32 << 20
	maxFetchedBytes  = 2 * fetchWindowBytes
	// bulkFetchBlockCount is the backlog of finalized blocks from which each
	// block is first asked of one source, for throughput, rather than of three.
	bulkFetchBlockCount = 16
)

// fetchState describes the last query for a missing envelope.
type fetchState struct {
	attemptCount int
	askedAt      time.Time
	sources      protocol.PartySet
}

// sourceState describes how a peer has answered queries.
type sourceState struct {
	lastReplyAt  time.Time
	lastFailedAt time.Time
}

// fetchPlan collects the queries of one sweep.
type fetchPlan struct {
	pool      *Pool
	now       time.Time
	connected protocol.PartySet
	queries   [protocol.PartyCount + 1][]*wire.EnvelopeQuery
}

func (p *Pool) newFetchPlan(now time.Time) *fetchPlan {
	return &fetchPlan{pool: p, now: now, connected: p.config.Envelopes.GetConnected() & p.config.Control.GetConnected()}
}

// addFinalized plans queries for the missing envelopes in the fetch window.
func (f *fetchPlan) addFinalized() {
	windowBytes := 0
	for _, queued := range f.pool.chain.queue {
		if windowBytes >= fetchWindowBytes {
			return
		}
		var sources protocol.PartySet
		for _, ref := range queued.Block.Envelopes {
			windowBytes += max(int(ref.Size), minEnvelopeCost)
			target := f.pool.entries[ref.Digest]
			if target == nil || target.prepared != nil || !f.isDue(target, proposalFetchDelay) {
				continue
			}
			if sources == 0 {
				sourceCount := protocol.WeakQuorum
				if len(f.pool.chain.queue) >= bulkFetchBlockCount {
					sourceCount = min(1+target.fetch.attemptCount, protocol.WeakQuorum)
				}
				sources = f.chooseSources(target, sourceCount)
			}
			f.addQuery(target, queued.Block.Height, sources)
		}
	}
}

// addUnfinalized plans a query for a missing envelope that a proposal needs, or
// that an honest party holds.
func (f *fetchPlan) addUnfinalized(target *entry) {
	delay := proposalFetchDelay
	if !target.proposed {
		if target.acknowledged.Count() < protocol.WeakQuorum || f.pool.isLagging(f.now) {
			return
		}
		delay = acknowledgedFetchDelay
	}
	if f.pool.bytesByOrigin[fetchedOrigin] < maxFetchedBytes && f.isDue(target, delay) {
		f.addQuery(target, 0, f.chooseSources(target, protocol.WeakQuorum))
	}
}

// isDue reports whether to ask for target now. It marks the sources of a query
// that has timed out as failed.
func (f *fetchPlan) isDue(target *entry, firstDelay time.Duration) bool {
	if target.fetch.attemptCount == 0 {
		return f.now.Sub(target.createdAt) >= firstDelay
	}
	elapsed := f.now.Sub(target.fetch.askedAt)
	if elapsed < min(fetchSilenceTimeout*time.Duration(target.fetch.attemptCount), fetchTimeout) {
		return false
	}
	sources := target.fetch.sources.Members()
	if elapsed < fetchTimeout && slices.ContainsFunc(sources, func(source protocol.PartyID) bool {
		return f.now.Sub(f.pool.sources[source].lastReplyAt) < fetchSilenceTimeout
	}) {
		return false
	}
	for _, source := range sources {
		f.pool.sources[source].lastFailedAt = f.now
	}
	return true
}

// chooseSources returns up to count connected peers at random, preferring those
// not asked last time, then known holders, then those not on probation.
func (f *fetchPlan) chooseSources(target *entry, count int) protocol.PartySet {
	computePenalty := func(peer protocol.PartyID) int {
		penalty := 0
		if target.fetch.sources.Contains(peer) {
			penalty += 4
		}
		if !target.acknowledged.Contains(peer) {
			penalty += 2
		}
		if f.now.Sub(f.pool.sources[peer].lastFailedAt) < sourceProbation {
			penalty++
		}
		return penalty
	}
	candidates := f.connected.Members()
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortStableFunc(candidates, func(a, b protocol.PartyID) int { return computePenalty(a) - computePenalty(b) })
	return protocol.NewPartySet(candidates[:min(count, len(candidates))]...)
}

func (f *fetchPlan) addQuery(target *entry, height uint64, sources protocol.PartySet) {
	if sources == 0 {
		return
	}
	target.fetch = fetchState{attemptCount: target.fetch.attemptCount + 1, askedAt: f.now, sources: sources}
	for _, source := range sources.Members() {
		queries := f.queries[source]
		if len(queries) == 0 || queries[len(queries)-1].Height != height || len(queries[len(queries)-1].Digests) == protocol.MaxBlockEnvelopes*digestSize {
			queries = append(queries, &wire.EnvelopeQuery{Height: height})
		}
		last := queries[len(queries)-1]
		last.Digests = append(last.Digests, target.digest[:]...)
		f.queries[source] = queries
	}
}

func (f *fetchPlan) sendQueries() {
	for _, source := range f.connected.Members() {
		for queries := range slices.Chunk(f.queries[source], maxDigestsPerMessage/protocol.MaxBlockEnvelopes) {
			f.pool.config.Control.Send(protocol.NewPartySet(source), transport.Marshal(&wire.Control{Queries: queries}))
		}
	}
}
