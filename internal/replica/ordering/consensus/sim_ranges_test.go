package consensus

// startRanges fetches each range of the mempool from the store of one random peer, in
// a round trip. What that peer does not supply is left to fetching by digest.
func (h *simHost) startRanges() {
	s := h.sim
	for locations := h.pool.TakeRange(); len(locations) > 0; locations = h.pool.TakeRange() {
		peer := drawElement(s, s.hosts...)
		h.scheduleAction(2*s.network.delay, func() {
			isServing := peer.core != nil && !peer.isPaused && !s.network.blocked[peer.index][h.index] && !s.adversary.parties.Contains(peer.id)
			for _, location := range locations {
				resolution := h.inspectEnvelope(location.Digest)
				if isServing && location.Height <= uint64(len(peer.disk.blocks)) && h.pool.AddFetched(s.envelopes[getEnvelopeIndex(location.Digest)].Envelope, resolution) {
					h.startTask(location.Digest, resolution)
				}
			}
			h.pool.ReturnRange(locations)
		})
	}
}
