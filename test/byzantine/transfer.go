package byzantine

import (
	"context"
	"math"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/replica/storage"
)

// transferDelay is just below the age at which a request is hedged in any case.
const transferDelay = 250 * time.Millisecond

// delayStoreResponse holds back each response that has data. An empty one is not
// delayed, so the party looks fast to a probe.
func (p *Proxy) delayStoreResponse(response *wire.StoreResponse) {
	if len(response.Headers)+len(response.Frames) > 0 && p.recordAction(ObstructTransfers) {
		time.Sleep(transferDelay)
	}
}

// dropFloodResponse keeps the responses to floodStores from the replica. It forwards those to the
// replica's own catch-up, since a replica that stays behind has no blocks to delay.
func (p *Proxy) dropFloodResponse(frame []byte) []byte {
	var response wire.StoreResponse
	if !p.isEnabled(ObstructTransfers) || transport.Unmarshal(frame, &response) != nil || len(response.Records) == 0 {
		return frame
	}
	p.addEvents(ReceivedStoreBytes, len(frame))
	return nil
}

// floodStores asks each peer for the start of its log, faster than it may answer.
func (p *Proxy) floodStores(ctx context.Context) {
	request := transport.Marshal(&wire.StoreRequest{Body: &wire.StoreRequest_Records{
		Records: &wire.RecordRange{Table: uint32(storage.TableChunks), Count: math.MaxUint32},
	}})
	for wait.SleepFor(ctx, floodInterval) == nil {
		for _, l := range p.listPeerLinks(transport.LaneStore) {
			if l.isDialedByReplica && p.isEnabled(ObstructTransfers) {
				l.outer.SendFrame(request)
			}
		}
	}
}
