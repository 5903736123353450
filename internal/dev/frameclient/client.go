// Package frameclient sends single calls to a gateway as HTTP/2 frames. A call has no goroutine,
// so one process can stand for the many backends that overload a gateway. With net/http, a
// failed attempt costs the sender more CPU time than a signed call costs the gateway.
//
// It is for load tests: it does not reconnect, and it relies on the gateway's HTTP/2 settings.
package frameclient

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

const connectionCount = 8

// Client is safe for concurrent use.
type Client struct {
	connections []*connection
	sentCount   atomic.Uint64
}

// Dial connects to the gateway at baseURL, which must have the scheme https and a port. tlsConfig may be nil.
func Dial(ctx context.Context, baseURL, token string, tlsConfig *tls.Config) (*Client, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil || parsed.Scheme != "https" || parsed.Port() == "" {
		return nil, fmt.Errorf("gateway URL is %q, expected https://HOST:PORT", baseURL)
	}
	c := &Client{}
	for range connectionCount {
		opened, err := dialConnection(ctx, parsed, "Bearer "+strings.TrimSpace(token), tlsConfig)
		if err != nil {
			c.Close()
			return nil, fmt.Errorf("connect to %s: %w", parsed.Host, err)
		}
		c.connections = append(c.connections, opened)
	}
	return c, nil
}

// Close fails the calls in progress.
func (c *Client) Close() {
	for _, opened := range c.connections {
		_ = opened.socket.Close()
	}
}

// StartSigning calls POST /v1/sign, and resets the stream after timeout unless that is 0.
// It calls finish once, on another goroutine.
func (c *Client) StartSigning(request client.Request, timeout time.Duration, finish func(*receipt.Receipt, error)) {
	body, err := json.Marshal(&request)
	if err != nil {
		go finish(nil, client.Errorf(client.CodeInvalidRequest, "encode request: %w", err))
		return
	}
	c.connections[c.sentCount.Add(1)%connectionCount].startCall(&call{requestBody: body, finish: finish}, timeout)
}
