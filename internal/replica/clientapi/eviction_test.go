package clientapi

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/test/assert"
)

// connectClients returns count connections of "backend", each of another identity, after a Pong on each.
func (f *fixture) connectClients(count int) []client {
	clients := make([]client, count)
	for index := range clients {
		clients[index] = f.dialAs("backend")
		clients[index].exchangePing()
	}
	return clients
}

// dialWithClockLag connects as a client of "backend" that has just started, and whose clock is lag behind.
func (f *fixture) dialWithClockLag(lag time.Duration) *tls.Conn {
	key, now := protocoltest.DeriveKey("backend"), time.Now().Add(-lag)
	template := &x509.Certificate{SerialNumber: big.NewInt(now.UnixNano()), NotBefore: now}
	der := assert.RequireValue(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	conn := assert.RequireValue(tls.Dial("tcp", f.endpoint.Address, &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		NextProtos:   []string{string(transport.LaneClient)}, InsecureSkipVerify: true,
	}))
	f.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// waitForConnectionCount returns once the group with the given name has count connections.
func (f *fixture) waitForConnectionCount(name string, count int) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		f.mutex.Lock()
		hasCount := f.groups[name] != nil && len(f.groups[name].conns) == count
		f.mutex.Unlock()
		if hasCount {
			return
		}
	}
	f.t.Fatalf("the group %q did not reach %d connections", name, count)
}

func checkAllAreServed(t *testing.T, clients []client) {
	t.Helper()
	for index, c := range clients {
		if c.exchangePing() == nil {
			t.Errorf("connection %d was closed, expected all %d to be served", index, len(clients))
		}
	}
}

func TestStaleConnectionIsEvictedBeforeAnotherClient(t *testing.T) {
	for name, countBeforeRedial := range map[string]int{"the redial exceeds the limit": maxSubmitterConnections - 1, "a later client exceeds the limit": 1} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			identity := relaytest.NewIdentity(t, protocoltest.DeriveKey("backend"))
			connectClient := func() client {
				c := client{assert.RequireValue(identity.Dial(t.Context(), f.endpoint, transport.LaneClient)), t}
				c.exchangePing()
				return c
			}
			stale, earlier, redialed := connectClient(), f.connectClients(countBeforeRedial), connectClient()
			checkAllAreServed(t, slices.Concat(earlier, []client{redialed}, f.connectClients(maxSubmitterConnections-1-countBeforeRedial)))
			if stale.exchangePing() != nil {
				t.Error("the stale connection is served, expected it to be closed")
			}
		})
	}
}

func TestClientWithASlowClockEvictsNoConnection(t *testing.T) {
	f := startFixture(t)
	clients := f.connectClients(maxSubmitterConnections)
	_, _ = io.Copy(io.Discard, f.dialWithClockLag(time.Hour)) // It returns when the server closes the connection.
	checkAllAreServed(t, clients)
}

func TestClientWithASlowClockIsEvictedFirst(t *testing.T) {
	f := startFixture(t)
	clients := f.connectClients(maxSubmitterConnections - 1)
	f.dialWithClockLag(time.Hour)
	f.waitForConnectionCount("backend", maxSubmitterConnections)
	checkAllAreServed(t, append(clients, f.connectClients(1)...))
}

// dialRefused returns the refusal of a new client, or nil if it is served.
func (f *fixture) dialRefused(label string) *transport.Refusal {
	c := f.dialAs(label)
	if c.exchangePing() != nil {
		return nil
	}
	refusal, isRefusal := errors.AsType[*transport.Refusal](context.Cause(c.Context()))
	if !isRefusal {
		f.t.Fatalf("the connection ended with %v, expected a refusal", context.Cause(c.Context()))
	}
	return refusal
}

func TestRefusalNamesTheLimit(t *testing.T) {
	for socketLimit, expected := range map[int]transport.RefusalCause{2: transport.CauseNoSocket, 100: transport.CauseTooManyClients} {
		f := startFixture(t, func(server *Server) { server.sockets = transport.NewSocketBudget(func() int { return socketLimit }) })
		f.connectClients(min(socketLimit, maxSubmitterConnections))
		if refusal := f.dialRefused("backend"); refusal == nil || refusal.Cause != expected {
			t.Errorf("with %d sockets, the refusal is %#v, expected cause %d", socketLimit, refusal, expected)
		}
	}
}

// A client waits for at most transport.MaxRedialDelay, which is far below the idle timeout of the silent connections.
func TestClientsReplaceThoseOfAFailedHostAtTheirFirstRedial(t *testing.T) {
	f := startFixture(t)
	for range maxSubmitterConnections {
		f.dialWithClockLag(0) // It never sends anything.
	}
	f.waitForConnectionCount("backend", maxSubmitterConnections)
	failedAt := time.Now()
	if refusal := f.dialRefused("backend"); refusal != nil {
		time.Sleep(refusal.RedialDelay + time.Millisecond)
	}
	clients := f.connectClients(1)
	time.Sleep(time.Until(failedAt.Add(transport.MaxRedialDelay + 100*time.Millisecond)))
	checkAllAreServed(t, append(clients, f.connectClients(maxSubmitterConnections-2)...))
}
