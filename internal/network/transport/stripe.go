package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"io"
	"sync"
)

// MaxSocketCount bounds the file descriptors of one Conn.
const MaxSocketCount = maxStripeCount

// A connection's byte stream is cut into numbered chunks, and each chunk travels
// on any stripe. Its header is the sequence number and the payload size, 4 bytes
// each. A chunk without payload is a probe, which the receiver ignores.
const (
	chunkHeaderSize = 8
	maxChunkSize    = 128 << 10 // with the header
	// refusalSequence, in the probe that answers a join, means that the listener has no socket for a stripe.
	refusalSequence = 1
	// A TLS 1.3 record adds tlsRecordOverhead bytes to at most tlsRecordSize.
	tlsRecordSize     = 16 << 10
	tlsRecordOverhead = 22
	// A connection is busy once it has received busyIntervalBytes in a keepalive interval. That is half of what CUBIC
	// carries on one socket at 1% loss and a round trip of 64 ms. The sent bytes do not count, because
	// every new client gets a burst of keys and nonce commitments.
	busyIntervalBytes = 128 << 10
)

type chunkBuffer [maxChunkSize + maxChunkSize/tlsRecordSize*tlsRecordOverhead]byte

// chunkBuffers lends memory for the duration of a write, so idle stripes hold none.
var chunkBuffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

// stripe is one authenticated TCP connection of a Conn.
type stripe struct {
	socket  *socket
	tlsConn *tls.Conn

	// The goroutine that reads the stripe owns these fields, which describe the incoming chunk.
	header      [chunkHeaderSize]byte
	sequence    uint32
	unreadBytes int64

	// The connection's writer owns these fields. payloadEnd is the socket's offset
	// after the last payload, or 0 once that is acknowledged.
	payloadEnd    uint64
	idleTickCount int
}

// joinToken names a Conn to its listener. Only the two ends can compute it.
type joinToken [32]byte

func (s *stripe) getLane() Lane { return Lane(s.tlsConn.ConnectionState().NegotiatedProtocol) }

func (s *stripe) getPeerKey() ed25519.PublicKey {
	return s.tlsConn.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey)
}

func (s *stripe) exportJoinToken() (token joinToken, err error) {
	state := s.tlsConn.ConnectionState()
	material, err := state.ExportKeyingMaterial("EXPORTER-"+string(laneStripe), nil, len(token))
	copy(token[:], material)
	return token, err
}

// closeSocket, unlike closing the TLS connection, never blocks on a write.
func (s *stripe) closeSocket() { _ = s.socket.Close() }

// writeChunk sends chunk, which includes its header, with one system call.
func (s *stripe) writeChunk(chunk []byte) (err error) {
	records := chunkBuffers.Get().(*chunkBuffer)
	defer chunkBuffers.Put(records)
	s.socket.startBatch(records[:])
	_, tlsErr := s.tlsConn.Write(chunk)
	s.idleTickCount = 0
	if s.payloadEnd, err = s.socket.flushBatch(); err != nil {
		return err
	}
	return tlsErr
}

func (s *stripe) writeProbe() error {
	_, err := s.tlsConn.Write(make([]byte, chunkHeaderSize))
	return err
}

// writeRefusal ignores an error, after which the dialer only repeats its attempt.
func (s *stripe) writeRefusal(sequence uint32) {
	header := make([]byte, chunkHeaderSize)
	binary.BigEndian.PutUint32(header, sequence)
	_, _ = s.tlsConn.Write(header)
}

// readHeader discards the rest of the incoming chunk and reads the next header.
func (s *stripe) readHeader() error {
	if s.unreadBytes > 0 {
		if _, err := io.CopyN(io.Discard, s.tlsConn, s.unreadBytes); err != nil {
			return err
		}
	}
	if _, err := io.ReadFull(s.tlsConn, s.header[:]); err != nil {
		return err
	}
	s.sequence, s.unreadBytes = binary.BigEndian.Uint32(s.header[:]), int64(binary.BigEndian.Uint32(s.header[4:]))
	return nil
}

// allowStripes runs at each Receive, and so after the handler has set its limits.
func (c *Conn) allowStripes() {
	if c.dialStripes != nil || c.reader.isStriped.Load() || c.lane.getStripeCount(c.roundTrip) == 1 {
		return
	}
	c.mutex.Lock()
	isAllowed := !c.limits.IsSingleSocket
	if isAllowed && c.socketBudget != nil {
		c.grantedStripeCount = c.socketBudget.grantStripes(c.ctx, c.intervalBytes.Load() >= busyIntervalBytes)
		isAllowed = c.grantedStripeCount > 0
	}
	c.mutex.Unlock()
	if isAllowed {
		c.reader.isStriped.Store(true)
		c.sendMarker(stripingMarker)
	}
}

func (c *Conn) startStripes() {
	if c.dialStripes != nil && !c.reader.isStriped.Swap(true) {
		go c.dialStripes(c)
	}
}

// addStripe uses s in both directions, or closes it if the connection admits no
// further stripe. The failure of any added stripe ends the connection.
func (c *Conn) addStripe(s *stripe) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isAdmitted := c.reader.isStriped.Load() && !c.limits.IsSingleSocket && len(c.stripes) < lanes[c.lane].maxStripeCount
	if isAdmitted && c.socketBudget != nil && (len(c.stripes) >= c.grantedStripeCount || !c.socketBudget.reserveSocket(c.ctx, len(c.stripes))) {
		isAdmitted = false
		s.writeRefusal(refusalSequence)
	}
	// The probe confirms the stripe to the dialer. The socket's buffer is empty, so it does not block.
	if !isAdmitted || s.writeProbe() != nil {
		s.closeSocket()
		return
	}
	c.stripes = append(c.stripes, s)
	context.AfterFunc(c.ctx, s.closeSocket)
	go c.reader.awaitChunk(s)
}

func (c *Conn) getStripes() []*stripe {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stripes
}
