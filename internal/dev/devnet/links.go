package devnet

import (
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/delayproxy"
	"github.com/purlane/custody/internal/protocol"
)

// The nodes that are no parties.
const (
	// Clients stands for the gateway and every SDK.
	Clients protocol.PartyID = 0
	// Readers stands for the users of the public log API.
	Readers protocol.PartyID = protocol.PartyCount + 1
)

// maxRoundTrip keeps the TCP and TLS handshakes inside the transport's timeout.
const maxRoundTrip = 500 * time.Millisecond

// links holds, at [from][to], the proxy through which node from dials party to.
// The proxies of Clients listen on the genesis addresses, so that any SDK uses
// them; without Options.LinkProxies the parties share them too.
type links [protocol.PartyCount + 1][protocol.PartyCount + 1]*delayproxy.Proxy

// networkInterfaces holds each node's bandwidth limits.
type networkInterfaces [protocol.PartyCount + 1]struct{ inbound, outbound delayproxy.Bottleneck }

func (l *links) startProxies(ports portRange, options *Options, interfaces *networkInterfaces) error {
	for _, to := range protocol.AllParties.ListMembers() {
		for from := range protocol.PartyID(len(l)) {
			address := "127.0.0.1:0"
			if from == Clients {
				address = ports.getPartyAddress(to, replicaOffset)
			} else if from == to || !options.LinkProxies {
				continue
			}
			proxy, err := delayproxy.Listen(address, ports.getAddress(proxiedOffset+int(to)), delayproxy.Bottlenecks{
				delayproxy.Upstream:   {&interfaces[from].outbound, &interfaces[to].inbound},
				delayproxy.Downstream: {&interfaces[to].outbound, &interfaces[from].inbound},
			})
			if err != nil {
				return err
			}
			proxy.SetRoundTrip(options.RoundTrip)
			l[from][to] = proxy
		}
	}
	return nil
}

// getPartyAddresses returns the addresses that party from dials in place of those in the genesis.
func (n *Network) getPartyAddresses(from protocol.PartyID) config.PartyAddresses {
	addresses := make(config.PartyAddresses)
	for _, to := range protocol.AllParties.Without(from).ListMembers() {
		if proxy := n.links[from][to]; proxy != nil {
			addresses[to.String()] = proxy.GetAddress()
		} else if host := n.options.GetLinkHost(from, to); host != localHost {
			addresses[to.String()] = n.ports.getLinkAddress(host, to, replicaOffset)
		}
	}
	return addresses
}

func (l *links) closeProxies() {
	for from := range l {
		for _, proxy := range l[from] {
			if proxy != nil {
				proxy.Close()
			}
		}
	}
}

// visitProxies calls visit for each proxy between the nodes from and to, with
// the direction in which it carries bytes from from to to.
func (n *Network) visitProxies(from, to protocol.PartyID, visit func(*delayproxy.Proxy, delayproxy.Direction)) {
	if !n.options.LinkProxies {
		panic("devnet: changing a link requires Options.LinkProxies")
	}
	if proxy := n.links[from][to]; proxy != nil {
		visit(proxy, delayproxy.Upstream)
	}
	if proxy := n.links[to][from]; proxy != nil {
		visit(proxy, delayproxy.Downstream)
	}
}

// SetRoundTrip changes the delay between two nodes, each a party or Clients.
// It requires Options.LinkProxies.
func (n *Network) SetRoundTrip(first, second protocol.PartyID, roundTrip time.Duration) {
	n.visitProxies(first, second, func(proxy *delayproxy.Proxy, _ delayproxy.Direction) { proxy.SetRoundTrip(roundTrip) })
}

// SetBandwidth limits what each party sends, and what it receives, to
// megabitsPerSecond; 0 removes the limits. It requires Options.LinkProxies.
func (n *Network) SetBandwidth(megabitsPerSecond int) {
	for _, id := range protocol.AllParties.ListMembers() {
		n.interfaces[id].inbound.SetBandwidth(megabitsPerSecond)
		n.interfaces[id].outbound.SetBandwidth(megabitsPerSecond)
	}
}

// CountThrottledBytes returns the number of bytes to party id that its bandwidth limit has delayed.
func (n *Network) CountThrottledBytes(id protocol.PartyID) int64 {
	return n.interfaces[id].inbound.CountThrottledBytes()
}

// SetBlackholed stops or resumes everything that node from sends to node to,
// whichever of them dialed. It requires Options.LinkProxies.
func (n *Network) SetBlackholed(from, to protocol.PartyID, isBlackholed bool) {
	n.visitProxies(from, to, func(proxy *delayproxy.Proxy, direction delayproxy.Direction) {
		proxy.SetBlackholed(direction, isBlackholed)
	})
}

// SetIsolated blackholes or heals both directions between party id and every
// other node, Clients included. It requires Options.LinkProxies.
func (n *Network) SetIsolated(id protocol.PartyID, isIsolated bool) {
	for other := range protocol.PartyID(len(n.links)) {
		n.SetBlackholed(id, other, isIsolated)
		n.SetBlackholed(other, id, isIsolated)
	}
}
