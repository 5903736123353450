//go:build linux

package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/test/assert"
)

const testRoundTrip = 6 * time.Millisecond

// dialDistantServer returns a connection with all its stripes, and the frames that it receives.
func dialDistantServer(t *testing.T, lane Lane) (*Conn, <-chan []byte) {
	identity, _ := newTestIdentity(t, "client")
	identity.measureRoundTrip = func(*socket) time.Duration { return testRoundTrip }
	conn := assert.RequireValue(identity.Dial(t.Context(), startDistantServer(t, testRoundTrip, echoFrames), lane))
	frames := make(chan []byte, 1000)
	go func() {
		defer close(frames)
		forwardFrames(conn, frames)
	}()
	for len(conn.getStripes()) < lane.getStripeCount(testRoundTrip) && conn.ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return conn, frames
}

func forwardFrames(conn *Conn, frames chan<- []byte) {
	for frame, err := conn.ReceiveFrame(); err == nil; frame, err = conn.ReceiveFrame() {
		frames <- frame
	}
}

func TestStripedFramesArriveInOrder(t *testing.T) {
	for _, lane := range []Lane{LaneClient, LaneConsensus} {
		conn, received := dialDistantServer(t, lane)
		source := rand.NewChaCha8([32]byte{1})
		sent := make([][]byte, 150)
		for index := range sent {
			sent[index] = make([]byte, rand.New(source).IntN(1<<(index%21)))
			_, _ = source.Read(sent[index])
			conn.SendFrame(sent[index])
		}
		for index, expected := range sent {
			if frame := <-received; !bytes.Equal(frame, expected) {
				t.Fatalf("frame %d on %s has %d bytes, expected the %d sent; cause: %v", index, lane, len(frame), len(expected), context.Cause(conn.ctx))
			}
		}
	}
}

func TestFailureOfOneStripeEndsTheConnection(t *testing.T) {
	conn, received := dialDistantServer(t, LaneClient)
	conn.getStripes()[3].closeSocket()
	if frame, isOpen := <-received; isOpen {
		t.Errorf("received frame %x, expected the end of the connection", frame)
	}
}

func encodeChunk(sequence int, payload []byte) []byte {
	header := binary.BigEndian.AppendUint32(nil, uint32(sequence))
	return append(binary.BigEndian.AppendUint32(header, uint32(len(payload))), payload...)
}

// dialFirstStripe returns when the server has sent a marker, and so knows the token.
func dialFirstStripe(t *testing.T, endpoint Endpoint, lane Lane) (*stripe, joinToken) {
	identity, _ := newTestIdentity(t, "client")
	first := assert.RequireValue(identity.dialStripe(t.Context(), endpoint, lane))
	t.Cleanup(first.closeSocket)
	if err := first.readHeader(); err != nil {
		t.Fatal(err)
	}
	return first, assert.RequireValue(first.exportJoinToken())
}

func joinAs(t *testing.T, label string, endpoint Endpoint, token joinToken) (*stripe, error) {
	identity, _ := newTestIdentity(t, label)
	s := assert.RequireValue(identity.dialStripe(t.Context(), endpoint, laneStripe))
	t.Cleanup(s.closeSocket)
	assert.RequireValue(s.tlsConn.Write(token[:]))
	return s, s.readHeader()
}

func TestReorderedAndDuplicatedChunksAreReassembled(t *testing.T) {
	received := make(chan []byte, 1)
	endpoint := startDistantServer(t, testRoundTrip, func(conn *Conn) { forwardFrames(conn, received) })
	first, token := dialFirstStripe(t, endpoint, LaneClient)
	stripes := []*stripe{first}
	for range 3 {
		stripes = append(stripes, assert.RequireValue(joinAs(t, "client", endpoint, token)))
	}
	source := rand.NewChaCha8([32]byte{2})
	expected := make([]byte, 2000)
	_, _ = source.Read(expected)
	streams := make([][]byte, len(stripes))
	for sequence, payload := range slices.Collect(slices.Chunk(append(binary.BigEndian.AppendUint32(nil, 2000), expected...), 3)) {
		mask := 1 + rand.New(source).IntN(1<<len(stripes)-1)
		for index := range streams {
			if mask>>index&1 == 1 {
				streams[index] = slices.Concat(streams[index], encodeChunk(sequence, payload), encodeChunk(0, nil))
			}
		}
	}
	for index, s := range slices.Backward(stripes) {
		assert.RequireValue(s.tlsConn.Write(streams[index]))
	}
	if frame := <-received; !bytes.Equal(frame, expected) {
		t.Errorf("reassembled %x, expected %x", frame, expected)
	}
}

func TestJoinNeedsTokenKeyAndFreeSlot(t *testing.T) {
	endpoint := startDistantServer(t, testRoundTrip, echoFrames)
	_, token := dialFirstStripe(t, endpoint, LaneControl)
	for _, join := range []struct {
		name, label string
		token       joinToken
		isAdmitted  bool
	}{
		{"unknown token", "client", joinToken{}, false},
		{"another key", "other", token, false},
		{"second stripe", "client", token, true},
		{"third stripe", "client", token, true},
		{"fourth stripe", "client", token, true},
		{"fifth stripe", "client", token, false},
	} {
		if _, err := joinAs(t, join.label, endpoint, join.token); (err == nil) != join.isAdmitted {
			t.Errorf("%s: got error %v, expected admission to be %t", join.name, err, join.isAdmitted)
		}
	}
}

func TestSingleSocketLimitRefusesJoins(t *testing.T) {
	endpoint := startDistantServer(t, testRoundTrip, func(conn *Conn) {
		conn.SetLimits(Limits{IsSingleSocket: true})
		echoFrames(conn)
	})
	_, token := dialFirstStripe(t, endpoint, LaneClient)
	if _, err := joinAs(t, "client", endpoint, token); err == nil {
		t.Error("a stripe joined a connection with IsSingleSocket")
	}
}

// The frames that a server receives never hold more bytes than were sent to it.
func FuzzReceiveChunks(f *testing.F) {
	f.Add(slices.Concat(encodeChunk(0, []byte{0xff, 0xff, 0xff, 0xfe, 0, 0}), encodeChunk(0, nil), encodeChunk(1, []byte{0, 2, 'h', 'i'})), true)
	f.Add(encodeChunk(0, []byte{0, 0, 0, 2, 'h'}), false)
	f.Fuzz(func(t *testing.T, data []byte, isStriped bool) {
		received := make(chan []byte)
		endpoint := startServer(t, func(conn *Conn) {
			defer close(received)
			conn.reader.isStriped.Store(isStriped)
			conn.sendMarker(keepaliveMarker)
			forwardFrames(conn, received)
		})
		first, _ := dialFirstStripe(t, endpoint, LaneControl)
		go func() {
			_, _ = first.tlsConn.Write(data)
			_ = first.tlsConn.CloseWrite()
		}()
		receivedBytes := 0
		for frame := range received {
			receivedBytes += prefixSize + len(frame)
		}
		if receivedBytes > len(data) {
			t.Errorf("received %d bytes of frames from %d bytes", receivedBytes, len(data))
		}
	})
}
