package byzantine

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// Proxy is the Byzantine half of one party.
type Proxy struct {
	Behaviors
	config  Config
	replica *config.Replica
	// cosigners holds the configuration of each faulty party, ascending by party.
	cosigners []*config.Replica
	signerKey ed25519.PrivateKey
	clusterID protocol.Digest
	logger    *slog.Logger
	// identities maps a public key to the TLS identity that poses as its holder.
	identities   map[string]*transport.Identity
	submitterKey ed25519.PrivateKey

	// lastVote is the last vote that the replica sent.
	lastVote atomic.Pointer[consensus.Vote]
	// oldCertificate is the first certificate that the replica sent.
	oldCertificate atomic.Pointer[consensus.Certificate]
	// cosignedSize is the last size for which the proxy cosigned a false root.
	cosignedSize atomic.Uint64
	// shortestFeed holds the fewest ceremony entries that the replica has proven to its signer.
	shortestFeed atomic.Pointer[wire.CeremonyFeed]
	// refusedForgeryCount selects the next element of forgeries.
	refusedForgeryCount atomic.Int64
	// offers maps the digest of each envelope that the proxy made to a function that sends it.
	offers sync.Map
	// broadcastDigests has a key for each envelope that an honest client sent during ProposeLate.
	broadcastDigests sync.Map
	// voteEvents maps a consensus.Subject to the Event that an honest vote on it is.
	voteEvents sync.Map

	linkMutex sync.Mutex // guards links
	links     map[*link]bool

	throttle voteThrottle

	rewriteMutex sync.Mutex // guards rewrites
	// rewrites maps the digest of each block that the replica proposed to what the peers get.
	rewrites map[protocol.Digest]*rewrittenProposal
}

// NewProxy loads the keys that configuration names. The proxy serves only the replica's current epoch.
func NewProxy(configuration Config, logger *slog.Logger) (*Proxy, error) {
	replica, replicaErr := config.LoadReplica(configuration.ReplicaConfig)
	signer, signerErr := config.LoadSigner(configuration.SignerConfig)
	submitterKey, submitterErr := config.LoadPrivateKey(configuration.SubmitterKeyFile)
	if err := errors.Join(replicaErr, signerErr, submitterErr); err != nil {
		return nil, err
	}
	p := &Proxy{
		config: configuration, replica: replica, signerKey: signer.SignerKey, clusterID: replica.Membership.ComputeEpochID(), logger: logger,
		submitterKey: submitterKey,
		identities:   make(map[string]*transport.Identity), links: make(map[*link]bool), rewrites: make(map[protocol.Digest]*rewrittenProposal),
	}
	p.lastVote.Store(new(consensus.Vote))
	p.cosigners = []*config.Replica{replica}
	for _, path := range configuration.ColludingConfigs {
		colludingParty, err := config.LoadReplica(path)
		if err != nil {
			return nil, err
		}
		p.cosigners = append(p.cosigners, colludingParty)
	}
	slices.SortFunc(p.cosigners, func(a, b *config.Replica) int { return cmp.Compare(a.Party, b.Party) })
	keys := append([]ed25519.PrivateKey{signer.SignerKey, submitterKey, configuration.FaultySubmitterKey}, configuration.OtherSubmitterKeys...)
	for _, path := range configuration.PeerKeyFiles {
		secrets, err := config.LoadSecrets(path, "", config.RoleReplica)
		if err != nil {
			return nil, err
		}
		keys = append(keys, secrets.GetPrivateKey())
	}
	for _, key := range keys {
		identity, err := transport.NewIdentity(key)
		if err != nil {
			return nil, err
		}
		p.identities[string(key.Public().(ed25519.PublicKey))] = identity.BindToEpoch(replica.Membership.Epoch, nil)
	}
	return p, nil
}

func (p *Proxy) getIdentity(party protocol.PartyID) *transport.Identity {
	return p.identities[string(p.replica.Membership.GetParty(party).ReplicaKey)]
}

func (p *Proxy) getInnerEndpoint() transport.Endpoint { return p.replica.Endpoints[p.replica.Party-1] }

// Run serves until ctx ends.
func (p *Proxy) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	listen := func(address string, identity *transport.Identity, handle func(*transport.Conn)) {
		group.Go(func() error {
			listener, err := net.Listen("tcp", address)
			if err == nil {
				identity.Serve(ctx, listener, p.logger, func(transport.Lane, ed25519.PublicKey) bool { return true }, handle)
			}
			return err
		})
	}
	self := p.replica.Party
	sockets := transport.NewSocketBudget(func() int { return p.config.MaxClientSockets })
	listen(p.config.ListenAddress, p.getIdentity(self), func(outer *transport.Conn) {
		if p.config.MaxClientSockets > 0 && outer.GetLane() == transport.LaneClient && !sockets.AddConnection(outer) {
			outer.Close()
			return
		}
		identity := p.identities[string(outer.GetPeerKey())]
		if identity == nil {
			identity = p.getIdentity(self) // An operator's key carries no authority.
		}
		if inner, err := identity.Dial(ctx, p.getInnerEndpoint(), outer.GetLane()); err == nil {
			peer, _ := p.replica.Membership.FindReplica(outer.GetPeerKey())
			p.serveLink(&link{peer: peer, inner: inner, outer: outer})
		}
	})
	for _, peer := range protocol.AllParties.Without(self).ListMembers() {
		listen(p.replica.Endpoints[peer-1].Address, p.getIdentity(peer), func(inner *transport.Conn) {
			endpoint := transport.Endpoint{Address: p.config.PeerAddresses[peer-1], Key: p.replica.Membership.GetParty(peer).ReplicaKey}
			if outer, err := p.getIdentity(self).Dial(ctx, endpoint, inner.GetLane()); err == nil {
				p.serveLink(&link{peer: peer, inner: inner, outer: outer, isDialedByReplica: true})
			}
		})
	}
	group.Go(func() error { return serveHTTP(ctx, p.config.PublicListenAddress, p.newPublicHandler()) })
	group.Go(func() error { return serveHTTP(ctx, p.config.ControlAddress, p.newControlHandler()) })
	group.Go(func() error { p.sendEnvelopesToLeader(ctx); return nil })
	group.Go(func() error { p.floodPeers(ctx); return nil })
	group.Go(func() error { p.floodStores(ctx); return nil })
	group.Go(func() error { p.sendThrottledVotes(ctx); return nil })
	return group.Wait()
}

func serveHTTP(ctx context.Context, address string, handler http.Handler) error {
	server := &http.Server{Addr: address, Handler: handler}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// newControlHandler serves PUT /behaviors, and the counts so far at GET /events.
func (p *Proxy) newControlHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /behaviors", func(response http.ResponseWriter, request *http.Request) {
		var behaviors []Behavior
		if err := json.NewDecoder(request.Body).Decode(&behaviors); err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		p.SetBehaviors(behaviors)
	})
	mux.HandleFunc("GET /events", func(response http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(response).Encode(p.GetEventCounts())
	})
	return mux
}
