package consensus

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
)

// simDisk is durable state. Its slices are shared with backups and never modified in place.
type simDisk struct {
	records [][]byte
	blocks  []protocol.FinalizedBlock
	spool   []*protocol.Envelope
	// isCopy is true if the host can tell that the vote log is a copy, until it is replaced.
	isCopy bool
}

func (d simDisk) cloneDisk() simDisk {
	return simDisk{records: slices.Clip(d.records), blocks: slices.Clip(d.blocks), spool: slices.Clip(d.spool), isCopy: d.isCopy}
}

// simOutput is an Output that waits for its own and all earlier vote log records.
type simOutput struct {
	Output
	// height is that of the host's chain after this Output.
	height      int
	hasRejoined bool
}

// simSync is an fsync of the vote log. Its outputs are released once it and all earlier ones have ended.
type simSync struct {
	outputs              []simOutput
	canOverlap, hasEnded bool
}

// simHost runs a consensus core and a mempool core as a replica does. One fsync of the vote
// log covers all the outputs that were waiting at its start, and may overlap a slow earlier one.
type simHost struct {
	sim   *simulation
	index int
	id    protocol.PartyID
	// core is nil while the host is down.
	core     *Core
	pool     *mempool.Core
	signer   simSigner
	resolver simResolver
	// incarnation invalidates the scheduled actions of a crashed process.
	incarnation uint64
	clockOffset time.Duration

	// extraDiskDelay is added to each fsync of this host.
	extraDiskDelay time.Duration

	disk    simDisk
	backups []simDisk
	// chain is what the host has been given, of which disk.blocks is a prefix.
	chain []protocol.FinalizedBlock
	// storableHeight is the part of chain whose required records are durable. unstorable
	// has the outputs of the other blocks.
	storableHeight  int
	unstorable      []simOutput
	durableSequence uint64
	// completeHeight is the part of chain whose envelopes are all held.
	completeHeight int

	// syncs are the running fsyncs of the vote log, oldest first, and waiting has the later outputs.
	syncs                            []*simSync
	waiting                          []simOutput
	lastSyncDuration                 time.Duration
	isStoring, isSyncing, isSpooling bool
	wakeAt                           time.Duration
	// backlog holds the events that arrive while isPaused. Each then takes backlogDelay.
	backlog      []func()
	backlogDelay time.Duration
	isPaused     bool

	censors, ignoresActivations, withholdsProposals, withholdsSignatures, claimsLargerTree bool
}

func (s *simulation) addHost(id protocol.PartyID) *simHost {
	h := &simHost{sim: s, index: len(s.hosts), id: id, resolver: simResolver{held: make(map[int]bool)}}
	h.disk.records = [][]byte{encodeRecovery(protocol.Digest{}, id, durableRecovery{})}
	h.takeBackup()
	s.hosts = append(s.hosts, h)
	return h
}

func (h *simHost) getClock() time.Time { return simEpoch.Add(h.sim.now + h.clockOffset) }

// scheduleAction runs action after delay unless the host crashes first.
func (h *simHost) scheduleAction(delay time.Duration, action func()) {
	incarnation := h.incarnation
	h.sim.scheduleAction(delay, func() {
		if h.incarnation == incarnation {
			h.runAction(action)
		}
	})
}

func (h *simHost) runAction(action func()) {
	if h.isPaused {
		h.backlog = append(h.backlog, action)
	} else if h.core != nil {
		h.executeAction(action)
	}
}

func (h *simHost) executeAction(action func()) {
	h.pool.SetTime(h.getClock())
	action()
	h.takeOutput()
}

// pauseFor stops the process for duration, as SIGSTOP does: nothing is lost.
func (h *simHost) pauseFor(duration time.Duration) {
	if h.core == nil || h.isPaused {
		return
	}
	h.sim.logf("host %d (%s) pauses for %s", h.index, h.id, duration)
	h.isPaused = true
	incarnation := h.incarnation
	h.sim.scheduleAction(duration, func() { h.drainBacklog(incarnation) })
}

// drainBacklog ends the pause of incarnation once the backlog is empty.
func (h *simHost) drainBacklog(incarnation uint64) {
	for h.incarnation == incarnation && len(h.backlog) > 0 {
		action := h.backlog[0]
		h.backlog = h.backlog[1:]
		h.executeAction(action)
		if h.backlogDelay > 0 {
			h.sim.scheduleAction(h.backlogDelay, func() { h.drainBacklog(incarnation) })
			return
		}
	}
	if h.incarnation == incarnation {
		h.isPaused = false
	}
}

func (h *simHost) startCore() { h.startCoreAfter(nil) }

// startCoreAfter takes the same process's Core of the earlier epoch, or nil.
func (h *simHost) startCoreAfter(previous *Core) {
	if h.core != nil {
		return
	}
	s := h.sim
	s.logf("host %d (%s) starts with %d records and %d blocks", h.index, h.id, len(h.disk.records), len(h.disk.blocks))
	h.chain, h.storableHeight, h.wakeAt = slices.Clip(h.disk.blocks), len(h.disk.blocks), never
	h.unstorable, h.durableSequence = nil, 0
	stored := Stored{Records: h.disk.records, VoteLogUncertain: h.disk.isCopy, Previous: previous}
	if len(h.chain) > 0 {
		stored.Finalized = h.chain[len(h.chain)-1]
	}
	h.startMempool()
	h.startSigner()
	config := Config{Membership: &s.membership, Self: h.id, Payloads: simPayloads{h.pool, h}}
	binary.BigEndian.PutUint64(config.Challenge[:], s.random.Uint64())
	scheme := checksumScheme{self: h.id, onSign: func(subject Subject) { s.checker.observeSigning(h, subject) }}
	s.checker.observeStart(h)
	core, err := newCore(config, s.epochID, scheme, s.limits, stored, h.getClock())
	if err != nil {
		panic(fmt.Sprintf("%s cannot start: %v", h.id, err))
	}
	h.core = core
	h.pool.SetMinPeerCount(core.GetMinPeerCount())
	h.takeOutput()
	h.announceLinks(true)
	h.connectPeers()
}

// announceLinks gives most peers the hint that a TCP connection would.
func (h *simHost) announceLinks(connected bool) {
	s := h.sim
	if !connected && s.drawBool(0.5) || s.adversary.parties.Contains(h.id) {
		return
	}
	for _, peer := range s.hosts {
		if peer.core != nil && peer != h {
			peer.scheduleAction(s.network.delay, func() { peer.core.SetConnected(peer.getClock(), h.id, h.core != nil) })
		}
	}
}

// simulateCrash keeps a random prefix of the writes that are not yet durable.
func (h *simHost) simulateCrash() {
	if h.core == nil {
		return
	}
	s := h.sim
	s.logf("host %d (%s) crashes at position %s", h.index, h.id, FormatView(h.core.certifiedView))
	var writing []simOutput
	for _, running := range h.syncs {
		writing = append(writing, running.outputs...)
	}
	if records, isReplacement := collectRecords(writing); !isReplacement {
		h.writeRecords(records[:s.random.IntN(len(records)+1)], false)
	} else if s.drawBool(0.5) {
		h.writeRecords(records, true)
	}
	s.checker.observeVoteLog(h)
	h.disk.blocks = h.chain[:len(h.disk.blocks)+s.random.IntN(h.getApplicableHeight()-len(h.disk.blocks)+1)]
	h.core, h.syncs, h.waiting, h.isStoring, h.isSyncing, h.isSpooling = nil, nil, nil, false, false, false
	h.isPaused, h.backlog = false, nil
	h.disconnectClient()
	h.incarnation++
	h.announceLinks(false)
}

func (h *simHost) takeBackup() {
	h.backups = append(h.backups, h.disk.cloneDisk())
}

// replaceDisk crashes the host and makes its party faulty until it has rejoined.
func (h *simHost) replaceDisk(disk simDisk) {
	h.simulateCrash()
	h.sim.logf("host %d (%s) is rolled back", h.index, h.id)
	h.disk = disk.cloneDisk()
	h.disk.isCopy = h.sim.detectsCopies
	h.sim.checker.observeRollback(h.id)
}

func (h *simHost) writeRecords(records [][]byte, replace bool) {
	if replace {
		h.disk.records, h.disk.isCopy = nil, false
	}
	h.disk.records = append(h.disk.records, records...)
}

func (h *simHost) receiveMessage(from protocol.PartyID, data []byte) {
	h.runAction(func() { h.core.Receive(h.getClock(), from, data) })
}

func (h *simHost) getApplicableHeight() int {
	return min(h.storableHeight, h.completeHeight, cmp.Or(h.sim.lastHeight, math.MaxInt))
}

func (h *simHost) takeOutput() {
	if h.pool.TakePayloadChange() {
		h.core.Wake(h.getClock())
	}
	h.takeConsensusOutput()
	h.takeMempoolOutput()
	if h.getApplicableHeight() > len(h.disk.blocks) && !h.isStoring {
		h.startStoring()
	}
}

func (h *simHost) takeConsensusOutput() {
	s := h.sim
	output := h.core.TakeOutput()
	s.checker.checkRecovery(h)
	for _, finalized := range output.Finalized {
		s.checker.checkDelivery(h, finalized)
		h.chain = append(h.chain, finalized)
	}
	h.pool.AddFinalized(output.Finalized)
	h.sendMessages(output.ImmediateMessages)
	if len(output.Messages)+len(output.ImmediateMessages) > 0 {
		status := h.core.GetStatus()
		h.pool.SetNetwork(mempool.Network{
			RoundTrip: status.VoteRoundTrip, Reachable: status.Reachable, IsBehind: !status.CaughtUp, IsLeader: status.Leader == h.id,
			IsNeeded: !h.isQuorumAhead(), Joiners: h.listJoiners(),
		})
	}
	pending := simOutput{output, len(h.chain), h.core.recovery.rejoined}
	h.waiting, h.unstorable = append(h.waiting, pending), append(h.unstorable, pending)
	h.startWriting()
	h.releaseBlocks()
	// A directed test with an intercept decides what a recovering party learns.
	if (output.NeedsSync || output.MayNeedSync && s.intercept == nil) && !h.isSyncing {
		h.isSyncing = true
		h.scheduleAction(4*s.network.delay+s.drawDuration(50*time.Millisecond), h.syncFromPeer)
	}
	h.scheduleWake(output.Deadline)
}

// isQuorumAhead believes the hosts that claim a larger tree, as a replica must until it has that tree.
func (h *simHost) isQuorumAhead() bool {
	aheadCount := 0
	for index, height := range h.signer.cosignedHeights {
		if height > h.completeHeight || h.sim.hosts[index].claimsLargerTree {
			aheadCount++
		}
	}
	return aheadCount >= protocol.Quorum
}

func (h *simHost) scheduleWake(deadline time.Time) {
	wakeAt := deadline.Sub(simEpoch) - h.clockOffset
	if wakeAt >= h.wakeAt {
		return
	}
	h.wakeAt = wakeAt
	h.scheduleAction(wakeAt-h.sim.now, func() {
		if h.wakeAt == wakeAt {
			h.wakeAt = never
			h.core.Wake(h.getClock())
		}
	})
}

func collectRecords(outputs []simOutput) (records [][]byte, isReplacement bool) {
	for _, output := range outputs {
		if output.ReplaceRecords {
			records, isReplacement = nil, true
		}
		records = append(records, output.Records...)
	}
	return records, isReplacement
}

// startWriting releases the outputs whose records are durable, and starts an fsync for the others if it may.
func (h *simHost) startWriting() {
	for ; len(h.syncs) > 0 && h.syncs[0].hasEnded; h.syncs = h.syncs[1:] {
		h.writeRecords(collectRecords(h.syncs[0].outputs))
		for _, output := range h.syncs[0].outputs {
			h.releaseOutput(output)
		}
	}
	for ; len(h.waiting) > 0 && len(h.waiting[0].Records) == 0; h.waiting = slices.Delete(h.waiting, 0, 1) {
		if len(h.syncs) == 0 {
			h.releaseOutput(h.waiting[0])
		} else if last := h.syncs[len(h.syncs)-1]; len(h.waiting[0].Messages) > 0 {
			last.outputs = append(last.outputs, h.waiting[0])
		}
	}
	if len(h.waiting) == 0 || len(h.syncs) > 1 || len(h.syncs) == 1 && !h.syncs[0].canOverlap {
		return
	}
	started, duration := &simSync{outputs: h.waiting}, h.drawDiskDelay()
	h.syncs, h.waiting = append(h.syncs, started), nil
	if overlapDelay := h.lastSyncDuration/2 + 5*time.Millisecond; overlapDelay < duration {
		h.scheduleAction(overlapDelay, func() { started.canOverlap = true })
	}
	h.scheduleAction(duration, func() {
		started.hasEnded, h.lastSyncDuration = true, duration
		h.startWriting()
		h.core.NotifyDurable(h.getClock(), h.durableSequence)
	})
}

func (h *simHost) releaseOutput(output simOutput) {
	h.durableSequence = output.Sequence
	if output.hasRejoined && len(output.Records) > 0 {
		h.sim.checker.observeRejoin(h.id)
	}
	h.sendMessages(output.Messages)
}

// releaseBlocks lets the host store the blocks whose required records are durable.
func (h *simHost) releaseBlocks() {
	for ; len(h.unstorable) > 0 && h.unstorable[0].RequiredSequence <= h.durableSequence; h.unstorable = slices.Delete(h.unstorable, 0, 1) {
		h.storableHeight = h.unstorable[0].height
		h.sim.checker.checkReleasedBlocks(h, h.unstorable[0].Output)
	}
}

func (h *simHost) startStoring() {
	h.isStoring = true
	height := h.getApplicableHeight()
	h.scheduleAction(h.extraDiskDelay+h.sim.drawDuration(h.sim.storeDelay), func() {
		for range height - len(h.disk.blocks) {
			h.pool.MarkApplied()
		}
		h.isStoring, h.disk.blocks = false, h.chain[:height]
		h.core.NotifyStored(h.getClock(), uint64(height))
		for _, peer := range h.sim.hosts {
			h.sendCosignature(peer)
		}
	})
}

func (h *simHost) sendMessages(messages []Outgoing) {
	s := h.sim
	for _, message := range messages {
		if message.To.Contains(h.id) {
			panic(fmt.Sprintf("%s sends to itself", h.id))
		}
		if h.withholdsProposals && message.Data[1] == typeProposal {
			continue
		}
		s.checker.observeMessage(h, message.Data)
		if s.adversary.parties.Contains(h.id) {
			s.sendAsByzantine(h, message)
		} else {
			s.broadcastMessage(h, message.To, message.Data)
		}
	}
}

func (s *simulation) broadcastMessage(from *simHost, to protocol.PartySet, data []byte) {
	for _, peer := range s.hosts {
		if to.Contains(peer.id) {
			s.transmitMessage(from, peer, data)
		}
	}
}

// syncFromPeer copies blocks from an honest peer's store, up to a certified one.
func (h *simHost) syncFromPeer() {
	s := h.sim
	h.isSyncing = false
	peer := drawElement(s, s.hosts...)
	if peer.core == nil || s.network.blocked[peer.index][h.index] || s.adversary.parties.Contains(peer.id) {
		return
	}
	height := len(peer.disk.blocks)
	for height > len(h.chain) && peer.disk.blocks[height-1].Certificate == nil && uint64(height) != s.membership.Switch.Height {
		height--
	}
	if height <= len(h.chain) {
		return
	}
	s.checker.counts.syncs++
	blocks := peer.disk.blocks[len(h.chain):height]
	h.chain = append(h.chain, blocks...)
	h.pool.AddFinalized(blocks)
	h.core.NotifySynced(h.getClock(), h.chain[height-1])
}
