package consensus

import "github.com/purlane/custody/internal/replica/ordering/mempool"

// startRanges fetches each range of the mempool from the store of one random peer, in
// a round trip. What that peer does not supply is left to fetching by digest.
func (h *simHost) startRanges() {
	s := h.sim
	for locations := h.pool.TakeRange(); len(locations) > 0; locations = h.pool.TakeRange() {
		peer := drawElement(s, s.hosts...)
		h.scheduleAction(2*s.network.delay, func() {
			isServing := peer.core != nil && !peer.isPaused && !s.network.blocked[peer.index][h.index] && !s.adversary.parties.Contains(peer.id)
			for _, location := range locations {
				if isServing && location.Height <= uint64(len(peer.disk.blocks)) {
					h.pool.AddFetched(s.envelopes[getEnvelopeIndex(location.Digest)].Envelope, mempool.Resolution{})
				}
			}
			h.pool.ReturnRange(locations)
		})
	}
}
