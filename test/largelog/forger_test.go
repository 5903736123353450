package largelog

import (
	"cmp"
	"crypto/ed25519"
	"log/slog"
	"math"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/replica/transfer"
	"github.com/purlane/custody/test/assert"
)

const syncingParty protocol.PartyID = 7

// storeForger alters what byzantineParties send to syncingParty on the store lane.
// They offer the same false snapshots, and change one byte in each response that
// has snapshot bytes, entries and salts, attachments or blocks.
type storeForger struct {
	// delayingParties get a proxy too. While delaysBackfill is set, no party with
	// a proxy supplies the chunks of a backfill, so syncingParty stays a joiner.
	delayingParties protocol.PartySet
	delaysBackfill  atomic.Bool

	isEnabled                         atomic.Bool
	falseOfferCount, falseChunksCount atomic.Int64
}

func loadSecrets(plan *devnet.PartyPlan, id protocol.PartyID) *config.Secrets {
	path := setup.GetSecretPath(filepath.Join(filepath.Dir(plan.Directory), id.String()), config.RoleReplica)
	return assert.RequireValue(config.LoadSecrets(path, "", config.RoleReplica))
}

// insertProxies is a devnet.Options.EditParty.
func (f *storeForger) insertProxies(t testing.TB, plan *devnet.PartyPlan) {
	if plan.ID != syncingParty {
		return
	}
	loadIdentity := func(id protocol.PartyID) *transport.Identity {
		return assert.RequireValue(transport.NewIdentity(loadSecrets(plan, id).GetPrivateKey()))
	}
	if plan.Replica.PartyAddresses == nil {
		plan.Replica.PartyAddresses = config.PartyAddresses{}
	}
	victim, acceptAll := loadIdentity(plan.ID), func(transport.Lane, ed25519.PublicKey) bool { return true }
	for _, id := range (byzantineParties | f.delayingParties).ListMembers() {
		listener, party := assert.RequireValue(net.Listen("tcp", "127.0.0.1:0")), plan.Genesis.GetParty(id)
		endpoint := transport.Endpoint{Address: cmp.Or(plan.Replica.PartyAddresses[id.String()], party.Address), Key: party.ReplicaKey}
		plan.Replica.PartyAddresses[id.String()] = listener.Addr().String()
		go loadIdentity(id).Serve(t.Context(), listener, slog.New(slog.DiscardHandler), acceptAll, func(inner *transport.Conn) {
			if outer, err := victim.Dial(inner.Context(), endpoint, inner.GetLane()); err == nil {
				isStoreLane := inner.GetLane() == transport.LaneStore
				go forwardFrames(inner, outer, func() bool { return isStoreLane && f.delaysBackfill.Load() }, redirectBackfill)
				forwardFrames(outer, inner, func() bool { return isStoreLane && byzantineParties.Contains(id) && f.isEnabled.Load() },
					func(frame []byte) []byte { return f.alterResponse(id, frame) })
			}
		})
	}
}

func forwardFrames(source, destination *transport.Conn, isAltered func() bool, alterFrame func([]byte) []byte) {
	defer destination.Close()
	for {
		frame, err := source.ReceiveFrame()
		if err == nil && isAltered() {
			frame = alterFrame(frame)
		}
		if err != nil || destination.SendFrameWait(frame) != nil {
			return
		}
	}
}

// redirectBackfill makes a request for more chunks than a public read prefetches ask for some that do not exist.
func redirectBackfill(frame []byte) []byte {
	const maxPrefetchedChunks = 16
	var request wire.StoreRequest
	if err := transport.Unmarshal(frame, &request); err != nil {
		panic(err)
	}
	if requested := request.GetRecords(); requested != nil && requested.Table == uint32(storage.TableChunks) && requested.Count > maxPrefetchedChunks {
		requested.First = math.MaxUint32
	}
	return transport.Marshal(&request)
}

func (f *storeForger) alterResponse(id protocol.PartyID, frame []byte) []byte {
	var response wire.StoreResponse
	if err := transport.Unmarshal(frame, &response); err != nil {
		panic(err)
	}
	for _, offer := range response.Snapshots {
		offer.Height += storage.RetainedBlockCount
		offer.Digest[0] ^= 1
		f.falseOfferCount.Add(1)
	}
	// Branches, which have this size, stay true so that the Byzantine parties are still asked for chunks.
	const branchSize = 1024
	// A party that is caught is not asked again, so one of them saves its first lie for a range.
	minRecordCount := 1
	if id == byzantineParties.ListMembers()[1] && f.falseChunksCount.Load() == 0 {
		minRecordCount = 2
	}
	if records := assert.RequireValue(transfer.DecodeRecords(response.Records, math.MaxUint64)); len(records) >= minRecordCount && len(records[0]) != branchSize {
		last := records[len(records)-1]
		last[max(len(last)-12, 0)] ^= 1 // In a chunk, this is a byte of the last salt.
		response.Records = transfer.EncodeRecords(records)
		if len(records) > 1 {
			f.falseChunksCount.Add(1)
		}
	}
	for _, frame := range response.Frames {
		frame[len(frame)-1] ^= 1 // This is a byte of an envelope, or the version of an empty block's record.
	}
	return transport.Marshal(&response)
}
