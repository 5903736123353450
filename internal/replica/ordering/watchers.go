package ordering

import (
	"sync"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
)

// envelopeWatchers holds the callers that wait for an acknowledgement. The zero value is empty, and it is safe for concurrent use.
type envelopeWatchers struct {
	mutex    sync.Mutex // guards byDigest, which has no empty map
	byDigest map[protocol.Digest]map[chan struct{}]struct{}
}

// WatchEnvelope returns a channel that is closed once a peer has acknowledged the envelope with
// digest. A caller that has postponed its Submit then saves this party a fetch by making it.
func (h *Host) WatchEnvelope(digest protocol.Digest) (acknowledged <-chan struct{}, stopWatching func()) {
	watcher := make(chan struct{})
	_ = h.callLoop(func() error { // A host that has stopped gets no acknowledgement.
		if h.loop.pool.IsAcknowledged(digest) {
			close(watcher)
		} else {
			h.watchers.addWatcher(digest, watcher)
		}
		return nil
	})
	return watcher, func() { h.watchers.removeWatcher(digest, watcher) }
}

func (w *envelopeWatchers) addWatcher(digest protocol.Digest, watcher chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byDigest == nil {
		w.byDigest = make(map[protocol.Digest]map[chan struct{}]struct{})
	}
	if w.byDigest[digest] == nil {
		w.byDigest[digest] = make(map[chan struct{}]struct{})
	}
	w.byDigest[digest][watcher] = struct{}{}
}

func (w *envelopeWatchers) removeWatcher(digest protocol.Digest, watcher chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.byDigest[digest], watcher)
	if len(w.byDigest[digest]) == 0 {
		delete(w.byDigest, digest)
	}
}

func (w *envelopeWatchers) notifyWatchers(acknowledgements []mempool.Acknowledgement) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, received := range acknowledgements {
		for watcher := range w.byDigest[received.Digest] {
			close(watcher)
		}
		delete(w.byDigest, received.Digest)
	}
}
