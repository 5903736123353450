package storesync

import (
	"bytes"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

// maxPause keeps the pause after a response well below the client's timeout.
const maxPause = 500 * time.Millisecond

// Server answers requests on the store lane.
type Server struct {
	store *storage.Store
	self  protocol.PartyID
	peers [protocol.PartyCount + 1]servedPeer
}

// servedPeer outlives a peer's connections, so that reconnecting gains nothing.
type servedPeer struct {
	// conn is the newest connection, which replaces all others.
	conn atomic.Pointer[transport.Conn]
	// mutex is held while a connection is served. It guards the fields below.
	mutex sync.Mutex
	pacer pacer
	// pauseEnd is the earliest time of the next response.
	pauseEnd time.Time
	// snapshot is the snapshot of snapshotHeight that the peer is fetching.
	snapshot       []byte
	snapshotHeight uint64
}

// NewServer returns the server of party self.
func NewServer(store *storage.Store, self protocol.PartyID) *Server {
	server := &Server{store: store, self: self}
	for i := range server.peers {
		server.peers[i].pacer = newPacer()
	}
	return server
}

// Serve answers the requests of party until conn ends.
func (s *Server) Serve(conn *transport.Conn, party protocol.PartyID) {
	if party == s.self {
		s.serveOperator(conn)
		return
	}
	peer := &s.peers[party]
	if previous := peer.conn.Swap(conn); previous != nil {
		previous.Close()
	}
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	for s.serveRequest(conn, peer) == nil {
		continue
	}
	peer.snapshot = nil
}

// serveRequest spaces the responses so that a peer occupies one core, and the
// path, for at most half of the time.
func (s *Server) serveRequest(conn *transport.Conn, peer *servedPeer) error {
	var request wire.StoreRequest
	if err := conn.Receive(&request); err != nil {
		return err
	}
	if err := wait.SleepFor(conn.Context(), time.Until(peer.pauseEnd)); err != nil {
		return err
	}
	start := time.Now()
	response, byteCount := s.buildResponse(&request, peer)
	sent := time.Now()
	conn.Send(response)
	token, err := conn.ReceiveFrame()
	elapsed := time.Since(sent)
	peer.pauseEnd = sent.Add(min(max(sent.Sub(start), 2*peer.pacer.observeResponse(byteCount, elapsed)), elapsed+maxPause))
	if err == nil && !bytes.Equal(token, response.Token) {
		err = errors.New("the acknowledgement has another token than the response")
	}
	if err != nil {
		peer.pacer, peer.pauseEnd = newPacer(), time.Now().Add(maxPause)
	}
	return err
}

func (s *Server) buildResponse(request *wire.StoreRequest, peer *servedPeer) (response *wire.StoreResponse, byteCount int) {
	response = &wire.StoreResponse{Token: []byte(rand.Text())}
	var records [][]byte
	switch body := request.Body.(type) {
	case *wire.StoreRequest_ListSnapshots:
		for _, info := range s.store.ListSnapshots() {
			response.Snapshots = append(response.Snapshots, &wire.SnapshotOffer{Height: info.Height, TreeSize: info.TreeSize, ByteCount: info.ByteCount, Digest: info.Digest[:]})
		}
	case *wire.StoreRequest_SnapshotPiece:
		records = s.readSnapshotPiece(body.SnapshotPiece, peer)
	case *wire.StoreRequest_Records:
		requested := storage.RecordRange{Table: storage.TableID(body.Records.GetTable()), First: body.Records.GetFirst(), Count: body.Records.GetCount()}
		records = s.store.ExportRecords(requested, peer.pacer.byteLimit)
	}
	for _, record := range records {
		byteCount += len(record)
	}
	response.Records = EncodeRecords(records)
	return response, byteCount
}

func (s *Server) readSnapshotPiece(piece *wire.SnapshotPiece, peer *servedPeer) [][]byte {
	if peer.snapshot == nil || peer.snapshotHeight != piece.GetHeight() {
		peer.snapshot, _ = s.store.ReadSnapshot(piece.GetHeight()) // The client asks other parties too.
		peer.snapshotHeight = piece.GetHeight()
	}
	if piece.GetOffset() >= uint64(len(peer.snapshot)) {
		return nil
	}
	remaining := peer.snapshot[piece.GetOffset():]
	return [][]byte{remaining[:min(len(remaining), peer.pacer.byteLimit)]}
}
