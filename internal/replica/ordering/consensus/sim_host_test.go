package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// junkEnvelope is the index of an envelope that no honest host accepts.
const junkEnvelope = 1<<32 - 1

// simEnvelope is one unit of work. Its digest is its index.
type simEnvelope struct {
	submittedAt time.Duration
	// heldAt is when each host holds it durably, and readyAt when it also has five
	// acknowledgements.
	heldAt, readyAt [maxSimHosts]time.Duration
	// finalizedAt is when each host last delivered it, or zero.
	finalizedAt [maxSimHosts]time.Duration
}

func makeEnvelopeRef(index int) protocol.EnvelopeRef {
	ref := protocol.EnvelopeRef{Origin: 1}
	binary.BigEndian.PutUint32(ref.Digest[:], uint32(index))
	return ref
}

func getEnvelopeIndex(ref protocol.EnvelopeRef) int {
	return int(binary.BigEndian.Uint32(ref.Digest[:]))
}

// submitEnvelope gives each host a new envelope within spread.
func (s *simulation) submitEnvelope(spread time.Duration) int {
	envelope := simEnvelope{submittedAt: s.now}
	for _, h := range s.hosts {
		delay := s.drawDuration(spread)
		envelope.heldAt[h.index], envelope.readyAt[h.index] = s.now+delay, s.now+delay+s.network.delay
		s.scheduleAction(delay, h.wakeCore)
		s.scheduleAction(delay+s.network.delay, h.wakeCore)
	}
	s.envelopes = append(s.envelopes, envelope)
	return len(s.envelopes) - 1
}

// simDisk is durable state. Its slices are shared with backups and never modified in place.
type simDisk struct {
	records [][]byte
	blocks  []protocol.FinalizedBlock
}

// simHost follows the contract of Output and Payloads as a replica does. While
// it waits for an fsync, further inputs accumulate in the next Output.
type simHost struct {
	sim   *simulation
	index int
	id    protocol.PartyID
	// core is nil while the host is down.
	core *Core
	// incarnation invalidates the scheduled actions of a crashed process.
	incarnation uint64
	clockOffset time.Duration

	disk    simDisk
	backups []simDisk
	// chain is what the host has been given, of which disk.blocks is a prefix.
	chain []protocol.FinalizedBlock
	// storableHeight is the part of chain whose preceding records are durable.
	storableHeight int
	// firstOpen is the index of the first envelope that is not in chain.
	firstOpen int

	// writing is the Output whose records are not yet durable.
	writing              *Output
	isStoring, isSyncing bool
	wakeAt               time.Duration
	// backlog holds the events that arrive while isPaused.
	backlog  []func()
	isPaused bool

	censors, withholdsProposals, withholdsCosignatures bool
}

func (s *simulation) addHost(id protocol.PartyID) *simHost {
	h := &simHost{sim: s, index: len(s.hosts), id: id}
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
		action()
		h.takeOutput()
	}
}

// pauseFor stops the process for duration, as SIGSTOP does: nothing is lost.
func (h *simHost) pauseFor(duration time.Duration) {
	if h.core == nil || h.isPaused {
		return
	}
	h.sim.logf("host %d (%s) pauses for %s", h.index, h.id, duration)
	h.isPaused = true
	h.sim.scheduleAction(duration, func() {
		backlog := h.backlog
		h.isPaused, h.backlog = false, nil
		for _, action := range backlog {
			h.runAction(action)
		}
	})
}

func (h *simHost) startCore() {
	if h.core != nil {
		return
	}
	s := h.sim
	s.logf("host %d (%s) starts with %d records and %d blocks", h.index, h.id, len(h.disk.records), len(h.disk.blocks))
	h.chain, h.storableHeight, h.firstOpen, h.wakeAt = nil, len(h.disk.blocks), 0, never
	for i := range s.envelopes {
		s.envelopes[i].finalizedAt[h.index] = 0
	}
	stored := Stored{Records: h.disk.records}
	for _, stored.Finalized = range h.disk.blocks {
		h.appendBlock(stored.Finalized)
	}
	config := Config{Self: h.id, Payloads: h}
	binary.BigEndian.PutUint64(config.Challenge[:], s.random.Uint64())
	scheme := checksumScheme{self: h.id, onSign: func(subject Subject) { s.checker.observeSigning(h, subject) }}
	s.checker.observeStart(h)
	core, err := newCore(config, protocol.Digest{}, scheme, s.limits, stored, h.getClock())
	if err != nil {
		panic(fmt.Sprintf("%s cannot start: %v", h.id, err))
	}
	h.core = core
	h.takeOutput()
	h.announceLinks(true)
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
	if w := h.writing; w != nil && !w.ReplaceRecords {
		h.writeRecords(w.Records[:s.random.IntN(len(w.Records)+1)], false)
	} else if w != nil && s.drawBool(0.5) {
		h.writeRecords(w.Records, true)
	}
	for _, record := range h.disk.records {
		s.checker.observeRecord(h, record)
	}
	h.disk.blocks = h.chain[:len(h.disk.blocks)+s.random.IntN(h.storableHeight-len(h.disk.blocks)+1)]
	h.core, h.writing, h.isStoring, h.isSyncing = nil, nil, false, false
	h.isPaused, h.backlog = false, nil
	h.incarnation++
	h.announceLinks(false)
}

func (h *simHost) takeBackup() {
	h.backups = append(h.backups, simDisk{records: slices.Clip(h.disk.records), blocks: slices.Clip(h.disk.blocks)})
}

// replaceDisk crashes the host and makes its party faulty until it has rejoined.
func (h *simHost) replaceDisk(disk simDisk) {
	h.simulateCrash()
	h.sim.logf("host %d (%s) is rolled back", h.index, h.id)
	h.disk = simDisk{records: slices.Clip(disk.records), blocks: slices.Clip(disk.blocks)}
	h.sim.checker.observeRollback(h.id)
}

func (h *simHost) writeRecords(records [][]byte, replace bool) {
	if replace {
		h.disk.records = nil
	}
	h.disk.records = append(h.disk.records, records...)
}

func (h *simHost) receiveMessage(from protocol.PartyID, data []byte) {
	h.runAction(func() { h.core.Receive(h.getClock(), from, data) })
}

func (h *simHost) wakeCore() { h.runAction(func() { h.core.Wake(h.getClock()) }) }

func (h *simHost) takeOutput() {
	s := h.sim
	if h.core == nil || h.writing != nil {
		return
	}
	output := h.core.TakeOutput()
	s.checker.checkRecovery(h)
	for _, finalized := range output.Finalized {
		s.checker.checkDelivery(h, finalized)
		h.appendBlock(finalized)
	}
	if len(output.Records) == 0 {
		h.storableHeight = len(h.chain)
		h.sendMessages(output.Messages)
	} else {
		h.startWriting(output)
	}
	if h.storableHeight > len(h.disk.blocks) && !h.isStoring {
		h.startStoring()
	}
	if output.NeedsSync && !h.isSyncing {
		h.isSyncing = true
		h.scheduleAction(4*s.network.delay+s.drawDuration(50*time.Millisecond), h.syncFromPeer)
	}
	if wakeAt := output.Deadline.Sub(simEpoch) - h.clockOffset; wakeAt < h.wakeAt {
		h.scheduleWake(wakeAt)
	}
}

func (h *simHost) scheduleWake(wakeAt time.Duration) {
	h.wakeAt = wakeAt
	h.scheduleAction(wakeAt-h.sim.now, func() {
		if h.wakeAt == wakeAt {
			h.wakeAt = never
			h.core.Wake(h.getClock())
		}
	})
}

func (h *simHost) startWriting(output Output) {
	h.writing = &output
	hasRejoined := h.core.recovery.rejoined
	h.scheduleAction(h.sim.drawDuration(h.sim.diskDelay), func() {
		h.writeRecords(output.Records, output.ReplaceRecords)
		h.writing, h.storableHeight = nil, len(h.chain)
		if hasRejoined {
			h.sim.checker.observeRejoin(h.id)
		}
		h.sendMessages(output.Messages)
	})
}

func (h *simHost) startStoring() {
	h.isStoring = true
	height := h.storableHeight
	h.scheduleAction(h.sim.drawDuration(h.sim.storeDelay), func() {
		h.isStoring, h.disk.blocks = false, h.chain[:height]
		h.core.NotifyStored(h.getClock(), uint64(height))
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
	for height > len(h.chain) && peer.disk.blocks[height-1].Certificate == nil {
		height--
	}
	if height <= len(h.chain) {
		return
	}
	s.checker.counts.syncs++
	for _, finalized := range peer.disk.blocks[len(h.chain):height] {
		h.appendBlock(finalized)
	}
	h.core.NotifySynced(h.getClock(), h.chain[height-1])
}

func (h *simHost) appendBlock(finalized protocol.FinalizedBlock) {
	envelopes := h.sim.envelopes
	h.chain = append(h.chain, finalized)
	for _, ref := range finalized.Block.Envelopes {
		envelopes[getEnvelopeIndex(ref)].finalizedAt[h.index] = h.sim.now + 1
	}
	for h.firstOpen < len(envelopes) && envelopes[h.firstOpen].finalizedAt[h.index] != 0 {
		h.firstOpen++
	}
}

func (h *simHost) isOrdered(index int, blocks []*protocol.Block) bool {
	ref := makeEnvelopeRef(index)
	return h.sim.envelopes[index].finalizedAt[h.index] != 0 ||
		slices.ContainsFunc(blocks, func(block *protocol.Block) bool { return slices.Contains(block.Envelopes, ref) })
}

func (h *simHost) listWork(blocks []*protocol.Block) []protocol.EnvelopeRef {
	var refs []protocol.EnvelopeRef
	for index := h.firstOpen; index < len(h.sim.envelopes); index++ {
		if h.sim.envelopes[index].heldAt[h.index] <= h.sim.now && !h.isOrdered(index, blocks) {
			refs = append(refs, makeEnvelopeRef(index))
		}
	}
	return refs
}

func (h *simHost) HasWork(ancestors []*protocol.Block) bool {
	return len(h.listWork(ancestors)) > 0
}

func (h *simHost) BuildPayload(ancestors []*protocol.Block, _ uint64) []protocol.EnvelopeRef {
	if h.censors {
		return nil
	}
	return h.listWork(ancestors)
}

func (h *simHost) CheckPayload(ancestors []*protocol.Block, block *protocol.Block) Verdict {
	verdict := Valid
	for _, ref := range block.Envelopes {
		index := getEnvelopeIndex(ref)
		if index == junkEnvelope || h.isOrdered(index, ancestors) {
			return Invalid
		}
		if h.sim.envelopes[index].heldAt[h.index] > h.sim.now {
			verdict = Pending
		}
	}
	return verdict
}

func (h *simHost) GetWaitingSince() (time.Time, bool) {
	since := never
	for index := h.firstOpen; index < len(h.sim.envelopes); index++ {
		if envelope := &h.sim.envelopes[index]; envelope.finalizedAt[h.index] == 0 {
			since = min(since, envelope.readyAt[h.index])
		}
	}
	return simEpoch.Add(since + h.clockOffset), since <= h.sim.now
}
