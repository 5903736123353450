package clientapi

import (
	"math"
	"sync"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// openLoad is the size of some open submissions.
type openLoad struct{ requestCount, byteCount int }

// loadTable holds the load of each connection, so that clients can share the cluster.
// It is safe for concurrent use.
type loadTable struct {
	mutex sync.Mutex // guards loads
	// loads has no zero value.
	loads map[*connection]openLoad
}

// addEnvelope takes a sign of 1 when a submission opens, and of -1 when it ends.
func (t *loadTable) addEnvelope(owner *connection, envelope *protocol.Envelope, sign int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	load := t.loads[owner]
	load.requestCount += sign * len(envelope.Requests)
	load.byteCount += sign * len(envelope.Bytes)
	t.loads[owner] = load
	if load == (openLoad{}) {
		delete(t.loads, owner)
	}
}

// sumOthers returns the load of all connections but observer. The connections of another
// submitter count as one client, so that it cannot lower observer's share by opening more.
func (t *loadTable) sumOthers(observer *connection) *wire.ClientLoad {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sum := new(wire.ClientLoad)
	isCounted := make(map[string]bool)
	for owner, load := range t.loads {
		if owner == observer {
			continue
		}
		if owner.submitterID == observer.submitterID || !isCounted[owner.submitterID] {
			sum.ClientCount++
		}
		isCounted[owner.submitterID] = true
		sum.RequestCount += uint32(load.requestCount)
		sum.ByteCount += uint32(load.byteCount)
	}
	return sum
}

// scaleMeanLoad multiplies the load of each client by gain. A gain below 1 raises the number of clients instead of
// lowering the sum, because an earlier SDK divides its assumed capacity by that number, and takes what the sum leaves unused.
func scaleMeanLoad(sum *wire.ClientLoad, gain float64) *wire.ClientLoad {
	countFactor := math.Ceil(1 / gain)
	scaleCount := func(count uint32, factor float64) uint32 { return uint32(min(factor*float64(count), math.MaxUint32)) }
	return &wire.ClientLoad{
		ClientCount:  scaleCount(sum.ClientCount, countFactor),
		RequestCount: scaleCount(sum.RequestCount, countFactor*gain),
		ByteCount:    scaleCount(sum.ByteCount, countFactor*gain),
	}
}
