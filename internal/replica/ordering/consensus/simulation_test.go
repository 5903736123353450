package consensus

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/suite"
)

var (
	scheduleCount = flag.Uint64("schedules", 0, "number of simulated schedules, or 0 for that of the suite")
	firstSeed     = flag.Uint64("seed", 1, "seed of the first schedule")
	traceSchedule = flag.Bool("trace-schedule", false, "print the events of each schedule")
)

// progressTimeout is the virtual time in which a healed cluster must order an
// envelope. It allows for two faulty leaders at the highest back-off.
const progressTimeout = 30 * time.Second

// schedule is a period of random faults, followed by a healed network.
type schedule struct {
	*simulation
	// faultBound is three in schedules that add one rollback at a time to two
	// Byzantine parties. These are safe as long as that party does not resume.
	faultBound int
	healed     bool
	baseDelay  time.Duration
	// hasActivations is true if some envelopes raise the block version.
	hasActivations bool
	// isFlooded makes checkLiveness fill the mempools once the quorum has recovered.
	isFlooded bool
	// claimedSyncDelay, unless it is nil, is what the obstructing parties state about their disks.
	claimedSyncDelay *time.Duration
}

func newSchedule(seed uint64) *schedule {
	s := &schedule{simulation: newSimulation(seed), faultBound: protocol.MaxFaulty, hasActivations: seed%2 == 0}
	s.trace = *traceSchedule
	s.limits = limits{
		pipelineDepth:   drawElement[uint64](s.simulation, 1, 2, 2, 3, 5),
		blockInterval:   s.drawMilliseconds(10, 40, 80),
		probeInterval:   200 * time.Millisecond,
		compactionBytes: drawElement(s.simulation, 0, 3000, 1<<20),
		blockWindow:     drawElement[uint64](s.simulation, 2, 6, 256),
	}
	s.baseDelay = s.drawMilliseconds(10, 20, 40, 60)
	s.diskDelay, s.storeDelay = s.drawMilliseconds(1, 5, 40), s.drawMilliseconds(2, 30, 300)
	s.network = networkConditions{delay: s.baseDelay, jitter: s.baseDelay / 2}
	s.corruptParties(drawElement(s.simulation, 0, 0, 1, 1, 1, 2, 2))
	if s.drawBool(0.2) {
		s.writeVersion1History()
	}
	maxSkew := s.drawMilliseconds(5, 5, 4000)
	for _, h := range s.hosts {
		h.clockOffset = s.drawDuration(maxSkew)
		s.scheduleAction(s.drawDuration(100*time.Millisecond), h.startCore)
	}
	return s
}

func (s *schedule) drawMilliseconds(choices ...time.Duration) time.Duration {
	return drawElement(s.simulation, choices...) * time.Millisecond
}

func (s *schedule) drawRate(choices ...float64) float64 { return drawElement(s.simulation, choices...) }

func (s *schedule) drawHost() *simHost { return drawElement(s.simulation, s.hosts...) }

func (s *schedule) corruptParties(count int) {
	s.adversary = adversary{
		dropRate:         s.drawRate(0, 0.3, 1),
		equivocationRate: s.drawRate(0, 0.2, 1),
		suspicionRate:    s.drawRate(0, 0.5, 1),
		variants:         make(map[protocol.Digest]protocol.Digest),
		lieRate:          s.drawRate(0.5, 1),
		forgeryRate:      s.drawRate(0, 0, 0.2),
		certificateRate:  s.drawRate(0, 0.5, 1),
	}
	// The first parties lead the first terms.
	for _, index := range s.random.Perm(drawElement(s.simulation, 3, protocol.PartyCount))[:count] {
		h := s.hosts[index]
		s.adversary.parties = s.adversary.parties.With(h.id)
		h.censors, h.ignoresActivations = s.drawBool(0.2), index%2 == 0
		if s.drawBool(0.4) {
			s.addHost(h.id)
		}
	}
	if count == protocol.MaxFaulty && s.drawBool(0.4) {
		s.faultBound++
	}
}

// changeNetwork draws new loss rates and a new partition.
func (s *schedule) changeNetwork() {
	n := networkConditions{delay: s.baseDelay, jitter: s.baseDelay * drawElement[time.Duration](s.simulation, 1, 1, 6), lateRate: s.drawRate(0, 0.02, 0.2)}
	if s.drawBool(0.5) {
		for _, messageType := range []int{typeProposal, typeProbe, typeQuery, typeReport, typeBackfillBlock} {
			n.lossRates[messageType] = s.drawRate(0, 0, 0.2, 0.5)
		}
		// Without certificates and some votes, parties stay in different views.
		n.lossRates[typeCertificate], n.lossRates[typeVote] = s.drawRate(0, 0.9, 1), s.drawRate(0, 0.2, 0.4)
	}
	var sides [maxSimHosts]bool
	for range drawElement(s.simulation, 0, 0, 1, 2, 3) {
		sides[s.drawHost().index] = true
	}
	isOneWay, cutRate := s.drawBool(0.3), s.drawRate(0, 0, 0.15)
	for from := range s.hosts {
		for to := range s.hosts {
			n.blocked[from][to] = sides[from] != sides[to] && (!isOneWay || sides[from]) || s.drawBool(cutRate)
		}
	}
	s.logf("network: sides %v, loss %v", sides, n.lossRates)
	s.network = n
}

func (s *schedule) scheduleRestart(h *simHost) {
	s.scheduleAction(s.drawDuration(s.drawMilliseconds(0, 50, 600)), func() {
		if !s.healed {
			h.startCore()
		}
	})
}

// rollBack gives h an old or empty disk if the fault bound allows it, and
// otherwise only crashes it.
func (s *schedule) rollBack(h *simHost) {
	h.simulateCrash()
	if (s.adversary.parties | s.checker.rolledBack).With(h.id).Count() <= s.faultBound {
		latest := h.backups[len(h.backups)-1]
		h.replaceDisk(drawElement(s.simulation, simDisk{}, latest, latest, drawElement(s.simulation, h.backups...),
			simDisk{records: latest.records, blocks: h.disk.blocks}, simDisk{blocks: h.disk.blocks}))
	}
	s.scheduleRestart(h)
}

// rollBackAfterVote strikes a party that is the first to vote in a view, when
// the others know least about it. They may never receive the vote.
func (s *schedule) rollBackAfterVote() {
	for _, h := range s.hosts {
		h.takeBackup()
	}
	s.onVote = func(h *simHost, subject Subject) {
		if subject.Kind != Nullify && subject.View < s.checker.highestView || s.drawBool(0.6) {
			return
		}
		s.onVote = nil
		if s.drawBool(0.7) {
			s.network.lossRates[typeCertificate], s.network.lossRates[typeVote], s.network.lossRates[typeProposal] = 1, 1, 1
		}
		s.scheduleAction(0, func() {
			if !s.healed {
				s.rollBack(h)
			}
		})
	}
}

func (s *schedule) injectFault() {
	switch h := s.drawHost(); s.random.IntN(19) {
	case 0, 1, 2, 3, 4:
		s.changeNetwork()
	case 5, 6:
		s.network = networkConditions{delay: s.baseDelay, jitter: s.baseDelay}
	case 7, 8:
		h.simulateCrash()
		s.scheduleRestart(h)
	case 9:
		share := s.drawRate(0.4, 1)
		for _, h := range s.hosts {
			if s.drawBool(share) {
				h.simulateCrash()
				s.scheduleRestart(h)
			}
		}
	case 10:
		for _, h := range s.hosts {
			h.takeBackup()
		}
	case 13, 14:
		h.pauseFor(s.drawDuration(time.Second))
		s.drawHost().pauseFor(s.drawDuration(time.Second))
	case 15:
		if leader := GetLeader(s.checker.highestView); leader != 0 {
			s.hosts[leader-1].pauseFor(s.drawDuration(time.Second))
		}
	case 11, 12:
		s.rollBack(h)
	default:
		s.rollBackAfterVote()
	}
}

// healNetwork ends the faults of the network and the disks.
func (s *schedule) healNetwork() {
	s.logf("healed")
	s.healed, s.onVote = true, nil
	s.network = networkConditions{delay: s.baseDelay, jitter: s.baseDelay / 2}
	s.diskDelay, s.storeDelay = time.Millisecond, 5*time.Millisecond
}

// removeFaults heals the network, and leaves as few as five honest parties running. It returns those.
func (s *schedule) removeFaults() []*simHost {
	s.healNetwork()
	if s.drawBool(0.2) {
		for _, h := range s.hosts {
			h.simulateCrash()
		}
	}
	faulty := s.adversary.parties | s.checker.rolledBack
	var dead protocol.PartySet
	for range drawElement(s.simulation, 0, 3, 8) {
		if id := s.drawHost().id; (faulty | dead).With(id).Count() <= protocol.MaxFaulty {
			dead = dead.With(id)
		}
	}
	var honest []*simHost
	for _, h := range s.hosts {
		if dead.Contains(h.id) {
			h.simulateCrash()
			continue
		}
		h.startCore()
		if !s.adversary.parties.Contains(h.id) {
			honest = append(honest, h)
		}
	}
	return honest
}

func (s *schedule) runFaults() {
	s.runFor(s.drawDuration(time.Second))
	faultGap := s.drawMilliseconds(60, 300, 600)
	for range 2 + s.random.IntN(9) {
		for range 3 {
			if spread := s.drawMilliseconds(10, 10, 200); s.drawBool(0.6) {
				s.submitPayouts(spread)
			} else if s.hasActivations && len(s.envelopes)%2 == 1 {
				s.submitActivation(s.drawMostParties(), spread)
			} else {
				s.submitEnvelopeTo(s.drawParties(), "faulty", spread)
			}
			s.runFor(s.drawDuration(faultGap / 3))
		}
		s.injectFault()
	}
	s.runFor(s.drawDuration(faultGap))
}

// checkProgress heals the network, and requires that the cluster orders and signs again.
func (s *schedule) checkProgress() {
	honest := s.removeFaults()
	if (s.adversary.parties | s.checker.rolledBack).Count() > protocol.MaxFaulty {
		s.runFor(time.Second)
		return
	}
	if s.lastHeight > 0 {
		s.checkEpochEnds(honest)
		return
	}
	envelope := s.submitPayouts(s.baseDelay)
	hasProgressed := func() bool {
		for _, h := range honest {
			if s.envelopes[envelope].finalizedAt[h.index] == 0 || h.core.getPhase() != PhaseRejoined || !h.core.mayVote() {
				return false
			}
		}
		return s.envelopes[envelope].signedAt != 0
	}
	if !s.runUntil(progressTimeout, hasProgressed) {
		panic("no progress after healing" + describeHosts(honest))
	}
}

func runSchedule(seed uint64) (simCounts, error) {
	s := newSchedule(seed)
	return s.runChecked(seed, s.checkProgress)
}

// runChecked runs the faults and then checkEnd. It returns an error if a property is violated.
func (s *schedule) runChecked(seed uint64, checkEnd func()) (counts simCounts, err error) {
	defer func() {
		counts = s.checker.counts
		counts.schedules = 1
		violation := recover()
		if cause, ok := violation.(error); ok && errors.Is(cause, errBeyondFaultBound) {
			counts.beyondBound = 1
		} else if ok {
			err = fmt.Errorf("seed %d at %s: %w\n%s", seed, s.now, cause, debug.Stack())
		} else if violation != nil {
			err = fmt.Errorf("seed %d at %s: %v", seed, s.now, violation)
		}
	}()
	s.runFaults()
	checkEnd()
	return counts, nil
}

func getScheduleCount() uint64 { return cmp.Or(*scheduleCount, suite.SelectCount(100, 500)) }

func TestSimulation(t *testing.T) { runSchedules(t, getScheduleCount(), runSchedule) }

// runSchedules runs scheduleCount seeds on all cores, or stops after maxFailureCount failures.
func runSchedules(t *testing.T, scheduleCount uint64, runSeed func(seed uint64) (simCounts, error)) {
	const maxFailureCount = 20
	var (
		startedCount, failureCount atomic.Uint64
		workers                    sync.WaitGroup
		mutex                      sync.Mutex
		total                      simCounts
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < scheduleCount && failureCount.Load() < maxFailureCount; index = startedCount.Add(1) - 1 {
				counts, err := runSeed(*firstSeed + index)
				if err != nil {
					failureCount.Add(1)
					t.Error(err)
				}
				mutex.Lock()
				total.addCounts(counts)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("%+v", total)
}

func TestSimulationIsDeterministic(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		first, _ := runSchedule(seed)
		if second, _ := runSchedule(seed); first != second {
			t.Errorf("seed %d gave %+v and then %+v", seed, first, second)
		}
	}
}
