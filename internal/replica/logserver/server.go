// Package logserver serves one party's public log API: C2SP tlog-tiles, proofs,
// lookups and a status page. docs/reference/log-api.md is its reference.
//
// Anybody can send these requests, and they share the replica's machine with signing. So each class
// of readers has a budget of CPU time, bandwidth, threads and memory, and a request beyond it is
// refused. A request is charged an estimate of its cost, which does not grow when the machine is
// busy. At the connection limit, a new connection displaces an idle or stalled one.
package logserver

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/descriptors"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/tlog/cosign"
)

const (
	// maxConnections exceeds the 10,000 monitors of the target.
	maxConnections    = 16384
	maxHeaderBytes    = 8 << 10
	readTimeout       = 5 * time.Second
	writeTimeout      = 30 * time.Second
	idleTimeout       = 60 * time.Second
	retryAfterSeconds = "1"
	// minCompressedJSONSize selects the lists, which shrink to about a tenth, and not the proofs.
	minCompressedJSONSize = 8 << 10
	// archiveTimeout bounds the remote reads of one request, so that its 503 precedes the timeouts of the clients.
	archiveTimeout = 2500 * time.Millisecond
)

// Key is the public state of one payout key.
type Key struct {
	ID              string
	PublicKey       [32]byte
	ActivationIndex uint64
	// HeadIndex is the key's latest type 1 entry, or else ActivationIndex. It may
	// be above the published size.
	HeadIndex uint64
	Frozen    bool
}

// Source is the replica's state. Its methods must be safe for concurrent use.
type Source interface {
	// IsReady reports whether the replica is caught up.
	IsReady() bool
	// GetPublished returns the latest published checkpoint, or nil.
	GetPublished() (note []byte, size uint64)
	GetReport() status.Report
	// CanSign returns that field of the report, without examining the store's files.
	CanSign() bool
	FindKey(id string) (Key, bool)
	// ListKeys returns the keys of the namespace with prefix in activation order, or the independent keys if that is empty.
	ListKeys(prefix string, offset, limit int) []Key
	// FindNamespace finds only a namespace that has its root.
	FindNamespace(prefix string) (Namespace, bool)
	// GetPermissions returns those of the applied blocks, and SignState signs without a check.
	GetPermissions() governance.Permissions
	SignState(size uint64, stateHash [sha256.Size]byte) []byte
	IsProposalApplied(digest protocol.Digest) bool
	// DescribeKeyAccess also takes the name PREFIX* of a namespace.
	DescribeKeyAccess(id string) governance.KeyAccess
	ListVoids() governance.Voids
	// ListProposalIndexes and SignProposalList return the list for a size that is at most the published one.
	ListProposalIndexes(size uint64) []uint64
	SignProposalList(size uint64) cosign.ProposalList
	// SignSummary describes the applied blocks, which include all entries below size.
	SignSummary(size uint64) governance.Summary
	// SignAbsence signs without a check.
	SignAbsence(size uint64, requestID string) cosign.Absence
	// SignSizeStatement states the size of the whole tree, published or not.
	SignSizeStatement(challenge cosign.Challenge) cosign.SizeStatement
}

// Server is the http.Handler of the public log API.
type Server struct {
	view atomic.Pointer[view]
	// storeMutex is held for reading while a response is computed.
	storeMutex sync.RWMutex

	logger  *slog.Logger
	bundles *bundleCache
	history sizeHistory
	// Both caches encode each revision of the permissions once.
	publicState, compressedPermissions permissionsCache
	responses                          *prometheus.CounterVec

	// Tiles have their own budget, and yield to chains, so that audits cannot starve monitors.
	proofAdmission, chainAdmission, bulkAdmission *admission
}

// view is what one request reads from. The budgets and caches of Server outlive it.
type view struct {
	*Server
	store *storage.Store
	// reader has ReachLocal, except in the copy for a request that has needed archived data.
	reader     *storage.Reader
	source     Source
	membership *protocol.Membership
}

// New returns a server of the log in store. metrics may be nil, and a bandwidth
// of 0 is unlimited.
func New(store *storage.Store, source Source, membership *protocol.Membership, bandwidth config.PublicBandwidth, logger *slog.Logger, metrics prometheus.Registerer) *Server {
	s := &Server{
		logger:         logger.With("origin", membership.Origin),
		proofAdmission: newAdmission(proofCPUShare, bandwidth.ProofMbit),
		chainAdmission: newAdmission(bulkCPUShare, bandwidth.BulkMbit),
		bulkAdmission:  newAdmission(bulkCPUShare, bandwidth.BulkMbit),
		bundles:        newBundleCache(),
		responses: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "custody_log_responses_total",
			Help: "Responses of the public log API, by route and HTTP status.",
		}, []string{"route", "status"}),
	}
	s.chainAdmission.lowerPriority = s.bulkAdmission
	s.SetSource(store, source, membership)
	return s
}

// SetSource applies to the requests that follow. store may be nil while source has no
// published checkpoint. Every store must hold the same log. If the store changes, SetSource
// waits for the requests that read the previous one, so that the caller can close it.
func (s *Server) SetSource(store *storage.Store, source Source, membership *protocol.Membership) {
	if previous := s.view.Load(); previous != nil && previous.store != store {
		s.storeMutex.Lock()
		defer s.storeMutex.Unlock()
	}
	next := &view{Server: s, store: store, source: source, membership: membership}
	if store != nil {
		next.reader = store.NewReader(context.Background(), storage.ReachLocal)
	}
	s.view.Store(next)
}

// Serve answers requests on listener, which it closes. It returns nil once ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	limitConnections, err := newConnectionLimiter(min(descriptors.GetReplicaConnectionLimit(), maxConnections), maxEvictableConnections)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	var sampler sync.WaitGroup
	defer sampler.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	sampler.Go(func() { s.recordHistory(ctx) })

	server := &http.Server{
		Handler:                      s,
		ReadTimeout:                  readTimeout,
		WriteTimeout:                 writeTimeout,
		IdleTimeout:                  idleTimeout,
		MaxHeaderBytes:               maxHeaderBytes,
		DisableGeneralOptionsHandler: true,
		ConnState:                    limitConnections,
		ErrorLog:                     slog.NewLogLogger(s.logger.Handler(), slog.LevelWarn),
	}
	// Readers repeat an interrupted request with another party, so the exit waits for none.
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the log API on %s: %w", listener.Addr(), err)
	}
	return nil
}

// ServeHTTP computes a response while holding a worker slot, and writes it after
// releasing the slot, so that a slow reader holds only the response's memory.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	matched, argument := findRoute(request.URL.Path)
	budget := s.proofAdmission
	switch protocol.GetReadBudget(matched.path) {
	case protocol.ChainBudget:
		budget = s.chainAdmission
	case protocol.TileBudget:
		budget = s.bulkAdmission
	}
	result, err := s.computeResponse(request, matched, argument, budget)
	if err == nil {
		if budget.reserveMemory(len(result.body)) {
			defer budget.releaseMemory(len(result.body))
		} else {
			err = errOverloaded
		}
	}
	code := http.StatusOK
	if err != nil {
		code, result = s.describeError(err)
	}
	s.responses.WithLabelValues(matched.path, strconv.Itoa(code)).Inc()
	result.writeHeader(writer, code)
	// A reader that disconnects is not the server's error.
	if budget.writeBody(request.Context(), writer, result.body) == nil && code == http.StatusTooManyRequests {
		pauseConnection(request.Context(), writer)
	}
}

func (s *Server) computeResponse(request *http.Request, matched route, argument string, budget *admission) (response, error) {
	if !budget.acquireWorker(request.Context(), matched.cost) {
		return response{}, errOverloaded
	}
	releaseWorker := sync.OnceFunc(budget.releaseWorker)
	defer releaseWorker()
	if matched.readsReport {
		releaseWorker()
	}
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		return response{}, newStatusError(http.StatusMethodNotAllowed, "only GET and HEAD are supported")
	}
	s.storeMutex.RLock()
	defer s.storeMutex.RUnlock()
	v := s.view.Load()
	if !matched.isAlwaysServed {
		if note, _ := v.source.GetPublished(); note == nil || matched.needsCurrentState && !v.source.IsReady() || v.store.Err() != nil {
			return response{}, errNotReady
		}
	}
	result, err := matched.handle(v, request, argument)
	if result.contentType == contentTypeJSON && len(result.body) >= minCompressedJSONSize {
		if result.isNegotiated, result.isGzipped = true, isGzipAccepted(request.Header); result.isGzipped {
			budget.chargeCost(time.Duration(len(result.body)) * costPerJSONByte)
			result.body = compressBody(result.body)
		}
	}
	if !errors.Is(err, storage.ErrUnavailable) {
		return result, err
	}
	// The request is repeated without its worker slot, so that a slow archive delays no reader of local data.
	releaseWorker()
	if !acquireSlot(budget.archiveReaders) {
		return response{}, errOverloaded
	}
	defer func() { <-budget.archiveReaders }()
	ctx, cancel := context.WithTimeout(request.Context(), archiveTimeout)
	defer cancel()
	remote := *v
	remote.reader = v.store.NewReader(ctx, storage.ReachPublic)
	return matched.handle(&remote, request, argument)
}

func (s *Server) describeError(err error) (int, response) {
	var described *statusError
	if !errors.As(err, &described) {
		described = errNotReady
		if errors.Is(err, storage.ErrUnavailable) {
			described = errUnavailable
		} else if !errors.Is(err, storage.ErrOutOfRange) {
			s.logger.Error("cannot serve a log request", "cause", err)
			described = &statusError{code: http.StatusInternalServerError, message: "cannot read the log; try another party"}
		}
	}
	return described.code, response{body: []byte(described.message + "\n"), contentType: contentTypeText}
}
