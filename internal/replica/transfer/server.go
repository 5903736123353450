package transfer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
	"github.com/purlane/custody/internal/replica/storage"
)

const (
	// Only a match search is larger than 16 KiB.
	maxRequestBytes = 16<<10 + matches.MaxSearchIDBytes
	// A response ends with the record that reaches a limit between these two.
	minResponseBytes = 256 << 10
	maxResponseBytes = 4 << 20
	// maxUncertifiedBytes bounds the headers that are read in search of a certificate.
	maxUncertifiedBytes = 24 << 20
	// maxFramesPerResponse keeps small block records within the decoder's limit.
	maxFramesPerResponse = 1 << 14
	// pageSize is the least that a read from the store counts as, in bytes.
	pageSize = 4 << 10
)

// Store is the part of storage.Store that is served.
type Store interface {
	GetUnindexedPrefix() (size uint64, root [32]byte)
	ReadHeader(height uint64) (protocol.FinalizedBlock, error)
	ReadFrames(height uint64) (protocol.FinalizedBlock, [][]byte, error)
	ExportRecords(requested storage.RecordRange, byteLimit int) [][]byte
	ExportArchivedRecords(requester protocol.PartyID, requested storage.RecordRange, byteLimit int) (records [][]byte, isPending bool)
	ListSnapshots() []storage.SnapshotInfo
	ReadSnapshot(height uint64) ([]byte, error)
	GetAbsence() storage.Absence
}

// requester outlives the connections of one key, so that reconnecting gains nothing.
type requester struct {
	// conn is the newest connection, which replaces all others.
	conn atomic.Pointer[transport.Conn]
	// serving is held while a connection is served.
	serving sync.Mutex
}

// session answers the requests of one connection. It ignores read errors, because
// the store handles them itself and the requester has other sources.
type session struct {
	store Store
	// party is the requester, or 0 for a pending member.
	party protocol.PartyID
	// matchSource is nil for a requester that is no member. ctx ends with the connection.
	matchSource MatchSource
	ctx         context.Context
	// readBytes is the size of what was read from store for the current response.
	readBytes int
	// snapshot is the snapshot of snapshotHeight that the requester is fetching.
	snapshot       []byte
	snapshotHeight uint64
}

// Serve answers the requests on conn from store, until conn ends. The caller has
// authorized the key of conn, which is that of party, or of a pending member if party is 0.
func (s *Service) Serve(conn *transport.Conn, party protocol.PartyID, store Store) {
	s.ServeMember(conn, party, store, nil)
}

// ServeMember is Serve that also answers match queries.
func (s *Service) ServeMember(conn *transport.Conn, party protocol.PartyID, store Store, matchSource MatchSource) {
	stored, _ := s.requesters.LoadOrStore(string(conn.GetPeerKey()), new(requester))
	owner := stored.(*requester)
	if previous := owner.conn.Swap(conn); previous != nil {
		previous.Close()
	}
	owner.serving.Lock()
	defer owner.serving.Unlock()
	conn.SetLimits(transport.Limits{MaxFrameSize: maxRequestBytes})
	current := &session{matchSource: matchSource, ctx: conn.Context(), store: store, party: party}
	for {
		var request wire.StoreRequest
		if s.Budget.WaitForTurn(conn.Context(), party) != nil || conn.Receive(&request) != nil {
			return
		}
		current.readBytes = 0
		frame := transport.Marshal(current.buildResponse(&request, s.Budget.getResponseBytes()))
		s.Budget.ChargeAnswer(party, len(frame), current.readBytes)
		s.metrics.sentBytes.Add(float64(len(frame)))
		if conn.SendFrameWait(frame) != nil {
			return
		}
	}
}

func (s *session) buildResponse(request *wire.StoreRequest, byteLimit int) *wire.StoreResponse {
	response := new(wire.StoreResponse)
	switch body := request.Body.(type) {
	case *wire.StoreRequest_Headers:
		if body.Headers.GetLastHeight() == 0 {
			response.Headers = s.readCertifiedHeaders(body.Headers.GetFirstHeight(), getHeaderByteLimit(body.Headers))
		} else {
			response.Headers = s.readAncestors(body.Headers.GetFirstHeight(), body.Headers.GetLastHeight())
		}
	case *wire.StoreRequest_Envelopes:
		response.Frames = s.readEnvelopes(body.Envelopes)
	case *wire.StoreRequest_MatchSearch:
		response.MatchAnswer = s.answerMatchSearch(body.MatchSearch)
	case *wire.StoreRequest_ListSnapshots:
		absence := s.store.GetAbsence()
		response.LastAbsentHeight, response.ArchivedHeight = absence.LastHeight, absence.ArchivedHeight
		unindexedSize, _ := s.store.GetUnindexedPrefix()
		response.IsJoiner = unindexedSize > 0
		for _, info := range s.store.ListSnapshots() {
			response.Snapshots = append(response.Snapshots, &wire.SnapshotOffer{Height: info.Height, TreeSize: info.TreeSize, ByteCount: info.ByteCount, Digest: info.Digest[:]})
		}
	case *wire.StoreRequest_SnapshotPiece:
		response.Records = EncodeRecords(s.readSnapshotPiece(body.SnapshotPiece, byteLimit))
	case *wire.StoreRequest_Records:
		requested := storage.RecordRange{Table: storage.TableID(body.Records.GetTable()), First: body.Records.GetFirst(), Count: body.Records.GetCount(), IsLocalOnly: body.Records.GetLocalOnly()}
		copy(requested.Digest[:], body.Records.GetDigest())
		for _, id := range body.Records.GetRecords() {
			requested.Records = append(requested.Records, storage.RecordID(id))
		}
		if requestedLimit := int(body.Records.GetByteLimit()); requestedLimit > 0 {
			byteLimit = min(byteLimit, requestedLimit)
		}
		records := s.store.ExportRecords(requested, byteLimit)
		if len(records) == 0 {
			records, response.IsPending = s.store.ExportArchivedRecords(s.party, requested, byteLimit)
		}
		if requested.Table == storage.TableBlocks {
			response.Frames = records[:min(len(records), maxFramesPerResponse)]
		} else {
			response.Records = EncodeRecords(records)
		}
	}
	return response
}

// readHeader returns nil if the block is missing or corrupt. The certificate is not attached.
func (s *session) readHeader(height uint64) (header *wire.Header, certificate []byte) {
	finalized, err := s.store.ReadHeader(height)
	if err != nil {
		return nil, nil
	}
	s.readBytes += pageSize
	return &wire.Header{Block: finalized.Block.Marshal()}, finalized.Certificate
}

// readCertifiedHeaders returns the blocks from firstHeight up to one with a certificate.
func (s *session) readCertifiedHeaders(firstHeight uint64, byteLimit int) []*wire.Header {
	var headers []*wire.Header
	var lastCertificate []byte
	// certifiedCount is the number of headers that lastCertificate proves.
	certifiedCount, attachedCount, byteCount := 0, 0, 0
	for height := firstHeight; byteCount < maxUncertifiedBytes; height++ {
		header, certificate := s.readHeader(height)
		if header == nil {
			break
		}
		headers = append(headers, header)
		byteCount += len(header.Block)
		if certificate == nil {
			continue
		}
		certifiedCount, lastCertificate = len(headers), certificate
		if len(headers) >= attachedCount+certificateInterval {
			header.Certificate, attachedCount = certificate, len(headers)
		}
		if len(headers) >= headersPerResponse || byteCount >= byteLimit {
			break
		}
	}
	if certifiedCount > 0 {
		headers[certifiedCount-1].Certificate = lastCertificate
	}
	return headers[:certifiedCount]
}

// readAncestors returns the block at lastHeight and ancestors down to firstHeight.
func (s *session) readAncestors(firstHeight, lastHeight uint64) []*wire.Header {
	var headers []*wire.Header
	byteCount := 0
	for height := lastHeight; height >= firstHeight && len(headers) < headersPerResponse && byteCount < minResponseBytes; height-- {
		header, _ := s.readHeader(height)
		if header == nil {
			break
		}
		headers = append(headers, header)
		byteCount += len(header.Block)
	}
	slices.Reverse(headers)
	return headers
}

func (s *session) readEnvelopes(requested *wire.EnvelopeRange) (frames [][]byte) {
	var block [][]byte
	heights, positions := requested.GetHeights(), requested.GetPositions()
	byteCount := 0
	for i := range min(len(heights), len(positions)) {
		if i == 0 || heights[i] != heights[i-1] {
			if s.readBytes >= 4*protocol.MaxBlockBytesPerOrigin {
				break
			}
			_, block, _ = s.store.ReadFrames(heights[i])
			s.readBytes += max(countBytes(block), pageSize)
		}
		if int(positions[i]) >= len(block) || byteCount >= maxResponseBytes {
			break
		}
		frames = append(frames, block[positions[i]])
		byteCount += len(block[positions[i]])
	}
	return frames
}

func countBytes(records [][]byte) (byteCount int) {
	for _, record := range records {
		byteCount += len(record)
	}
	return byteCount
}

func (s *session) readSnapshotPiece(piece *wire.SnapshotPiece, byteLimit int) [][]byte {
	if s.snapshot == nil || s.snapshotHeight != piece.GetHeight() {
		s.snapshot, _ = s.store.ReadSnapshot(piece.GetHeight())
		s.snapshotHeight = piece.GetHeight()
		s.readBytes = len(s.snapshot)
	}
	remaining := s.snapshot[min(piece.GetOffset(), uint64(len(s.snapshot))):]
	if len(remaining) <= byteLimit {
		s.snapshot = nil
	}
	if len(remaining) == 0 {
		return nil
	}
	return [][]byte{remaining[:min(len(remaining), byteLimit)]}
}
