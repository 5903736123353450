package transfer

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// readChain fetches all of expected, and returns the number of calls of FetchHeaders.
func readChain(t *testing.T, client *Service, membership *protocol.Membership, expected *testChain) (callCount int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reader := client.NewHeaderReader(membership)
	for height := uint64(1); height <= uint64(len(expected.blocks)); callCount++ {
		blocks, err := reader.FetchHeaders(ctx, height)
		assert.RequireNoError(t, err)
		var locations []protocol.EnvelopeLocation
		for _, finalized := range blocks {
			genuine := expected.blocks[height-1]
			if finalized.Block.ComputeDigest() != genuine.Block.ComputeDigest() {
				t.Fatalf("block %d is %+v, expected %+v", height, finalized.Block, genuine.Block)
			}
			if finalized.Certificate != nil && (height <= membership.Switch.Height || !bytes.Equal(finalized.Certificate, genuine.Certificate)) {
				t.Fatalf("block %d has a certificate that is false or of an ended epoch", height)
			}
			for position, ref := range finalized.Block.Envelopes {
				locations = append(locations, protocol.EnvelopeLocation{Height: height, Position: position, EnvelopeRef: ref})
			}
			height++
		}
		for len(locations) > 0 {
			envelopes, err := client.FetchEnvelopes(ctx, locations[:min(len(locations), 100)])
			assert.RequireNoError(t, err)
			for i, envelope := range envelopes {
				if location := locations[i]; !bytes.Equal(envelope.Frame, expected.frames[location.Height-1][location.Position]) {
					t.Fatalf("envelope %d of block %d differs", location.Position, location.Height)
				}
			}
			locations = locations[len(envelopes):]
		}
	}
	return callCount
}

func TestTwoFaultyServersGetFewRequests(t *testing.T) {
	chain := new(testChain).appendBlocks(identities.Genesis, "genuine", 2500, 2, 50)
	for name, alter := range map[string]func(*wire.StoreResponse) bool{
		"silent": func(*wire.StoreResponse) bool { return false },
		"slow":   func(*wire.StoreResponse) bool { time.Sleep(time.Second); return true },
		"empty":  func(response *wire.StoreResponse) bool { response.Reset(); return true },
		"short": func(response *wire.StoreResponse) bool {
			response.Frames, response.Headers = response.Frames[:min(len(response.Frames), 1)], response.Headers[:min(len(response.Headers), 100)]
			return true
		},
		"false content": func(response *wire.StoreResponse) bool {
			for _, frame := range response.Frames {
				frame[len(frame)-1] ^= 1
			}
			for _, header := range response.Headers[:min(len(response.Headers), 1)] {
				header.Block[len(header.Block)-10] ^= 1
			}
			return true
		},
		"false certificates": func(response *wire.StoreResponse) bool {
			for _, header := range response.Headers[:max(len(response.Headers)-1, 0)] {
				header.Certificate = []byte("false")
			}
			response.Frames = append(response.Frames, nil)
			return true
		},
		"no last certificate": func(response *wire.StoreResponse) bool {
			response.Headers, response.Frames = response.Headers[:max(len(response.Headers)-1, 0)], nil
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			var faultyCount, honestCount atomic.Int64
			client := startClient(t, identities.Genesis, func(party protocol.PartyID, conn *transport.Conn) {
				serveAltered(conn, chain, func(response *wire.StoreResponse) bool {
					if party > protocol.MaxFaulty {
						// A faulty server that answers at once is the fastest.
						time.Sleep(5 * time.Millisecond)
						honestCount.Add(1)
						return true
					}
					faultyCount.Add(1)
					return alter(response)
				})
			})
			readChain(t, client, identities.Genesis, chain)
			if faulty, honest := faultyCount.Load(), honestCount.Load(); faulty == 0 || 2*faulty > honest {
				t.Fatalf("the two faulty servers got %d requests and the four honest ones %d, expected some, but a smaller share", faulty, honest)
			}
		})
	}
}

func TestOneServerWithTheDataSuffices(t *testing.T) {
	chain := new(testChain).appendBlocks(identities.Genesis, "genuine", 10, 1, 1)
	client := startClient(t, identities.Genesis, func(party protocol.PartyID, conn *transport.Conn) {
		switch {
		case party <= protocol.MaxFaulty:
			serveAltered(conn, chain, func(*wire.StoreResponse) bool { return false })
		case party < 6:
			serveStore(conn, new(testChain))
		default:
			serveStore(conn, chain)
		}
	})
	readChain(t, client, identities.Genesis, chain)
}

// The envelopes of a finalized block may be only in spools, and the mempool asks for them once the range has failed.
func TestRangeThatFourPeersLackDoesNotWaitForSilentOnes(t *testing.T) {
	chain := new(testChain).appendBlocks(identities.Genesis, "genuine", 1, 1, 1)
	client := startClient(t, identities.Genesis, func(party protocol.PartyID, conn *transport.Conn) {
		serveAltered(conn, new(testChain), func(*wire.StoreResponse) bool { return party > protocol.MaxFaulty })
	})
	locations := []protocol.EnvelopeLocation{{Height: 1, EnvelopeRef: chain.blocks[0].Block.Envelopes[0]}}
	if _, err := client.FetchEnvelopes(t.Context(), locations); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("the fetch returned %v, expected %v", err, ErrUnavailable)
	}
}

// The first peer has returned together with this party, and says late that it lacks the range.
func TestLateEmptyResponseDoesNotRepeatAnOpenHedge(t *testing.T) {
	const first, hedged protocol.PartyID = 1, 2
	f := fetch{service: New(discardLogger, nil), lastAsked: hedged}
	lacksRange := func(*wire.StoreResponse) (completeness, error) { return absent, nil }
	for _, party := range []protocol.PartyID{first, hedged} {
		f.acceptResponse(reply{party: party}, lacksRange)
		if expected := party == hedged; f.isHedgeDue != expected {
			t.Errorf("isHedgeDue is %t after the empty response of %s, expected %t", f.isHedgeDue, party, expected)
		}
	}
}

func TestResponseContinuesToTheNextCertificate(t *testing.T) {
	chain := new(testChain).appendBlocks(identities.Genesis, "genuine", 3*headersPerResponse, 0, 3*headersPerResponse)
	client := startClient(t, identities.Genesis, func(_ protocol.PartyID, conn *transport.Conn) { serveStore(conn, chain) })
	if callCount := readChain(t, client, identities.Genesis, chain); callCount != 1 {
		t.Fatalf("the blocks of one certificate took %d calls, expected 1", callCount)
	}
}

func TestRetiredKeysProveNothing(t *testing.T) {
	chain, membership := new(testChain), identities.Genesis
	for _, blockCount := range []int{2*headersPerResponse + 5, 1} {
		last := chain.appendBlocks(membership, "genuine", blockCount, 1, 500).blocks[len(chain.blocks)-1].Block
		membership = membership.NewSuccessor(&membership.Parties)
		membership.Switch = protocol.Switch{Height: last.Height, View: last.View, BlockDigest: last.ComputeDigest()}
	}
	chain.appendBlocks(membership, "genuine", 10, 1, 1)
	forged := new(testChain).appendBlocks(identities.Genesis, "forged", len(chain.blocks), 1, 500)
	var isHonestServerAbsent atomic.Bool
	client := startClient(t, membership, func(party protocol.PartyID, conn *transport.Conn) {
		if party < 6 {
			serveStore(conn, forged)
			return
		}
		serveAltered(conn, chain, func(response *wire.StoreResponse) bool {
			if isHonestServerAbsent.Load() {
				response.Reset()
			}
			return true
		})
	})
	readChain(t, client, membership, chain)
	isHonestServerAbsent.Store(true)
	for _, height := range []uint64{1, membership.Switch.Height, membership.Switch.Height + 1} {
		if blocks, err := client.NewHeaderReader(membership).FetchHeaders(t.Context(), height); !errors.Is(err, ErrUnavailable) {
			t.Fatalf("at height %d, %d forged blocks were accepted with error %v, expected %v", height, len(blocks), err, ErrUnavailable)
		}
	}
}

// After a pause the honest peers have closed their connections. Faulty ones need not have.
func TestFetchWaitsForPeersThatReconnect(t *testing.T) {
	chain := new(testChain).appendBlocks(identities.Genesis, "genuine", 1, 1, 1)
	locations := []protocol.EnvelopeLocation{{Height: 1, EnvelopeRef: chain.blocks[0].Block.Envelopes[0]}}
	var hasDisconnected [protocol.PartyCount + 1]atomic.Bool
	client := startClient(t, identities.Genesis, func(party protocol.PartyID, conn *transport.Conn) {
		switch {
		case party <= protocol.MaxFaulty:
			serveStore(conn, new(testChain))
		case hasDisconnected[party].Swap(true):
			serveStore(conn, chain)
		default:
			_, _ = conn.ReceiveFrame()
		}
	})
	if _, err := client.FetchEnvelopes(t.Context(), locations); err != nil {
		t.Fatalf("the fetch returned %v, expected the envelope of a peer that has reconnected", err)
	}
}

// Two peers trickle their responses, and a third has returned together with this party.
func TestThreeSlowPeersDoNotDelayAHedge(t *testing.T) {
	service, now := New(discardLogger, nil), time.Now()
	for i, latency := range []time.Duration{maxSilence, maxSilence, maxSilence, defaultLatency / 2, defaultLatency, 2 * defaultLatency} {
		service.peers[i+1] = peer{conn: new(transport.Conn), latency: latency, measuredAt: now}
	}
	if actual := service.getUsualLatency(now); actual != 2*defaultLatency {
		t.Fatalf("the usual latency is %s, expected the %s of the slowest working peer", actual, 2*defaultLatency)
	}
}

// Eight ranges share a link of 12 Mbit/s, so each honest peer's response takes up to 3 s.
func TestCongestedLinkCausesNoHedgeByAge(t *testing.T) {
	const responseTime = 3 * time.Second
	service := New(discardLogger, nil)
	for party := protocol.PartyID(1); party < protocol.PartyCount; party++ {
		service.peers[party] = peer{conn: new(transport.Conn), open: []openRequest{{sentAt: time.Now().Add(-responseTime)}}, leastRoundTrip: 30 * time.Millisecond}
		service.deliverResponse(party, nil)
	}
	if maxAge := maxAgeFactor * service.getUsualLatency(service.peers[1].measuredAt); maxAge <= responseTime || maxAge+2*maxAge >= fetchTimeout {
		t.Errorf("a request is hedged after %s, expected more than %s, and time for two hedges", maxAge, responseTime)
	}
}

// receiveResponses gives each peer a response after each of the delays.
func receiveResponses(service *Service, delays ...time.Duration) {
	for _, delay := range delays {
		for party := protocol.PartyID(1); party < protocol.PartyCount; party++ {
			service.peers[party].conn = new(transport.Conn)
			service.peers[party].open = []openRequest{{sentAt: time.Now().Add(-delay)}}
			service.deliverResponse(party, nil)
		}
	}
}

func TestDistantPeersAreNotTakenForCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 350 * time.Millisecond
		service := New(discardLogger, nil)
		receiveResponses(service, roundTrip, roundTrip)
		if actual := service.getUsualLatency(time.Now()); actual != roundTrip {
			t.Errorf("the usual latency is %s, expected the round trip of %s", actual, roundTrip)
		}
		receiveResponses(service, 3*time.Second, 3*time.Second)
		if actual := service.getUsualLatency(time.Now()); actual != congestedLatency {
			t.Errorf("the usual latency is %s after responses of 3 s, expected congestedLatency, %s", actual, congestedLatency)
		}
	})
}

func TestNewConnectionMeasuresTheRoundTrip(t *testing.T) {
	client := startClient(t, identities.Genesis, func(_ protocol.PartyID, conn *transport.Conn) { serveStore(conn, new(testChain)) })
	isMeasured := func() bool {
		client.mutex.Lock()
		defer client.mutex.Unlock()
		return client.getPathRoundTrip() > 0
	}
	for start := time.Now(); !isMeasured(); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("the round trip is unknown although no fetch has delayed the probes")
		}
	}
}

func TestHeaderResponsesStartSmallAndGrow(t *testing.T) {
	const envelopeCount = 20
	chain := new(testChain).appendBlocks(identities.Genesis, "genuine", 300, envelopeCount, 1)
	client := startClient(t, identities.Genesis, func(_ protocol.PartyID, conn *transport.Conn) { serveStore(conn, chain) })
	reader, blockSize := client.NewHeaderReader(identities.Genesis), len(chain.blocks[0].Block.Marshal())
	height := uint64(1)
	for _, byteLimit := range []int{firstHeaderBytes, 2 * firstHeaderBytes, 4 * firstHeaderBytes} {
		blocks, err := reader.FetchHeaders(t.Context(), height)
		assert.RequireNoError(t, err)
		if expected := (byteLimit + blockSize - 1) / blockSize; len(blocks) != expected || !reader.HasBacklog() {
			t.Errorf("the response has %d blocks, and HasBacklog is %t; expected %d and true", len(blocks), reader.HasBacklog(), expected)
		}
		// A pause of the test's process must not start another catch-up.
		height, reader.receivedAt = height+uint64(len(blocks)), time.Now().Add(time.Hour)
	}
	reader.receivedAt = time.Now().Add(-catchUpGap)
	if blocks := assert.RequireValue(reader.FetchHeaders(t.Context(), height)); len(blocks)*blockSize >= 2*firstHeaderBytes {
		t.Errorf("the next catch-up starts with %d blocks of %d bytes, expected about %d bytes", len(blocks), blockSize, firstHeaderBytes)
	}
	if blocks := assert.RequireValue(reader.FetchHeaders(t.Context(), 299)); len(blocks) != 2 || reader.HasBacklog() {
		t.Errorf("the last response has %d blocks, and HasBacklog is %t; expected 2 and false", len(blocks), reader.HasBacklog())
	}
}
