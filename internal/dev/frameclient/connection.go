package frameclient

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/receipt"
)

const (
	initialWindowSize = 65535
	headerTableSize   = 4096
	maxFrameSize      = 16 << 10
	// receiveWindowSize is that of net/http's client.
	receiveWindowSize = 1 << 30
	socketBufferSize  = 64 << 10
)

var errTimeout = client.Errorf(client.CodeUnavailable, "POST /v1/sign: %w", context.DeadlineExceeded)

type call struct {
	requestBody []byte
	finish      func(*receipt.Receipt, error)
	timer       *time.Timer
	// streamID is 0 until the call is sent.
	streamID uint32
	isEnded  bool

	status       int
	retryAfter   string
	responseBody []byte
}

type connection struct {
	host, authorization string
	socket              *bufferedSocket
	framer              *http2.Framer

	mutex sync.Mutex // guards the fields below, and those of every call
	// hasOutput is signalled when takeOutput may have something to return.
	hasOutput    sync.Cond
	unsent       []*call
	streams      map[uint32]*call
	nextStreamID uint32
	sendWindow   int
	// receivedSize is the size of the data since the latest WINDOW_UPDATE.
	receivedSize uint32
	// controlWrites each write one frame.
	controlWrites []func() error
	err           error
}

// bufferedSocket is below TLS, so each frame is a TLS record of its own, as with net/http's client.
type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader

	// mutex guards writer, because reading can make crypto/tls write an alert.
	mutex sync.Mutex
	// writer is nil during the handshake.
	writer *bufio.Writer
}

func (s *bufferedSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writer == nil {
		return s.Conn.Write(data)
	}
	return s.writer.Write(data)
}

func (s *bufferedSocket) flushOutput() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writer.Flush()
}

func dialConnection(ctx context.Context, gatewayURL *url.URL, authorization string, tlsConfig *tls.Config) (*connection, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", gatewayURL.Host)
	if err != nil {
		return nil, err
	}
	tlsConfig = cmp.Or(tlsConfig.Clone(), &tls.Config{})
	tlsConfig.ServerName, tlsConfig.NextProtos = gatewayURL.Hostname(), []string{"h2"}
	socket := &bufferedSocket{Conn: conn, reader: bufio.NewReaderSize(conn, socketBufferSize)}
	secured := tls.Client(socket, tlsConfig)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	socket.writer = bufio.NewWriterSize(conn, socketBufferSize)
	c := &connection{
		host: gatewayURL.Host, authorization: authorization, socket: socket, framer: http2.NewFramer(secured, secured),
		streams: map[uint32]*call{}, nextStreamID: 1, sendWindow: initialWindowSize,
	}
	c.hasOutput.L = &c.mutex
	c.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	// These writes only fill the buffer, which is flushed with the acknowledgement of the server's settings.
	_, _ = io.WriteString(secured, http2.ClientPreface)
	_ = c.framer.WriteSettings()
	_ = c.framer.WriteWindowUpdate(0, receiveWindowSize)
	go func() { c.failCalls(c.readFrames()) }()
	go func() { c.failCalls(c.writeFrames()) }()
	return c, nil
}

func (c *connection) startCall(started *call, timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		c.endCall(started, c.err)
		return
	}
	if timeout > 0 {
		started.timer = time.AfterFunc(timeout, func() { c.abandonCall(started) })
	}
	c.unsent = append(c.unsent, started)
	c.hasOutput.Signal()
}

func (c *connection) abandonCall(abandoned *call) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if streamID := abandoned.streamID; c.streams[streamID] != nil {
		c.queueControlWrite(func() error { return c.framer.WriteRSTStream(streamID, http2.ErrCodeCancel) })
	}
	c.endCall(abandoned, errTimeout)
}

func (c *connection) queueControlWrite(write func() error) {
	c.controlWrites = append(c.controlWrites, write)
	c.hasOutput.Signal()
}

// endCall finishes a call with err, or with its response if err is nil. It ignores a call that has ended.
func (c *connection) endCall(ended *call, err error) {
	if ended.isEnded {
		return
	}
	ended.isEnded = true
	delete(c.streams, ended.streamID)
	if ended.timer != nil {
		ended.timer.Stop()
	}
	if err != nil {
		go ended.finish(nil, err)
	} else {
		go func() { ended.finish(ended.decodeResponse(c.host)) }()
	}
}

func (c *call) decodeResponse(host string) (*receipt.Receipt, error) {
	if c.status != http.StatusOK {
		return nil, gatewayclient.ReadProblem(host, c.status, c.retryAfter, bytes.NewReader(c.responseBody))
	}
	decoded := &receipt.Receipt{}
	if err := json.Unmarshal(c.responseBody, decoded); err != nil {
		return nil, client.Errorf(client.CodeUnavailable, "decode the gateway's response: %w", err)
	}
	return decoded, nil
}

func (c *connection) failCalls(cause error) {
	_ = c.socket.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil {
		c.err = client.Errorf(client.CodeUnavailable, "connection to %s: %w", c.host, cause)
	}
	for _, failed := range c.unsent {
		c.endCall(failed, c.err)
	}
	for _, failed := range c.streams {
		c.endCall(failed, c.err)
	}
	c.hasOutput.Signal()
}
