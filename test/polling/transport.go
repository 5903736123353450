package polling

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
)

const maxBodySize = 32 << 20

// Transport is an http.RoundTripper for plain HTTP/1.1 that does its I/O on the
// calling goroutine, which takes less CPU time than http.Transport. It obeys
// the deadline of a request's context, but not its cancellation. It does not
// retry on a connection that the server has closed.
type Transport struct {
	mutex      sync.Mutex
	idleByHost map[string][]*connection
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
	host := request.URL.Host
	conn := t.takeIdleConnection(host)
	if conn == nil {
		address := host
		if request.URL.Port() == "" {
			address += ":80"
		}
		socket, err := new(net.Dialer).DialContext(request.Context(), "tcp", address)
		if err != nil {
			return nil, err
		}
		conn = &connection{Conn: socket, reader: bufio.NewReaderSize(socket, 2048)}
	}
	response, err := conn.exchangeRequest(request)
	if err != nil || response.Close {
		return response, errors.Join(err, conn.Close())
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.idleByHost == nil {
		t.idleByHost = map[string][]*connection{}
	}
	t.idleByHost[host] = append(t.idleByHost[host], conn)
	return response, nil
}

func (t *Transport) takeIdleConnection(host string) *connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	idle := t.idleByHost[host]
	if len(idle) == 0 {
		return nil
	}
	t.idleByHost[host] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

// CloseIdleConnections closes the connections that are not in use.
func (t *Transport) CloseIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, idle := range t.idleByHost {
		for _, conn := range idle {
			conn.Close()
		}
	}
	t.idleByHost = nil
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
