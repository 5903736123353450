package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const switchStepInterval = 5 * time.Millisecond

// switchBackup is a data directory. Its epoch is 1 if it holds the epoch proof.
type switchBackup struct {
	simDisk
	epoch int
}

// switchProcess is one replica. It has a host in each epoch, of which at most one runs.
type switchProcess struct {
	*simHost
	epoch     int
	snapshots []switchBackup
	restartAt time.Duration
	// The hand-over leaves the blocks from syncedHeight to appliedHeight unsynced until syncAt.
	syncedHeight, appliedHeight int
	syncAt                      time.Duration
}

// switchSchedule runs the schedules of two epochs on one clock. No message passes
// between them, as the TLS handshake ensures. Each process switches at its own time.
type switchSchedule struct {
	*simulation // of epoch 0
	epochs      [2]*schedule
	processes   []*switchProcess
	cosigners   protocol.PartySet
	eventCounts map[string]int
}

func newSwitchSchedule(seed uint64, eventCounts map[string]int) *switchSchedule {
	s := &switchSchedule{epochs: [2]*schedule{newSchedule(seed), newSchedule(seed)}, eventCounts: eventCounts}
	s.simulation = s.epochs[0].simulation
	if s.checker.counts.upgrades > 0 {
		return newSwitchSchedule(seed+1<<32, eventCounts)
	}
	s.epochID, s.lastHeight = s.membership.ComputeEpochID(), 5+s.random.IntN(30)
	for _, epoch := range s.epochs {
		epoch.queue, epoch.faultBound = eventQueue{}, max(protocol.MaxFaulty, s.adversary.parties.Count()+1)
		for _, h := range epoch.hosts {
			h.disk, h.backups = simDisk{records: [][]byte{CreateFirstStartRecord(&s.membership, h.id)}}, nil
			h.takeBackup()
		}
	}
	for _, h := range s.hosts {
		s.processes = append(s.processes, &switchProcess{simHost: h, snapshots: []switchBackup{{simDisk: h.disk.cloneDisk()}}})
	}
	return s
}

// createNextEpoch gives epoch 1 the chain up to the switch block, and all envelopes so far.
func (s *switchSchedule) createNextEpoch() {
	next := s.epochs[1]
	next.membership = protocol.Membership{Epoch: 1, Previous: &s.membership}
	for _, digest := range s.checker.chain[1 : s.lastHeight+1] {
		next.membership.Switch = next.checker.appendEarlierBlock(s.checker.blocks[digest])
	}
	next.epochID = next.membership.ComputeEpochID()
	for _, envelope := range s.envelopes {
		next.envelopes = append(next.envelopes, &simEnvelope{Envelope: envelope.Envelope, submittedAt: envelope.submittedAt})
	}
}

func (s *switchSchedule) getFaultyParties() protocol.PartySet {
	return s.adversary.parties | s.checker.rolledBack | s.epochs[1].checker.rolledBack
}

// moveProcess gives the disk of the stopped p to its host in epoch.
func (s *switchSchedule) moveProcess(p *switchProcess, epoch int) {
	from, to := p.simHost, s.epochs[epoch].hosts[p.index]
	if from.sim.checker.rolledBack.Contains(p.id) {
		from.sim.checker.rolledBack = from.sim.checker.rolledBack.Without(p.id)
		to.sim.checker.rolledBack = to.sim.checker.rolledBack.With(p.id)
	}
	to.disk, p.simHost, p.epoch = from.disk.cloneDisk(), to, epoch
}

func (s *switchSchedule) simulatePowerLoss(p *switchProcess) {
	if p.epoch == 1 && len(p.syncs) > 0 {
		if _, isEarlier := convertVoteLog(&p.sim.membership, p.id, p.disk.records); isEarlier {
			s.eventCounts["power loss during the vote log's replacement"]++
		}
	}
	p.simulateCrash()
	if s.now < p.syncAt && len(p.disk.blocks) == p.appliedHeight && p.syncedHeight < p.appliedHeight {
		s.eventCounts["power loss before the blocks' fsync"]++
		p.disk.blocks = p.disk.blocks[:p.syncedHeight]
	}
	p.syncAt, p.restartAt = 0, s.now+s.drawDuration(s.epochs[0].drawMilliseconds(0, 50, 600))
}

// restoreDisk rolls back or wipes the stopped p, if the fault bound allows it.
func (s *switchSchedule) restoreDisk(p *switchProcess) {
	if s.getFaultyParties().With(p.id).Count() > s.epochs[0].faultBound {
		return
	}
	backup, event := drawElement(s.simulation, p.snapshots...), "rollback"
	if s.drawBool(0.3) {
		backup, event = switchBackup{}, "wipe"
	}
	s.eventCounts[fmt.Sprintf("%s from epoch %d to %d", event, p.epoch, backup.epoch)]++
	p.replaceDisk(backup.simDisk)
	s.moveProcess(p, backup.epoch)
}

// switchEpoch follows a replica's order: stop, save the proof, start a Core that replaces
// the vote log. A power loss follows each step with the probability lossRate.
func (s *switchSchedule) switchEpoch(p *switchProcess, lossRate float64) {
	previous, applied := p.core, slices.Clip(p.chain[:p.getApplicableHeight()])
	isDurablyStale := previous.recovery.stale && len(p.syncs) == 0
	p.simulateCrash()
	p.snapshots = append(p.snapshots, switchBackup{simDisk: p.disk.cloneDisk()})
	if s.drawBool(lossRate) {
		s.eventCounts["power loss before the proof is saved"]++
		return
	}
	s.moveProcess(p, 1)
	if s.drawBool(lossRate) {
		s.eventCounts["power loss after the proof is saved"]++
		return
	}
	p.syncedHeight, p.appliedHeight, p.syncAt = len(p.disk.blocks), len(applied), s.now+s.drawDuration(s.storeDelay)
	p.disk.blocks = applied
	p.startCoreAfter(previous)
	if isDurablyStale && !p.core.recovery.stale {
		panic(fmt.Sprintf("%s loses its stale flag at the switch", p.id))
	}
	if p.core.recovery.rejoined {
		s.eventCounts["skipped recovery"]++
	}
	if s.drawBool(lossRate) {
		s.simulatePowerLoss(p)
	}
}

// isProofAvailable reports whether a running honest party has the proof, or five parties
// have cosigned. The Byzantine parties contribute only if isAdversaryCosigning.
func (s *switchSchedule) isProofAvailable(isAdversaryCosigning bool) bool {
	var running protocol.PartySet
	for _, p := range s.processes {
		if p.core == nil || s.adversary.parties.Contains(p.id) {
			continue
		}
		if p.epoch == 1 {
			return true
		}
		if len(p.disk.blocks) == s.lastHeight {
			running = running.With(p.id)
		}
	}
	s.cosigners |= running
	return running.Count() >= protocol.Quorum || isAdversaryCosigning && (s.cosigners|s.adversary.parties).Count() >= protocol.Quorum
}

// runStep advances both epochs. The rates are probabilities for each process.
func (s *switchSchedule) runStep(switchRate, faultRate, lossRate float64) {
	for _, epoch := range s.epochs {
		epoch.runFor(switchStepInterval)
		if s.drawBool(faultRate / 2) {
			epoch.changeNetwork()
		} else if s.drawBool(0.02) {
			epoch.network = networkConditions{delay: epoch.baseDelay, jitter: epoch.baseDelay / 2}
		}
	}
	if s.epochs[1].membership.Epoch == 0 && len(s.checker.chain) > s.lastHeight {
		s.createNextEpoch()
	}
	if s.drawBool(0.05) {
		s.epochs[s.epochs[1].membership.Epoch].submitEnvelope(switchStepInterval)
	}
	hasProof := s.isProofAvailable(faultRate > 0)
	for _, p := range s.processes {
		switch {
		case p.core == nil:
			if s.now >= p.restartAt {
				p.startCore()
			}
		case p.epoch == 0 && hasProof && s.drawBool(switchRate):
			s.switchEpoch(p, lossRate)
		case s.drawBool(faultRate):
			s.simulatePowerLoss(p)
			if s.drawBool(0.5) {
				s.restoreDisk(p)
			}
		case s.drawBool(faultRate):
			p.snapshots = append(p.snapshots, switchBackup{p.disk.cloneDisk(), p.epoch})
		}
	}
}

// runWithoutFaults requires that isDone becomes true, within the fault bound.
func (s *switchSchedule) runWithoutFaults(goal string, isDone func() bool) {
	for deadline := s.now + 4*progressTimeout; !isDone(); s.runStep(0.2, 0, 0) {
		if s.now > deadline-3*progressTimeout && s.getFaultyParties().Count() > protocol.MaxFaulty {
			panic(errBeyondFaultBound)
		} else if s.now > deadline {
			panic("timeout while waiting for " + goal)
		}
	}
}

func (s *switchSchedule) runSwitch() (err error) {
	defer func() {
		violation := recover()
		if cause, _ := violation.(error); errors.Is(cause, errBeyondFaultBound) {
			s.eventCounts["schedule beyond the fault bound"]++
		} else if violation != nil {
			err = fmt.Errorf("at %s: %v", s.epochs[1].now, violation)
		}
	}()
	firstFaultHeight := s.lastHeight - s.random.IntN(4)
	s.runWithoutFaults("the last blocks of epoch 0", func() bool { return len(s.checker.chain) > firstFaultHeight })
	old := s.epochs[0]
	switchRate, faultRate, lossRate := old.drawRate(0.01, 0.1, 0.5), old.drawRate(0.0005, 0.002, 0.008), old.drawRate(0, 0.1, 0.3)
	for range 400 {
		s.runStep(switchRate, faultRate, lossRate)
	}
	s.runWithoutFaults("all parties to enter epoch 1", func() bool {
		return !slices.ContainsFunc(s.processes, func(p *switchProcess) bool { return p.epoch == 0 || p.core == nil })
	})
	s.epochs[1].checkProgress()
	s.eventCounts[fmt.Sprintf("complete schedule with %d Byzantine parties", s.adversary.parties.Count())]++
	return nil
}

func TestSwitchSimulation(t *testing.T) {
	t.Parallel()
	eventCounts := make(map[string]int)
	for seed := *firstSeed; seed < *firstSeed+getScheduleCount()/5; seed++ {
		if err := newSwitchSchedule(seed, eventCounts).runSwitch(); err != nil {
			t.Fatalf("seed %d %v", seed, err)
		}
	}
	t.Log(eventCounts)
}
