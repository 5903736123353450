package clientapi

import (
	"math"
	"sync"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// openLoad is the size of some open submissions.
type openLoad struct{ requestCount, byteCount int }

func (l openLoad) addLoad(other openLoad) openLoad {
	return openLoad{l.requestCount + other.requestCount, l.byteCount + other.byteCount}
}

// loadTable holds the load of each connection, so that clients can share the cluster. Each ping
// reads it, so no method visits all connections. The zero value is empty, and it is safe for concurrent use.
type loadTable struct {
	mutex sync.Mutex // guards the fields below
	// loads holds the load of each connection by submitter ID. It has no empty map and no zero load.
	loads map[string]map[*connection]openLoad
	total openLoad
}

// addEnvelope takes a sign of 1 when a submission opens, and of -1 when it ends.
func (t *loadTable) addEnvelope(owner *connection, envelope *protocol.Envelope, sign int) {
	t.addLoad(owner, openLoad{sign * len(envelope.Requests), sign * len(envelope.Bytes)})
}

func (t *loadTable) addLoad(owner *connection, change openLoad) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.loads == nil {
		t.loads = make(map[string]map[*connection]openLoad)
	}
	if t.loads[owner.submitterID] == nil {
		t.loads[owner.submitterID] = make(map[*connection]openLoad)
	}
	submitterLoads := t.loads[owner.submitterID]
	t.total, submitterLoads[owner] = t.total.addLoad(change), submitterLoads[owner].addLoad(change)
	if submitterLoads[owner] == (openLoad{}) {
		delete(submitterLoads, owner)
	}
	if len(submitterLoads) == 0 {
		delete(t.loads, owner.submitterID)
	}
}

// sumOthers returns the load of all connections but observer. The connections of another
// submitter count as one client, so that it cannot lower observer's share by opening more.
func (t *loadTable) sumOthers(observer *connection) *wire.ClientLoad {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clientCount := len(t.loads)
	submitterLoads, isSubmitterBusy := t.loads[observer.submitterID]
	if isSubmitterBusy {
		clientCount += len(submitterLoads) - 1
	}
	own, isObserverBusy := submitterLoads[observer]
	if isObserverBusy {
		clientCount--
	}
	return &wire.ClientLoad{
		ClientCount:  uint32(clientCount),
		RequestCount: uint32(t.total.requestCount - own.requestCount),
		ByteCount:    uint32(t.total.byteCount - own.byteCount),
	}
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
