package clientapi

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/descriptors"
	"github.com/purlane/custody/internal/platform/quota"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/relay"
	"github.com/purlane/custody/internal/replica/state"
)

const (
	maxRequestSize = protocol.MaxEnvelopeSize + 1<<10
	// maxOpenSubmissionBytes is shared by all submitters.
	maxOpenSubmissionBytes = 128 << 20
	// These apply to each submitter, over all its connections. The first also applies to each retired key.
	maxSubmitterConnections = wire.MaxSubmitterClients
	maxSubmitterQueuedBytes = 48 << 20
	maxConcurrentSubmits    = 16
	// uncheckedQueuedBytes spares most responses the visit of all their submitter's connections.
	uncheckedQueuedBytes = 32 << 10

	// A connection whose key is not an unrevoked submitter's can only submit
	// governance proposals or be refused. Few are kept, and not for long.
	maxAnonymousConnections = 64
	maxAnonymousSubmissions = 2
	maxAnonymousQueuedBytes = 512 << 10
	anonymousLifetime       = 2 * health.JobTimeout
	// Only maxLargeFrameSenders of those with unknown keys, and as many with retired (revoked or
	// rotated) keys, may have sent a frame above maxSmallFrameSize. That bounds their memory.
	maxSmallFrameSize    = 128 << 10
	maxLargeFrameSenders = 4

	// A client that gets the list of its granted keys fetches them all, which is up to 400 kB. So the list
	// goes to keyHintBurst clients at once and keyHintRate a second. The others fetch each key at its first use.
	keyHintBurst = 16
	keyHintRate  = 2

	// A client that derives no keys itself costs about 60 µs for each. A submitter's clients
	// together get derivedKeyRate a second, and one query's at once.
	derivedKeyRate = wire.MaxQueriedKeys

	// retiredKeyPrefix starts no submitter ID.
	retiredKeyPrefix = "retired/"
)

// Config holds the dependencies of a Server.
type Config struct {
	// Epoch is that of the connections. Machine can be in an earlier or a later one.
	Epoch    uint32
	Machine  *state.Machine
	Outcomes *Outcomes
	Relay    *relay.Relay
	// Submit starts the ordering of an envelope, and does not wait for it. It returns
	// nil for one that is held or applied already.
	Submit func(envelope *protocol.Envelope, reportOld func(positions []uint32)) (searchWait time.Duration, err error)
	// WatchEnvelope returns a channel that is closed once a peer has acknowledged the envelope.
	WatchEnvelope func(protocol.Digest) (acknowledged <-chan struct{}, stopWatching func())
	ReadEntry     func(index uint64) ([]byte, error)
	IsCaughtUp    func() bool
	// TakesEnvelopes is true from shortly before IsCaughtUp.
	TakesEnvelopes func() bool
	BuildReadiness func(clientKey ed25519.PublicKey) *wire.Readiness
	// WaitForHead returns once a checkpoint of size entries or more has five cosignatures.
	WaitForHead func(ctx context.Context, size uint64) (*wire.Checkpoint, error)
	// OrderSeconds records the time from a Submit to its outcome.
	OrderSeconds prometheus.Observer
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
}

// Server is safe for concurrent use.
type Server struct {
	config           Config
	submissionBudget *quota.Budget
	load             loadTable
	window           credit.Window
	sockets          *transport.SocketBudget
	keyHints         *rate.Limiter
	// derivations lets the key queries of all submitters use one core.
	derivations    *semaphore.Weighted
	socketWarnings rate.Sometimes
	clientWarnings rate.Sometimes
	failures       *prometheus.CounterVec

	overdraftDecoding *decodingLimiter

	mutex sync.Mutex // guards groups, the conns of each, and largeFrameSenders
	// groups is indexed by submitter ID, by retiredKeyPrefix and a retired key, or by "" for all unknown keys.
	groups map[string]*connectionGroup
	// largeFrameSenders holds the anonymous connections that last began a frame above
	// maxSmallFrameSize, oldest first, by hasRetiredKey. Some may have ended.
	largeFrameSenders map[bool][]*transport.Conn
}

// connectionGroup is the connections that share limits.
type connectionGroup struct {
	conns       []*transport.Conn // oldest first
	submits     *semaphore.Weighted
	derivedKeys *rate.Limiter
	unpaid      *unpaidLimiter
}

func newConnectionGroup() *connectionGroup {
	return &connectionGroup{
		submits: semaphore.NewWeighted(maxConcurrentSubmits), derivedKeys: rate.NewLimiter(derivedKeyRate, wire.MaxQueriedKeys), unpaid: newUnpaidLimiter(),
	}
}

// NewServer returns a server without connections.
func NewServer(config Config) *Server {
	server := &Server{
		config: config, submissionBudget: quota.NewBudget(maxOpenSubmissionBytes), groups: make(map[string]*connectionGroup),
		sockets: transport.NewSocketBudget(descriptors.GetReplicaConnectionLimit), socketWarnings: rate.Sometimes{Interval: time.Minute},
		keyHints: rate.NewLimiter(keyHintRate, keyHintBurst), derivations: semaphore.NewWeighted(1),
		overdraftDecoding: newDecodingLimiter(runtime.GOMAXPROCS(0)),
		largeFrameSenders: make(map[bool][]*transport.Conn), clientWarnings: rate.Sometimes{Interval: time.Minute},
		failures: promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "custody_client_failures_total", Help: "Client submissions that got no answer from finalized state.",
		}, []string{"reason"}),
	}
	server.registerCreditMetrics()
	// Each series starts at 0, so that a rate includes its first failure.
	for _, reason := range []wire.Failure_Reason{wire.Failure_REASON_BUSY, wire.Failure_REASON_UNAVAILABLE, wire.Failure_REASON_NOT_ADMITTED} {
		server.failures.WithLabelValues(formatReasonLabel(reason))
	}
	return server
}

// ServeConnection serves conn until it ends, and closes it.
func (s *Server) ServeConnection(conn *transport.Conn) {
	defer conn.Close()
	c := &connection{server: s, conn: conn, submitterID: s.findActiveSubmitter(conn.GetPeerKey()), submissions: make(map[uint64]*submission)}
	groupName := c.submitterID
	if _, hasOwner := s.config.Machine.FindKeyOwner(conn.GetPeerKey()); hasOwner && c.submitterID == "" {
		c.hasRetiredKey, groupName = true, retiredKeyPrefix+hex.EncodeToString(conn.GetPeerKey())
	}
	group, isBudgetFull := s.joinGroup(groupName, conn)
	if isBudgetFull {
		s.socketWarnings.Do(func() {
			s.config.Logger.Warn("refusing submitters' connections; raise the file descriptor limit", "socket_limit", descriptors.GetReplicaConnectionLimit())
		})
	} else if group == nil {
		s.clientWarnings.Do(func() {
			s.config.Logger.Warn("submitter has too many clients; the newest are refused", "submitter_id", groupName, "limit", maxSubmitterConnections)
		})
	}
	if group == nil {
		conn.Refuse(s.buildRefusal(groupName, isBudgetFull))
		return
	}
	conn.MarkAdmitted()
	c.group = group
	defer s.leaveGroup(c.group, conn)
	if c.submitterID == "" {
		conn.SetLimits(transport.Limits{
			MaxFrameSize: maxRequestSize, MaxQueuedBytes: maxAnonymousQueuedBytes, IsSingleSocket: true,
			OnFrameHeader: func(frameSize int) { s.limitLargeFrameSenders(c, frameSize) },
		})
		defer time.AfterFunc(anonymousLifetime, conn.Close).Stop()
	} else {
		conn.SetLimits(transport.Limits{
			MaxFrameSize: maxRequestSize, MaxQueuedBytes: maxSubmitterQueuedBytes, OnEnqueue: func() { s.limitQueuedBytes(c) },
		})
		// No party has a name with a slash.
		c.coordinator = s.config.Relay.AddCoordinator(conn, "submitter/"+c.submitterID)
		c.coordinator.OnUnpaidRefusal = c.chargeUnpaid
		defer c.coordinator.Close()
		c.credits = s.window.AddClient(c.submitterID)
		defer c.credits.Close()
	}
	err := c.receiveRequests()
	s.config.Logger.Debug("client connection ended", "submitter_id", c.submitterID, "error", err)
	conn.Close()
	c.runningSubmissions.Wait()
}

// AnnounceEpoch sends the proof of the next epoch to every submitter.
func (s *Server) AnnounceEpoch(proof []byte) {
	frame := transport.Marshal(&wire.ClientResponse{Body: &wire.ClientResponse_EpochProof{EpochProof: proof}})
	var conns []*transport.Conn
	s.mutex.Lock()
	for name, group := range s.groups {
		if name != "" && !strings.HasPrefix(name, retiredKeyPrefix) {
			conns = append(conns, group.conns...)
		}
	}
	s.mutex.Unlock() // Sending calls limitQueuedBytes.
	for _, conn := range conns {
		conn.SendFrame(frame)
	}
}

// findActiveSubmitter returns the unrevoked submitter that has clientKey, or "".
func (s *Server) findActiveSubmitter(clientKey ed25519.PublicKey) string {
	if id, found := s.config.Machine.FindSubmitter(clientKey); found && s.config.Machine.IsActiveSubmitter(clientKey) {
		return id
	}
	return ""
}

// joinGroup closes another connection if the group or the socket budget is full, or returns nil to refuse conn.
// Among unknown keys it closes the oldest, or idle ones could block an emergency freeze.
func (s *Server) joinGroup(name string, conn *transport.Conn) (_ *connectionGroup, isBudgetFull bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	group := s.groups[name]
	if group == nil {
		group = newConnectionGroup()
		s.groups[name] = group
	}
	evictedGroup := group
	var evicted *transport.Conn
	switch {
	case name != "" && len(group.conns) == maxSubmitterConnections:
		if evicted = selectEviction(group.conns, conn); evicted == nil {
			return nil, false
		}
	case len(group.conns) == maxAnonymousConnections:
		evicted = group.conns[0]
	}
	// The replica stops if it cannot open a file. An operator's connection needs no budget.
	isBudgetFull = name != "" && !s.sockets.AddConnection(conn)
	if isBudgetFull {
		if evicted == nil {
			evictedGroup, evicted = selectBudgetEviction(s.groups, name, conn)
		}
		if evicted == nil || !s.sockets.ReplaceConnection(evicted, conn) {
			return nil, true
		}
	}
	if evicted != nil {
		evicted.Close()
		evictedGroup.conns = slices.DeleteFunc(evictedGroup.conns, func(other *transport.Conn) bool { return other == evicted })
	}
	group.conns = append(group.conns, conn)
	return group, isBudgetFull
}

func (s *Server) leaveGroup(group *connectionGroup, conn *transport.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	group.conns = slices.DeleteFunc(group.conns, func(other *transport.Conn) bool { return other == conn })
}

// limitLargeFrameSenders closes the oldest sender of large frames, if a frame of
// frameSize bytes makes the anonymous c one more than maxLargeFrameSenders open ones.
func (s *Server) limitLargeFrameSenders(c *connection, frameSize int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	senders := s.largeFrameSenders[c.hasRetiredKey]
	if frameSize <= maxSmallFrameSize || slices.Contains(senders, c.conn) {
		return
	}
	senders = slices.DeleteFunc(senders, func(sender *transport.Conn) bool { return sender.Context().Err() != nil })
	if len(senders) == maxLargeFrameSenders {
		senders[0].Close()
		senders = slices.Delete(senders, 0, 1)
	}
	s.largeFrameSenders[c.hasRetiredKey] = append(senders, c.conn)
}

// limitQueuedBytes closes the connection with the most unread responses, if c has
// more than uncheckedQueuedBytes and those of its group exceed their limit.
func (s *Server) limitQueuedBytes(c *connection) {
	if c.conn.GetQueuedBytes() <= uncheckedQueuedBytes {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var slowest *transport.Conn
	var totalBytes, slowestBytes int
	for _, conn := range c.group.conns {
		if byteCount := conn.GetQueuedBytes(); conn.Context().Err() == nil {
			totalBytes += byteCount
			if byteCount > slowestBytes {
				slowest, slowestBytes = conn, byteCount
			}
		}
	}
	if totalBytes > maxSubmitterQueuedBytes {
		slowest.Close()
	}
}
