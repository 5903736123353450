// Package heartbeat exchanges each replica's health with its peers, so that each
// can say whether the cluster can sign, and can detect that its own log has diverged.
//
// Each heartbeat names the sender's last block, and each peer answers in its next heartbeat with
// its own tree head at that height. Three equal answers that differ from the replica's own yield
// ErrDiverged. Heartbeats also state the block versions that a replica knows, which decides whether
// an activation of new rules is admitted.
package heartbeat

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/version"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
)

const (
	// receiveTimeout is the age of its last heartbeat at which a party is unreachable.
	receiveTimeout = 3 * health.ReportInterval
	// stallTimeout is the time without a new durable block after which a replica is
	// stalled. An idle cluster finalizes a block every second.
	stallTimeout = 3 * time.Second
	// maxStreamsPerParty bounds a party's incoming connections. The newest are kept.
	maxStreamsPerParty = 4
	// maxProgramVersionSize bounds the text that a peer can put in this replica's report.
	maxProgramVersionSize = 64
)

// LocalState is the health of this replica.
type LocalState struct {
	// IsReady is true if the replica has caught up and votes.
	IsReady     bool
	SignerCount int
	// UnindexedSize is the number of leading entries that the own index lacks. It is positive only at a joiner.
	UnindexedSize uint64
	// BlockTimestampMS is the time of the last applied block.
	BlockTimestampMS int64
	// RulesVersion is the block version that the replica has reached. PartyRulesVersion is
	// the highest that it and its connected signers all know.
	RulesVersion, PartyRulesVersion uint8
	// IsIndexingOldUUIDs is true while the store lacks the index that block version 6 needs.
	IsIndexingOldUUIDs bool
}

// Exchange sends and receives heartbeats. It is safe for concurrent use.
type Exchange struct {
	self           protocol.PartyID
	instanceID     uint64
	getLocalState  func() LocalState
	programVersion string
	// failure holds the first reason why this replica must stop.
	failure chan error
	// joiners is a protocol.PartySet. It is written under mutex.
	joiners atomic.Uint32

	mutex sync.Mutex // guards the fields below and those of each stream
	local LocalState
	heads headHistory
	// durableHeight is that of the last durable block, since heightChangedAt.
	durableHeight   uint64
	heightChangedAt time.Time
	epochBeganAt    time.Time
	// switchDeadline is the time until which local may be that of the previous epoch.
	switchDeadline time.Time
	outgoing       [protocol.PartyCount]*transport.Conn
	incoming       [protocol.PartyCount][]*stream // oldest first
}

// stream is an incoming connection that has delivered a heartbeat.
type stream struct {
	conn                            *transport.Conn
	latest                          *wire.Heartbeat
	firstReceivedAt, lastReceivedAt time.Time
}

// New returns the exchange of party self. Only Run calls getLocalState.
func New(self protocol.PartyID, getLocalState func() LocalState) *Exchange {
	return &Exchange{self: self, instanceID: rand.Uint64(), getLocalState: getLocalState, programVersion: version.Get(), failure: make(chan error, 1)}
}

// Run sends the heartbeats of one epoch, and logs each change of the diagnosis, until
// ctx ends. It dials every peer, so that they also receive from a second process of this
// party that listens on another address.
func (e *Exchange) Run(ctx context.Context, identity *transport.Identity, endpoints [protocol.PartyCount]transport.Endpoint, logger *slog.Logger) {
	e.beginEpoch(time.Now())
	var dialers sync.WaitGroup
	defer dialers.Wait()
	for _, peer := range protocol.AllParties.Without(e.self).ListMembers() {
		dialers.Go(func() {
			identity.Maintain(ctx, endpoints[peer-1], transport.LaneStatus, logger, func(conn *transport.Conn) {
				e.mutex.Lock()
				e.outgoing[peer-1] = conn
				conn.Send(e.buildHeartbeat(time.Now()))
				e.mutex.Unlock()
				_, _ = conn.ReceiveFrame() // The peer sends no frame, so this waits for the connection to end.
			})
		})
	}
	var logged status.Diagnosis
	for waitForTick(ctx) == nil {
		local := e.getLocalState()
		if ctx.Err() != nil {
			return // The state may be that of components that are stopping.
		}
		e.sendHeartbeats(local, time.Now())
		e.checkOwnRules(time.Now())
		assessment := e.assessCluster()
		diagnosis := assessment.Diagnosis
		if !slices.EqualFunc(diagnosis, logged, func(a, b status.Problem) bool { return a.Party == b.Party && a.Cause == b.Cause }) {
			logger.Info("cluster health changed", "can_sign", diagnosis.CanSign(), "diagnosis", assessment.DescribeAs(e.self))
			logged = diagnosis
		}
	}
}

// waitForTick aligns the ticks of all parties, so that an idle replica wakes once for all heartbeats.
func waitForTick(ctx context.Context) error {
	return wait.SleepUntil(ctx, time.Now().Truncate(health.ReportInterval).Add(health.ReportInterval))
}

// MarkDurable takes the height of the last durable block. A replica whose fsync hangs
// goes on applying blocks, but cosigns none, so only this counts as progress.
func (e *Exchange) MarkDurable(height uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if height != e.durableHeight || e.heightChangedAt.IsZero() {
		e.durableHeight, e.heightChangedAt = height, time.Now()
	}
}

// beginEpoch forgets the trees that the parties of an earlier epoch have reported,
// since the faulty parties of two epochs could be three together.
func (e *Exchange) beginEpoch(now time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.heads.clearConflicts()
	e.epochBeganAt, e.switchDeadline = now, now.Add(stallTimeout)
}

func (e *Exchange) sendHeartbeats(local LocalState, now time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// Requests wait during an epoch switch, so it is no outage unless it lasts.
	if local.IsReady && local.SignerCount > 0 {
		e.switchDeadline = time.Time{}
	}
	if isSwitching := now.Before(e.switchDeadline) && e.local.IsReady && e.local.SignerCount > 0; !isSwitching {
		e.local = local
	}
	heartbeat := e.buildHeartbeat(now)
	for index, conn := range e.outgoing {
		if conn == nil {
			continue
		}
		heartbeat.ComparedHead = nil
		if live, _ := e.findLiveStream(protocol.PartyID(index+1), now); live != nil {
			heartbeat.ComparedHead = e.heads.describeHead(live.latest.Height)
		}
		conn.SendFrame(transport.Marshal(heartbeat))
	}
}

// ServeConnection receives the heartbeats of peer until conn ends. The last one counts
// until receiveTimeout, since an epoch switch also ends every connection.
func (e *Exchange) ServeConnection(conn *transport.Conn, peer protocol.PartyID) {
	source := &stream{conn: conn}
	for heartbeat := new(wire.Heartbeat); conn.Receive(heartbeat) == nil; heartbeat = new(wire.Heartbeat) {
		e.recordHeartbeat(peer, source, heartbeat, time.Now())
	}
}

func (e *Exchange) recordHeartbeat(peer protocol.PartyID, source *stream, heartbeat *wire.Heartbeat, now time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if source.latest == nil {
		streams := e.incoming[peer-1]
		if len(streams) == maxStreamsPerParty {
			streams[0].conn.Close()
			streams = slices.Delete(streams, 0, 1)
		}
		source.firstReceivedAt, e.incoming[peer-1] = now, append(streams, source)
	}
	source.latest, source.lastReceivedAt = heartbeat, now
	joiners := e.GetJoiners().Without(peer)
	if heartbeat.UnindexedSize > 0 {
		joiners = joiners.With(peer)
	}
	e.joiners.Store(uint32(joiners))
	if err := e.heads.compareHead(peer, heartbeat.ComparedHead); err != nil {
		e.reportFailure(err)
	}
}

// GetJoiners returns the peers whose last heartbeat, however old, said that they are joiners. It takes no lock.
func (e *Exchange) GetJoiners() protocol.PartySet { return protocol.PartySet(e.joiners.Load()) }

// findLiveStream returns the newest stream of party that has not timed out, or
// nil. A party is duplicated if an older process still sends after a newer one
// began, which a restart cannot cause. The caller holds mutex.
func (e *Exchange) findLiveStream(party protocol.PartyID, now time.Time) (newest *stream, isDuplicated bool) {
	for _, candidate := range slices.Backward(e.incoming[party-1]) {
		switch {
		case now.Sub(candidate.lastReceivedAt) > receiveTimeout:
		case newest == nil:
			newest = candidate
		case candidate.latest.InstanceId != newest.latest.InstanceId && candidate.lastReceivedAt.After(newest.firstReceivedAt):
			return newest, true
		}
	}
	return newest, false
}

// buildHeartbeat requires the mutex.
func (e *Exchange) buildHeartbeat(now time.Time) *wire.Heartbeat {
	reachable, duplicated := protocol.NewPartySet(e.self), protocol.NewPartySet()
	for _, party := range protocol.AllParties.ListMembers() {
		live, isDuplicated := e.findLiveStream(party, now)
		if live != nil {
			reachable = reachable.With(party)
		}
		if isDuplicated {
			duplicated = duplicated.With(party)
		}
	}
	return &wire.Heartbeat{
		InstanceId: e.instanceID, ClockMs: now.UnixMilli(), Ready: e.local.IsReady, Stalled: now.Sub(e.heightChangedAt) > stallTimeout,
		SignerCount: uint32(e.local.SignerCount), ReachableParties: uint32(reachable), DuplicatedParties: uint32(duplicated),
		Height: e.heads.lastHeight, BlockTimestampMs: e.local.BlockTimestampMS,
		RulesVersion: uint32(e.local.RulesVersion), SupportedRulesVersion: protocol.MaxBlockVersion, IndexingOldUuids: e.local.IsIndexingOldUUIDs,
		PartyRulesVersion: uint32(e.local.PartyRulesVersion), ProgramVersion: e.programVersion, UnindexedSize: e.local.UnindexedSize,
	}
}

// ObserveParties returns what this replica knows about each party at time now.
func (e *Exchange) ObserveParties(now time.Time) *status.Observations {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var observations status.Observations
	accuserCount := 0 // peers that receive from two processes of this party
	for _, party := range protocol.AllParties.ListMembers() {
		if live, isDuplicated := e.findLiveStream(party, now); live != nil {
			observations[party-1] = convertHeartbeat(live.latest, live.lastReceivedAt, isDuplicated)
			if protocol.PartySet(live.latest.DuplicatedParties).Contains(e.self) {
				accuserCount++
			}
		}
	}
	observations[e.self-1] = convertHeartbeat(e.buildHeartbeat(now), now, accuserCount >= protocol.WeakQuorum)
	return &observations
}

func convertHeartbeat(heartbeat *wire.Heartbeat, receivedAt time.Time, isDuplicated bool) status.Observation {
	return status.Observation{
		IsReachable: true, IsReady: heartbeat.Ready, IsStalled: heartbeat.Stalled, IsDuplicated: isDuplicated,
		SignerCount: int(heartbeat.SignerCount), ClockOffset: time.UnixMilli(heartbeat.ClockMs).Sub(receivedAt),
		UnindexedSize:         heartbeat.UnindexedSize,
		IsIndexingOldUUIDs:    heartbeat.IndexingOldUuids,
		ReachableParties:      protocol.PartySet(heartbeat.ReachableParties),
		RulesVersion:          protocol.DecodeRulesVersion(heartbeat.RulesVersion),
		SupportedRulesVersion: protocol.DecodeRulesVersion(heartbeat.SupportedRulesVersion),
		PartyRulesVersion:     protocol.DecodeRulesVersion(heartbeat.PartyRulesVersion),
		ProgramVersion:        heartbeat.ProgramVersion[:min(len(heartbeat.ProgramVersion), maxProgramVersionSize)],
		BlockTimeLead:         time.UnixMilli(heartbeat.BlockTimestampMs).Sub(time.UnixMilli(heartbeat.ClockMs)),
	}
}

// assessCluster returns this replica's current assessment of the cluster.
func (e *Exchange) assessCluster() status.Assessment {
	return e.ObserveParties(time.Now()).Assess(e.self)
}
