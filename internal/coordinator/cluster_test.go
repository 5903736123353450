package coordinator_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/relay"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
)

// behavior handles one event of a party. It may alter, delay or drop it.
type behavior func(event *wire.SigningEvent, coordinator *transport.Conn)

// cluster is a coordinator, and seven relays with one signer each. A proxy with
// the party's key stands before each relay.
type cluster struct {
	*relaytest.Log
	t           testing.TB
	coordinator *coordinator.Coordinator
	registry    *prometheus.Registry
	logKey      *frost.GroupKey
	keys        []frost.GroupKey
	parties     [protocol.PartyCount + 1]struct { // by ID
		relay      *relay.Relay
		address    string
		stopSigner func()
		behavior   atomic.Pointer[behavior]
		// payoutCount counts the payout shares that were requested.
		payoutCount atomic.Int64
	}
	requestCount atomic.Int64
}

// startCluster returns once all pools can serve a session. route, if not nil,
// gives the address by which the coordinator reaches a party's address.
func startCluster(t testing.TB, route func(party protocol.PartyID, address string) string) *cluster {
	c := &cluster{Log: relaytest.NewLog(t, 2), t: t, registry: prometheus.NewRegistry()}
	c.RunCeremonies()
	for _, activation := range c.ListActivations() {
		if activation.IsLogKey {
			c.logKey = &activation.Keys[0]
		} else {
			c.keys = append(c.keys, activation.Keys...)
		}
	}
	identity := relaytest.NewIdentity(t, c.Secrets(1).ReplicaKey)
	config := coordinator.Config{
		Genesis: c.Genesis, Self: 1, Identity: identity, Logger: relaytest.Logger, Metrics: c.registry,
		GetLogKey: func() (*frost.GroupKey, bool) { return c.logKey, true },
	}
	for i, id := range protocol.AllParties.Members() {
		party := &c.parties[id]
		var endpoint transport.Endpoint
		party.relay, endpoint = relaytest.StartRelay(t, c.Log, id)
		party.address = endpoint.Address
		party.stopSigner = c.startSigner(id)
		config.Endpoints[i] = relaytest.ServeConnections(t, c.Secrets(id).ReplicaKey, func(conn *transport.Conn) {
			if upstream, err := identity.Dial(conn.Context(), endpoint, transport.LaneSigning); err == nil {
				c.runProxy(id, conn, upstream)
			}
		})
		if route != nil {
			config.Endpoints[i].Address = route(id, config.Endpoints[i].Address)
		}
	}
	c.coordinator = coordinator.New(config)
	relaytest.StartService(t, c.coordinator.Run)
	for _, id := range protocol.AllParties.Members() {
		c.waitForPoolDepth(id, 2*wire.MaxSigningItems)
	}
	return c
}

func (c *cluster) startSigner(party protocol.PartyID) (stop func()) {
	_, stop = relaytest.StartSigner(c.t, c.Cluster, party, c.parties[party].address)
	return stop
}

func (c *cluster) runProxy(id protocol.PartyID, conn, upstream *transport.Conn) {
	party := &c.parties[id]
	go func() {
		for request := new(wire.SigningRequest); conn.Receive(request) == nil; {
			party.payoutCount.Add(int64(len(request.Indexes)))
			upstream.Send(request)
		}
	}()
	for {
		event := new(wire.SigningEvent)
		if upstream.Receive(event) != nil {
			return
		}
		if handle := party.behavior.Load(); handle != nil {
			(*handle)(event, conn)
		} else {
			conn.Send(event)
		}
	}
}

func (c *cluster) setBehavior(handle behavior, parties ...protocol.PartyID) {
	for _, party := range parties {
		c.parties[party].behavior.Store(&handle)
	}
}

func behaveHonestly(event *wire.SigningEvent, conn *transport.Conn) { conn.Send(event) }

// onResponse applies handle to responses and passes on all other events.
func onResponse(handle behavior) behavior {
	return func(event *wire.SigningEvent, conn *transport.Conn) {
		if event.GetResponse() == nil {
			conn.Send(event)
		} else {
			handle(event, conn)
		}
	}
}

func delayResponses(delay time.Duration) behavior {
	return onResponse(func(event *wire.SigningEvent, conn *transport.Conn) {
		time.AfterFunc(delay, func() { conn.Send(event) })
	})
}

var (
	dropResponses = onResponse(func(*wire.SigningEvent, *transport.Conn) {})
	refuseToSign  = onResponse(func(event *wire.SigningEvent, conn *transport.Conn) {
		event.GetResponse().Shares = nil
		conn.Send(event)
	})
	corruptShares = onResponse(func(event *wire.SigningEvent, conn *transport.Conn) {
		if shares := event.GetResponse().Shares; len(shares) > 0 {
			shares[len(shares)-frost.ShareSize] ^= 1
		}
		conn.Send(event)
	})
)

// appendRequests logs count new requests with messages of at least size bytes.
func (c *cluster) appendRequests(count, size int) (*wire.Checkpoint, []coordinator.Item) {
	items, records := make([]coordinator.Item, count), make([]storage.Record, count)
	for i := range items {
		message := fmt.Appendf(nil, "payout %d", c.requestCount.Add(1))
		message = append(message, make([]byte, max(size-len(message), 0))...)
		items[i] = coordinator.Item{Key: &c.keys[i%len(c.keys)], Holders: protocol.AllParties, Message: message}
		records[i] = relaytest.NewRequest(items[i].Key.PublicKey, message)
	}
	checkpoint := c.AppendRecords(records...)
	for i := range items {
		items[i].Index = checkpoint.Size - uint64(count-i)
	}
	return checkpoint, items
}

// signAndVerify checks the result of Sign with crypto/ed25519. Any goroutine may call it.
func (c *cluster) signAndVerify(checkpoint *wire.Checkpoint, items []coordinator.Item) *wire.Checkpoint {
	ctx, cancel := context.WithTimeout(c.t.Context(), relaytest.Timeout)
	defer cancel()
	signatures, published, err := c.coordinator.Sign(ctx, checkpoint, items)
	if err != nil || len(signatures) != len(items)*frost.SignatureSize {
		c.t.Errorf("Sign returned %d bytes for %d items, and error %v", len(signatures), len(items), err)
		return nil
	}
	for i, item := range items {
		if !ed25519.Verify(item.Key.PublicKey[:], item.Message, signatures[i*frost.SignatureSize:][:ed25519.SignatureSize]) {
			c.t.Errorf("signature of item %d is invalid", i)
		}
	}
	body := receipt.Checkpoint{Origin: c.Genesis.Origin, Size: published.Size, Root: [32]byte(published.Root)}.Body()
	if !ed25519.Verify(c.logKey.PublicKey[:], body, published.LogSignature) {
		c.t.Errorf("log signature at size %d is invalid", published.Size)
	}
	if published.Size < checkpoint.Size || published.Size == checkpoint.Size && !bytes.Equal(published.Root, checkpoint.Root) {
		c.t.Errorf("published size %d does not cover size %d", published.Size, checkpoint.Size)
	}
	return published
}

// signUntil signs new requests until condition is true.
func (c *cluster) signUntil(description string, condition func() bool) {
	c.t.Helper()
	relaytest.WaitUntil(c.t, description, func() bool {
		c.signAndVerify(c.appendRequests(3, 0))
		return c.t.Failed() || condition()
	})
}

// readMetric sums the series of a counter or gauge that have all labelValues.
func (c *cluster) readMetric(name string, labelValues ...string) (sum float64) {
	families, err := c.registry.Gather()
	if err != nil {
		c.t.Fatal(err)
	}
	for _, family := range families {
		if strings.TrimPrefix(family.GetName(), "custody_coordinator_") != name {
			continue
		}
		for _, metric := range family.Metric {
			matchCount := 0
			for _, label := range metric.Label {
				for _, value := range labelValues {
					if label.GetValue() == value {
						matchCount++
					}
				}
			}
			if matchCount == len(labelValues) {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return sum
}

func (c *cluster) waitForPoolDepth(party protocol.PartyID, depth int) {
	c.t.Helper()
	relaytest.WaitUntil(c.t, fmt.Sprintf("%s has %d commitments", party, depth), func() bool {
		return c.readMetric("pool_depth", party.String()) >= float64(depth)
	})
}

// checkBlame fails the test if a party outside faultyParties is charged with invalid data.
func (c *cluster) checkBlame(faultyParties protocol.PartySet) {
	c.t.Helper()
	for _, party := range (protocol.AllParties &^ faultyParties).Members() {
		_, invalidShares := c.coordinator.GetPartyStatus(party)
		if invalidShares > 0 || c.readMetric("faults_total", party.String(), "invalid_commitment") > 0 {
			c.t.Errorf("%s is blamed for invalid data that it did not send", party)
		}
	}
}
