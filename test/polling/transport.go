package polling

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
)

const maxBodySize = 32 << 20

// Transport is an http.RoundTripper for plain HTTP/1.1 that does its I/O on the
// calling goroutine, which takes less CPU time than http.Transport. It obeys
// the deadline of a request's context, but its cancellation only until it sends. Like
// http.Transport, it repeats a request on a new connection if the server has closed an idle one.
type Transport struct {
	// ConnectionsPerHost is the limit beyond which requests wait. The default is 1.
	ConnectionsPerHost int

	mutex sync.Mutex
	// poolByHost holds the idle connections, and nil for each that may be opened.
	poolByHost map[string]chan *connection
}

type connection struct {
	net.Conn
	reader  *bufio.Reader
	request []byte
}

// RoundTrip sends a GET without headers and reads the whole response.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != "http" || request.Method != http.MethodGet {
		return nil, fmt.Errorf("request is %s %s, expected GET over plain HTTP", request.Method, request.URL)
	}
	pool := t.getPool(request.URL.Host)
	var conn *connection
	select {
	case conn = <-pool:
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	defer func() { pool <- conn }()
	for isNew := conn == nil; ; isNew = true {
		if isNew {
			address := net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), "80"))
			socket, err := new(net.Dialer).DialContext(request.Context(), "tcp", address)
			if err != nil {
				return nil, err
			}
			conn = &connection{Conn: socket, reader: bufio.NewReaderSize(socket, 2048)}
		}
		response, err := conn.exchangeRequest(request)
		if err != nil || response.Close {
			conn.Close()
			conn = nil
		}
		if isClosed := errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE); isNew || !isClosed {
			return response, err
		}
	}
}

func (t *Transport) getPool(host string) chan *connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.poolByHost == nil {
		t.poolByHost = map[string]chan *connection{}
	}
	if t.poolByHost[host] == nil {
		pool := make(chan *connection, max(t.ConnectionsPerHost, 1))
		for range cap(pool) {
			pool <- nil
		}
		t.poolByHost[host] = pool
	}
	return t.poolByHost[host]
}

// CloseIdleConnections closes the connections that are not in use.
func (t *Transport) CloseIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, pool := range t.poolByHost {
		for range cap(pool) {
			select {
			case conn := <-pool:
				if conn != nil {
					conn.Close()
				}
				pool <- nil
			default:
			}
		}
	}
}

func (c *connection) exchangeRequest(request *http.Request) (*http.Response, error) {
	deadline, _ := request.Context().Deadline()
	if err := c.SetDeadline(deadline); err != nil {
		return nil, err
	}
	c.request = fmt.Appendf(c.request[:0], "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", request.URL.RequestURI(), request.URL.Host)
	if _, err := c.Write(c.request); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.reader, request)
	if err != nil {
		return nil, err
	}
	if response.ContentLength < 0 || response.ContentLength > maxBodySize {
		return nil, fmt.Errorf("Content-Length is %d, expected 0 to %d", response.ContentLength, maxBodySize)
	}
	body := make([]byte, response.ContentLength)
	if _, err := io.ReadFull(response.Body, body); err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
