package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/coordinator/scheduler"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// simNonceCount is the number of requests in an envelope.
	simNonceCount = 120
	simPoolDepth  = 100 * simNonceCount
)

// simClient is an SDK with the production coordinator core. The signers that it
// talks to are a model without cryptography.
type simClient struct {
	scheduler *scheduler.Scheduler
	// envelopes maps each task to the index of its envelope.
	envelopes map[*scheduler.Task]int
	// poolIDs identifies the last connection to each party.
	poolIDs   [protocol.PartyCount + 1]uint64
	connected protocol.PartySet
	wakeAt    time.Duration
}

// simSigner is the state of a host's signer, which a crash erases.
type simSigner struct {
	// cosignedHeights holds the last height that each party has cosigned.
	cosignedHeights [protocol.PartyCount]int
	// gateHeight is the last stored height with five cosignatures.
	gateHeight    int
	jobs          []*scheduler.Session
	usedSequences map[uint64]bool
}

// submitPayouts broadcasts an envelope and starts its signing task.
func (s *simulation) submitPayouts(spread time.Duration) int {
	index := s.submitEnvelopeTo(protocol.AllParties, "submitter", spread)
	task := &scheduler.Task{Holders: protocol.AllParties, Threshold: protocol.PayoutThreshold, NonceCount: simNonceCount}
	s.envelopes[index].task, s.client.envelopes[task] = task, index
	s.stepClient(0, func(time.Time) { s.client.scheduler.AddTask(task) })
	return index
}

func (h *simHost) getClientDelay() time.Duration {
	return h.sim.network.delay + h.sim.network.extraDelays[h.index]
}

// stepClient runs step after delay, and then sends the jobs that are due.
func (s *simulation) stepClient(delay time.Duration, step func(now time.Time)) {
	s.scheduleAction(delay, func() {
		c, now := &s.client, simEpoch.Add(s.now)
		step(now)
		output := c.scheduler.Schedule(now)
		for _, session := range output.Sessions {
			for _, job := range session.Jobs {
				h := s.hosts[job.Party-1]
				h.scheduleAction(h.getClientDelay(), func() { h.receiveJob(session, job) })
			}
			c.scheduler.MarkSent(now, session)
		}
		if !output.Deadline.IsZero() && c.wakeAt <= s.now {
			c.wakeAt = output.Deadline.Sub(simEpoch)
			s.stepClient(c.wakeAt-s.now, func(time.Time) {})
		}
	})
}

func (h *simHost) getPoolID() uint64 { return h.incarnation + 1 }

func (h *simHost) isTwin() bool { return h.index >= protocol.PartyCount }

func (h *simHost) startSigner() {
	h.signer = simSigner{usedSequences: make(map[uint64]bool)}
	if h.isTwin() {
		return
	}
	c, poolID := &h.sim.client, h.getPoolID()
	h.sim.stepClient(h.getClientDelay(), func(now time.Time) {
		if poolID > c.poolIDs[h.id] {
			c.poolIDs[h.id], c.connected = poolID, c.connected.With(h.id)
			c.scheduler.CloseConnection(now, h.id)
			c.scheduler.SetAvailable(c.connected)
			c.scheduler.AddNonces(h.id, poolID, simPoolDepth, simNonceCount)
		}
	})
}

// sendToClient runs receive at the client, unless the connection ends first.
func (h *simHost) sendToClient(extraDelay time.Duration, receive func(now time.Time)) {
	c, poolID := &h.sim.client, h.getPoolID()
	h.sim.stepClient(h.getClientDelay()+extraDelay, func(now time.Time) {
		if !h.isTwin() && c.poolIDs[h.id] == poolID && c.connected.Contains(h.id) {
			receive(now)
		}
	})
}

func (h *simHost) disconnectClient() {
	c := &h.sim.client
	h.sendToClient(h.sim.drawDuration(time.Second), func(now time.Time) {
		c.connected = c.connected.Without(h.id)
		c.scheduler.SetAvailable(c.connected)
		c.scheduler.CloseConnection(now, h.id)
	})
}

func (h *simHost) receiveJob(session *scheduler.Session, job scheduler.Job) {
	if job.PoolID != h.getPoolID() {
		return
	}
	if h.signer.usedSequences[job.FirstSequence] || job.FirstSequence%simNonceCount != 0 {
		panic(fmt.Sprintf("the client names the nonces from %d of %s twice", job.FirstSequence, h.id))
	}
	h.signer.usedSequences[job.FirstSequence], h.signer.jobs = true, append(h.signer.jobs, session)
	h.sendToClient(0, func(time.Time) { h.sim.client.scheduler.AddNonces(h.id, job.PoolID, simNonceCount, simNonceCount) })
	h.answerJobs()
}

func (h *simHost) sendCosignature(peer *simHost) {
	height := len(h.disk.blocks)
	if peer == h {
		h.receiveCosignature(h.id, height)
	} else if !h.withholdsSignatures && !h.sim.drawOmission(h) {
		h.sendReliably(peer, func() { peer.receiveCosignature(h.id, height) })
	}
}

func (h *simHost) receiveCosignature(from protocol.PartyID, height int) {
	s, signer := h.sim, &h.signer
	signer.cosignedHeights[from-1] = max(signer.cosignedHeights[from-1], height)
	heights := signer.cosignedHeights
	slices.Sort(heights[:])
	for ; !h.withholdsSignatures && signer.gateHeight < min(heights[protocol.MaxFaulty], len(h.disk.blocks)); signer.gateHeight++ {
		for _, ref := range h.disk.blocks[signer.gateHeight].Block.Envelopes {
			envelope := s.envelopes[getEnvelopeIndex(ref.Digest)]
			envelope.height = signer.gateHeight + 1
			if envelope.task != nil && !envelope.isDue {
				h.sendToClient(0, func(now time.Time) { s.markDue(now, envelope) })
			}
		}
	}
	h.answerJobs()
}

func (s *simulation) markDue(now time.Time, envelope *simEnvelope) {
	if !envelope.isDue {
		envelope.isDue = true
		s.client.scheduler.MarkDue(now, envelope.task)
	}
}

func (h *simHost) answerJobs() {
	s := h.sim
	h.signer.jobs = slices.DeleteFunc(h.signer.jobs, func(session *scheduler.Session) bool {
		height := s.envelopes[s.client.envelopes[session.Task]].height
		isOpen := height != 0 && height <= h.signer.gateHeight
		if isOpen && !s.drawOmission(h) {
			h.sendToClient(0, func(now time.Time) { s.receiveShares(now, h.id, session.ID) })
		}
		return isOpen
	})
}

func (s *simulation) receiveShares(now time.Time, from protocol.PartyID, sessionID uint64) {
	c := &s.client
	session, isComplete := c.scheduler.HandleResult(now, from, sessionID, false)
	if !isComplete {
		return
	}
	if culprits := session.Signers & s.adversary.parties; culprits != 0 && s.drawBool(s.adversary.forgeryRate) {
		for _, id := range culprits.ListMembers() {
			c.scheduler.ReportFault(now, id, scheduler.FaultInvalidShare)
		}
		c.scheduler.RejectSession(now, session, culprits)
		return
	}
	c.scheduler.RemoveTask(session.Task)
	s.envelopes[c.envelopes[session.Task]].signedAt = s.now
}
