// Package packetnet applies delay, loss and bounded queues to the packets of a cluster
// on one machine, so that the kernel's TCP reacts as on a real network. It works
// only in a private network namespace.
//
// Node S reaches the listeners of node D at 127.(100+S).0.(100+D), which is routed to a TUN
// device. Each packet returns to 127.0.0.1 from 127.(100+D).0.(100+S), so that its answer takes
// the opposite path. That exchange of bytes leaves the checksums valid.
package packetnet

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
)

const (
	nodeCount = devnet.Readers + 1
	// firstAddressByte stands for node 0 in an address.
	firstAddressByte = 100
	maxPacketSize    = 1500
	ipHeaderSize     = 20
	// deliveryInterval is the resolution of all delays.
	deliveryInterval = time.Millisecond
)

// Conditions are the initial properties of all links.
type Conditions struct {
	RoundTrip time.Duration
	// LossPercent applies in each direction.
	LossPercent float64
	// The bandwidths are in Mbit/s in each direction, or 0 for no limit.
	PartyBandwidth, ClientBandwidth int
}

// Reference is the network on which the service must keep its latency promise.
var Reference = Conditions{RoundTrip: 30 * time.Millisecond, LossPercent: 0.1, PartyBandwidth: 100, ClientBandwidth: 1000}

// Network is safe for concurrent use.
type Network struct {
	device    *os.File
	rawDevice syscall.RawConn
	startedAt time.Time
	stopped   chan struct{}
	closeOnce sync.Once
	workers   sync.WaitGroup

	mutex             sync.Mutex // guards the fields below
	random            *rand.Rand
	lossPercent       float64
	inbound, outbound [nodeCount]accessLink
	// paths is indexed by destination, and then by source.
	paths [nodeCount][nodeCount]path
}

// Start starts the namespace's only network. The caller must call Close.
func Start(conditions Conditions) (*Network, error) {
	device, err := openDevice()
	if err != nil {
		return nil, err
	}
	rawDevice, err := device.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, device.Close())
	}
	n := &Network{device: device, rawDevice: rawDevice, startedAt: time.Now(), stopped: make(chan struct{}), random: rand.New(rand.NewPCG(1, 1))}
	n.SetLoss(conditions.LossPercent)
	n.SetBandwidth(conditions.PartyBandwidth)
	n.inbound[devnet.Clients].megabitsPerSecond = conditions.ClientBandwidth
	n.outbound[devnet.Clients].megabitsPerSecond = conditions.ClientBandwidth
	for node := range nodeCount {
		for other := range node {
			n.SetRoundTrip(node, other, conditions.RoundTrip)
		}
		n.workers.Go(func() { n.deliverPackets(node) })
	}
	n.workers.Go(n.readPackets)
	return n, nil
}

// Close removes the device. Later calls do nothing.
func (n *Network) Close() {
	n.closeOnce.Do(func() {
		close(n.stopped)
		n.device.Close()
	})
	n.workers.Wait()
}

// GetLinkHost is the value of devnet.Options.GetLinkHost.
func GetLinkHost(from, to protocol.PartyID) string {
	return fmt.Sprintf("127.%d.0.%d", firstAddressByte+from, firstAddressByte+to)
}

// SetLoss changes the percentage of packets that each direction loses.
func (n *Network) SetLoss(percent float64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.lossPercent = percent
}

// SetRoundTrip changes the delay between two nodes.
func (n *Network) SetRoundTrip(first, second protocol.PartyID, roundTrip time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// A packet waits half an interval for its delivery, on average.
	delay := (roundTrip - deliveryInterval) / 2
	n.paths[first][second].delay, n.paths[second][first].delay = delay, delay
}

// SetBandwidth limits what each party sends, and what it receives; 0 removes the limits.
func (n *Network) SetBandwidth(megabitsPerSecond int) {
	for _, id := range protocol.AllParties.ListMembers() {
		n.SetPartyBandwidth(id, megabitsPerSecond)
	}
}

// SetPartyBandwidth is SetBandwidth for one party.
func (n *Network) SetPartyBandwidth(id protocol.PartyID, megabitsPerSecond int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.inbound[id].megabitsPerSecond, n.outbound[id].megabitsPerSecond = megabitsPerSecond, megabitsPerSecond
}

// SetBlackholed drops or passes every packet that node from sends to node to.
func (n *Network) SetBlackholed(from, to protocol.PartyID, isBlackholed bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.paths[to][from].isBlackholed = isBlackholed
}

// GetCounters returns the counters of a node's link.
func (n *Network) GetCounters(node protocol.PartyID) (inbound, outbound Counters) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.inbound[node].Counters, n.outbound[node].Counters
}

// CountThrottledBytes returns the number of bytes to party id that its bandwidth limit has delayed.
func (n *Network) CountThrottledBytes(id protocol.PartyID) int64 {
	inbound, _ := n.GetCounters(id)
	return inbound.QueuedByteCount
}

func (n *Network) readPackets() {
	buffer := make([]byte, maxPacketSize)
	for {
		size, err := n.device.Read(buffer)
		if err != nil {
			return
		}
		if isIPv4 := buffer[0]>>4 == 4; isIPv4 && size >= ipHeaderSize {
			n.sendPacket(bytes.Clone(buffer[:size]))
		}
	}
}

func (n *Network) sendPacket(data []byte) {
	sourceAddress, destinationAddress := [4]byte(data[12:]), [4]byte(data[16:])
	from, to := protocol.PartyID(destinationAddress[1]-firstAddressByte), protocol.PartyID(destinationAddress[3]-firstAddressByte)
	if from >= nodeCount || to >= nodeCount {
		return
	}
	destinationAddress[1], destinationAddress[3] = destinationAddress[3], destinationAddress[1]
	copy(data[12:], destinationAddress[:])
	copy(data[16:], sourceAddress[:])

	next := packet{data, time.Since(n.startedAt)}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	route := &n.paths[to][from]
	isSent := n.outbound[from].scheduleTransmission(&next)
	if isSent && !route.isBlackholed && n.random.Float64()*100 >= n.lossPercent {
		next.dueAt += route.delay
		route.packets = append(route.packets, next)
	}
}

func (n *Network) deliverPackets(node protocol.PartyID) {
	ticker := time.NewTicker(deliveryInterval)
	defer ticker.Stop()
	var queue []packet
	for {
		select {
		case <-n.stopped:
			return
		case <-ticker.C:
		}
		now := time.Since(n.startedAt)
		queue = n.appendArrivals(queue, node, now)
		// File.Write would make the nodes wait for each other. A failed write is a lost packet.
		_ = n.rawDevice.Control(func(descriptor uintptr) {
			for ; len(queue) > 0 && queue[0].dueAt <= now; queue = queue[1:] {
				_, _ = syscall.Write(int(descriptor), queue[0].data)
			}
		})
	}
}

// appendArrivals passes the packets that have reached node by now through its inbound queue, earliest first.
func (n *Network) appendArrivals(queue []packet, node protocol.PartyID, now time.Duration) []packet {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for {
		var earliest *path
		for from := range n.paths[node] {
			candidate := &n.paths[node][from]
			if len(candidate.packets) > 0 && (earliest == nil || candidate.packets[0].dueAt < earliest.packets[0].dueAt) {
				earliest = candidate
			}
		}
		if earliest == nil || earliest.packets[0].dueAt > now {
			return queue
		}
		next := earliest.packets[0]
		earliest.packets = earliest.packets[1:]
		if n.inbound[node].scheduleTransmission(&next) {
			queue = append(queue, next)
		}
	}
}
