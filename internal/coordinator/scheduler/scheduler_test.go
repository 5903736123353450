package scheduler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

const (
	oneWayDelay   = 15 * time.Millisecond
	orderingDelay = 5 * oneWayDelay
	never         = time.Hour
	maxJobSize    = 1024
)

type behavior struct {
	delay              time.Duration
	refuses, isInvalid bool
}

type pendingJob struct {
	session *Session
	party   protocol.PartyID
	behavior
}

// model hosts a scheduler on a simulated clock and plays the parties.
type model struct {
	*Scheduler
	t         *testing.T
	now       time.Time
	behaviors [protocol.PartyCount + 1]behavior
	dueTimes  map[*Task]time.Time
	jobs      []pendingJob
	culprits  map[*Session]protocol.PartySet
	usedJobs  map[Job]bool
	// taskSize is the NonceCount of the payout tasks of runLoad.
	taskSize int
	// maxLatency is measured from the due time.
	maxLatency    time.Duration
	sessionCounts map[Cause]int
	nonceCounts   [protocol.PartyCount + 1]int
}

func newModel(t *testing.T) *model {
	m := &model{
		Scheduler: New(), t: t, taskSize: 120, now: time.Unix(1000, 0), dueTimes: map[*Task]time.Time{},
		culprits: map[*Session]protocol.PartySet{}, usedJobs: map[Job]bool{}, sessionCounts: map[Cause]int{},
	}
	m.SetAvailable(protocol.AllParties)
	for _, id := range protocol.AllParties.ListMembers() {
		m.AddNonces(id, 1, 1<<30, maxJobSize)
	}
	return m
}

func (m *model) addTask(task Task, delay time.Duration) {
	m.AddTask(&task)
	m.dueTimes[&task] = m.now.Add(delay)
}

// runLoad adds a payout task and a log key task every 10 ms.
func (m *model) runLoad(duration time.Duration) {
	for range duration / (10 * time.Millisecond) {
		m.addTask(Task{Holders: protocol.AllParties, Threshold: 4, NonceCount: m.taskSize}, orderingDelay)
		m.addTask(Task{Holders: protocol.AllParties, Threshold: 5, NonceCount: 1}, orderingDelay)
		m.advanceClock(10 * time.Millisecond)
	}
}

func (m *model) advanceClock(duration time.Duration) {
	for range duration / time.Millisecond {
		for task, dueAt := range m.dueTimes {
			if dueAt.Equal(m.now) {
				m.MarkDue(m.now, task)
			}
		}
		m.jobs = slices.DeleteFunc(m.jobs, m.answerJob)
		for _, session := range m.Schedule(m.now).Sessions {
			m.MarkSent(m.now, session)
			m.sessionCounts[session.Cause]++
			for _, job := range session.Jobs {
				if m.usedJobs[job] || !session.Task.Holders.Contains(job.Party) {
					m.t.Fatalf("job %+v repeats nonces or is not for a holder", job)
				}
				m.usedJobs[job] = true
				m.nonceCounts[job.Party] += session.Task.NonceCount
				m.jobs = append(m.jobs, pendingJob{session, job.Party, m.behaviors[job.Party]})
			}
		}
		m.now = m.now.Add(time.Millisecond)
	}
}

func (m *model) answerJob(job pendingJob) bool {
	if job.session.getAge(m.now) < oneWayDelay+job.delay || m.now.Sub(job.session.sentAt) < 2*oneWayDelay+job.delay {
		return false
	}
	if job.isInvalid {
		m.culprits[job.session] = m.culprits[job.session].With(job.party)
	}
	session, isComplete := m.HandleResult(m.now, job.party, job.session.ID, job.refuses)
	if culprits := m.culprits[session]; isComplete && culprits != 0 {
		for _, id := range culprits.ListMembers() {
			m.ReportFault(m.now, id, FaultInvalidShare)
		}
		m.RejectSession(m.now, session, culprits)
	} else if isComplete {
		m.maxLatency = max(m.maxLatency, m.now.Sub(m.dueTimes[session.Task]))
		m.RemoveTask(session.Task)
		delete(m.dueTimes, session.Task)
	}
	return true
}

func (m *model) requireCompletion(maxLatency time.Duration) {
	m.t.Helper()
	m.advanceClock(orderingDelay + maxLatency + time.Millisecond)
	if len(m.dueTimes) > 0 || m.maxLatency > maxLatency {
		m.t.Fatalf("%d tasks are open and the slowest took %v, expected none and at most %v", len(m.dueTimes), m.maxLatency, maxLatency)
	}
}

func TestHealthyPartiesShareTheLoadWithoutHedges(t *testing.T) {
	m := newModel(t)
	m.runLoad(7 * time.Second)
	m.requireCompletion(oneWayDelay)
	if counts := m.nonceCounts[1:]; len(m.sessionCounts) != 1 || slices.Max(counts) > slices.Min(counts)*5/4 {
		t.Errorf("got sessions %v and nonce counts %v, expected only first sessions and an even load", m.sessionCounts, counts)
	}
}

func TestAnyTwoFaultyPartiesCostOneHedge(t *testing.T) {
	behaviors := []behavior{{delay: never}, {delay: 300 * time.Millisecond}, {refuses: true}, {isInvalid: true}}
	for seed := range uint64(64) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m, order := newModel(t), rand.New(rand.NewPCG(seed, 0)).Perm(protocol.PartyCount)
			m.runLoad(300 * time.Millisecond)
			m.behaviors[order[0]+1], m.behaviors[order[1]+1] = behaviors[seed%4], behaviors[seed/4%4]
			m.runLoad(2 * time.Second)
			// The round trip of the hedges themselves can raise the slack.
			m.requireCompletion(94 * time.Millisecond)
			if extra := m.sessionCounts[CauseHedge] + m.sessionCounts[CauseRetry]; extra > m.sessionCounts[CauseFirst]/2 {
				t.Errorf("got sessions %v, expected at most half as many repeated ones as first ones", m.sessionCounts)
			}
		})
	}
}

func TestHedgeAvoidsEveryPossibleSecondFault(t *testing.T) {
	for expectedCount, task := range map[int]Task{
		3: {Holders: protocol.AllParties, Threshold: 4, NonceCount: 10},
		5: {Holders: protocol.AllParties.Without(7), Threshold: 4, NonceCount: 10},
		6: {Holders: protocol.AllParties, Threshold: 5, NonceCount: 1},
	} {
		m := newModel(t)
		m.AddTask(&task)
		m.MarkDue(m.now, &task)
		m.HandleResult(m.now, 1, m.Schedule(m.now).Sessions[0].ID, true)
		sessions, common := m.Schedule(m.now).Sessions, protocol.AllParties
		for _, session := range sessions {
			common &= session.Signers
			if session.Signers.Contains(1) {
				t.Errorf("a new session has the party that refused")
			}
		}
		if len(sessions) != expectedCount || common != 0 {
			t.Errorf("got %d sessions that all need %q, expected %d without a common member", len(sessions), common, expectedCount)
		}
	}
}

func TestStalledOrderingAndUniformSlownessCauseNoHedge(t *testing.T) {
	m := newModel(t)
	m.runLoad(time.Second)
	m.addTask(Task{Holders: protocol.AllParties, Threshold: 4, NonceCount: 1}, 2*time.Second)
	for id := range m.behaviors {
		m.behaviors[id].delay = 700 * time.Millisecond
	}
	m.runLoad(3 * time.Second)
	m.requireCompletion(700*time.Millisecond + oneWayDelay)
	if len(m.sessionCounts) != 1 {
		t.Errorf("got sessions %v, expected only first ones", m.sessionCounts)
	}
}

func TestUnavailablePartiesAreReplacedBeforeTheTaskIsDue(t *testing.T) {
	m := newModel(t)
	m.behaviors[1].delay, m.behaviors[2].delay = never, never
	m.addTask(Task{Holders: protocol.AllParties, Threshold: 5, NonceCount: 1}, orderingDelay)
	m.advanceClock(oneWayDelay)
	m.SetAvailable(protocol.AllParties.Without(1).Without(2))
	m.requireCompletion(oneWayDelay)
}

func TestPastFaultsDoNotKeepOutTheOnlyWorkingParties(t *testing.T) {
	m := newModel(t)
	m.behaviors[1], m.behaviors[2] = behavior{isInvalid: true}, behavior{delay: never}
	m.runLoad(time.Second)
	m.advanceClock(time.Second)
	m.behaviors, m.maxLatency = [protocol.PartyCount + 1]behavior{3: {delay: never}, 4: {delay: never}}, 0
	m.SetAvailable(protocol.AllParties.Without(3).Without(4))
	m.runLoad(time.Second)
	m.requireCompletion(oneWayDelay)
}

func TestSmallTasksDoNotStarveALargeOne(t *testing.T) {
	m := newModel(t)
	for _, id := range protocol.AllParties.ListMembers() {
		m.CloseConnection(m.now, id)
		m.AddNonces(id, 2, 64, maxJobSize)
	}
	m.addTask(Task{Holders: protocol.AllParties, Threshold: 4, NonceCount: 100}, orderingDelay)
	m.addTask(Task{Holders: protocol.AllParties, Threshold: 4, NonceCount: 20}, orderingDelay)
	m.advanceClock(oneWayDelay)
	if len(m.jobs) != 0 {
		t.Fatalf("got %d jobs, expected the small task to wait", len(m.jobs))
	}
	for _, id := range protocol.AllParties.ListMembers() {
		m.AddNonces(id, 2, 64, maxJobSize)
	}
	m.requireCompletion(oneWayDelay)
}

func TestClosedPoolRestartsItsSessions(t *testing.T) {
	m := newModel(t)
	m.behaviors[1].delay = never
	m.addTask(Task{Holders: protocol.AllParties, Threshold: 4, NonceCount: 5}, orderingDelay)
	m.advanceClock(oneWayDelay)
	m.ClosePool(m.now, 1, 1)
	m.requireCompletion(oneWayDelay)
}

func TestHedgesStopWhenTheyEmptyThePools(t *testing.T) {
	m := newModel(t)
	for _, id := range protocol.AllParties.ListMembers() {
		m.CloseConnection(m.now, id)
		m.AddNonces(id, 2, 20, maxJobSize)
	}
	m.behaviors[1].refuses = true
	m.addTask(Task{Holders: protocol.AllParties, Threshold: 4, NonceCount: 10}, 0)
	m.requireCompletion(4 * oneWayDelay)
}

func TestFailingPartiesAreReplacedWhileOrderingStalls(t *testing.T) {
	for _, faulty := range []behavior{{delay: never}, {isInvalid: true}} {
		m := newModel(t)
		m.runLoad(300 * time.Millisecond)
		m.requireCompletion(oneWayDelay)
		m.behaviors[1], m.behaviors[2] = faulty, faulty
		for range protocol.PartyCount {
			m.addTask(Task{Holders: protocol.AllParties, Threshold: 4, NonceCount: 120}, orderingDelay)
			m.addTask(Task{Holders: protocol.AllParties, Threshold: 4, NonceCount: 120}, time.Second)
		}
		m.advanceClock(time.Second)
		m.maxLatency = 0
		m.requireCompletion(oneWayDelay)
	}
}

func TestBusyPartiesAreHedgedWithinTheBudget(t *testing.T) { checkHedgeBudget(t, 1) }

func TestCoordinatorsShareTheHedgeBudget(t *testing.T) { checkHedgeBudget(t, 10) }

// checkHedgeBudget runs one of coordinatorCount coordinators that sign 100,000 requests a second in all.
func checkHedgeBudget(t *testing.T, coordinatorCount int) {
	m, random := newModel(t), rand.New(rand.NewPCG(1, 0))
	m.taskSize = 1000 / coordinatorCount
	// On a saturated machine, each party in turn takes a few times as long as the others.
	for range 60 {
		for id := range m.behaviors {
			m.behaviors[id].delay = time.Duration(40+random.IntN(20)) * time.Millisecond
		}
		m.behaviors[1+random.IntN(protocol.PartyCount)].delay *= 4
		m.runLoad(200 * time.Millisecond)
	}
	firstNonceCount := 60 * 20 * (4*m.taskSize + 5)
	nonceCount := 0
	for _, count := range m.nonceCounts {
		nonceCount += count
	}
	if limit := firstNonceCount * 5 / 4; nonceCount > limit || m.sessionCounts[CauseHedge] == 0 {
		t.Errorf("sessions %v spent %d nonces, expected some hedges and at most %d", m.sessionCounts, nonceCount, limit)
	}
}

func TestEmptyBudgetDelaysAHedgeOnlyUntilItIsOverdue(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, never} {
		m := newModel(t)
		m.runLoad(300 * time.Millisecond)
		m.behaviors[1].delay, m.behaviors[2].delay = delay, delay
		for range 200 {
			m.budget.hedgeDebt = m.budget.getBurst()
			m.runLoad(10 * time.Millisecond)
		}
		m.requireCompletion(214 * time.Millisecond)
	}
}

// runLoadInDebt is runLoad with the largest debt of hedges.
func (m *model) runLoadInDebt(duration time.Duration) {
	for range duration / (10 * time.Millisecond) {
		m.budget.hedgeDebt = maxDebtFactor * m.budget.getBurst()
		m.runLoad(10 * time.Millisecond)
	}
}

func TestLargestDebtDelaysAHedgeOnlyUntilMaxDebtAge(t *testing.T) {
	m := newModel(t)
	m.runLoad(300 * time.Millisecond)
	m.behaviors[1].delay, m.behaviors[2].delay = never, never
	m.runLoadInDebt(time.Second)
	m.requireCompletion(284 * time.Millisecond)
}

func TestLargestDebtStopsTheHedgesOfPartiesThatAreOnlyLate(t *testing.T) {
	m := newModel(t)
	m.runLoad(300 * time.Millisecond)
	m.behaviors[1].delay = 4 * oneWayDelay
	m.runLoadInDebt(time.Second)
	m.requireCompletion(5 * oneWayDelay)
	if len(m.sessionCounts) != 1 {
		t.Errorf("got sessions %v, expected only first ones", m.sessionCounts)
	}
}

func TestLargestDebtDelaysNoTaskBesidePartiesThatAreKnownToBeSilent(t *testing.T) {
	m := newModel(t)
	m.runLoad(300 * time.Millisecond)
	m.behaviors[1].delay, m.behaviors[2].delay = never, never
	m.SetAvailable(protocol.AllParties.Without(1).Without(2))
	m.runLoadInDebt(time.Second)
	m.requireCompletion(94 * time.Millisecond)
}

func TestLargestDebtDelaysNoReplacementOfAbsentPartiesInAStall(t *testing.T) {
	m := newModel(t)
	m.behaviors[1].delay, m.behaviors[2].delay = never, never
	m.addTask(Task{Holders: protocol.AllParties, Threshold: 5, NonceCount: 1}, time.Second)
	m.advanceClock(oneWayDelay)
	m.budget.hedgeDebt = maxDebtFactor * m.budget.getBurst()
	m.SetAvailable(protocol.AllParties.Without(1).Without(2))
	m.advanceClock(time.Second)
	m.requireCompletion(oneWayDelay)
}

// runStarvedLoad makes each party in turn slow and silent for 60 ms, as a shortage of processors does.
func (m *model) runStarvedLoad(duration time.Duration) {
	random := rand.New(rand.NewPCG(1, 0))
	for range duration / (60 * time.Millisecond) {
		for id := range m.behaviors {
			m.behaviors[id].delay = time.Duration(20+random.IntN(40)) * time.Millisecond
		}
		starved := protocol.PartyID(1 + random.IntN(protocol.PartyCount))
		m.behaviors[starved].delay = 90 * time.Millisecond
		m.SetAvailable(protocol.AllParties.Without(starved))
		m.runLoad(60 * time.Millisecond)
	}
	m.SetAvailable(protocol.AllParties)
}

func TestStarvedPartiesCauseFewExtraSessionsAtAnyLoad(t *testing.T) {
	for taskSize, maxShare := range map[int]float64{3: 0.0625, 120: 0.05, 600: 0.05} {
		m := newModel(t)
		m.taskSize = taskSize
		m.runStarvedLoad(4 * time.Second)
		clear(m.sessionCounts)
		m.maxLatency = 0
		m.runStarvedLoad(6 * time.Second)
		if hedgeShare := float64(m.sessionCounts[CauseHedge]) / float64(m.sessionCounts[CauseFirst]); hedgeShare < 0.03 || hedgeShare > maxShare {
			t.Errorf("tasks of %d nonces got sessions %v, expected 3 to %g%% hedges", taskSize, m.sessionCounts, 100*maxShare)
		}
		m.requireCompletion(74 * time.Millisecond)
	}
}

func TestTwoErraticPartiesCannotStopTheHedgesOfAHeavyLoad(t *testing.T) {
	m, random := newModel(t), rand.New(rand.NewPCG(1, 0))
	m.taskSize = 600
	for range 300 {
		m.behaviors[1].delay, m.behaviors[2].delay = time.Duration(random.IntN(20))*time.Millisecond, time.Duration(random.IntN(20))*time.Millisecond
		m.runLoad(20 * time.Millisecond)
	}
	m.behaviors[1].delay, m.behaviors[2].delay = never, never
	m.SetAvailable(protocol.AllParties.Without(1).Without(2))
	m.runLoad(time.Second)
	m.requireCompletion(67500 * time.Microsecond)
}

func TestStallerThatAnswersInBurstsCostsOneHedge(t *testing.T) {
	m := newModel(t)
	m.SetAvailable(protocol.AllParties.Without(7))
	for range 6 {
		for _, delay := range []time.Duration{0, 1500 * time.Millisecond} {
			m.behaviors[4].delay = delay
			m.runLoad(1500 * time.Millisecond)
		}
	}
	m.requireCompletion(94 * time.Millisecond)
}

func TestTasksOfOneGroupNeedOnlyFiveParties(t *testing.T) {
	m := newModel(t)
	for round := range 70 {
		group, thresholds := new(Group), []int{4, 5, 4}
		for i := range thresholds {
			m.addTask(Task{Holders: protocol.AllParties, Threshold: thresholds[(round+i)%3], NonceCount: 20, Group: group}, orderingDelay)
		}
		m.advanceClock(10 * time.Millisecond)
		if group.signers.Count() != protocol.Quorum {
			t.Fatalf("group %d has the signers %s, expected five", round, group.signers)
		}
	}
	m.requireCompletion(oneWayDelay)
	if counts := m.nonceCounts[1:]; slices.Max(counts) > slices.Min(counts)*5/4 {
		t.Errorf("got nonce counts %v, expected an even load", counts)
	}
}

func TestLargeTaskAvoidsThePoolsOfSmallerJobs(t *testing.T) {
	m := newModel(t)
	if size := m.LimitTaskSize(2 * maxJobSize); size != maxJobSize {
		t.Fatalf("task size is %d, expected %d", size, maxJobSize)
	}
	m.AddNonces(1, 1, 0, 256)
	m.AddNonces(2, 1, 0, 256)
	m.taskSize = 257
	m.runLoad(100 * time.Millisecond)
	m.requireCompletion(oneWayDelay)
	if size, counts := m.LimitTaskSize(maxJobSize), m.nonceCounts[1:3]; size != 256 || slices.Max(counts) > 10 {
		t.Errorf("task size is %d and parties 1 and 2 spent %v nonces, expected 256 and only those of the log key's tasks", size, counts)
	}
}

func TestRefusalBeforeTheOutcomeIsAFaultOnlyIfOthersDoTheTask(t *testing.T) {
	for _, isDone := range []bool{false, true} {
		m := newModel(t)
		task := &Task{Holders: protocol.AllParties, Threshold: protocol.Quorum, NonceCount: 1}
		m.AddTask(task)
		refused := m.Schedule(m.now).Sessions[0]
		refuser := refused.Jobs[0].Party
		m.HandleResult(m.now, refuser, refused.ID, true)
		output := m.Schedule(m.now)
		if isDone {
			m.MarkDue(m.now, task)
			for _, job := range output.Sessions[0].Jobs {
				m.HandleResult(m.now, job.Party, output.Sessions[0].ID, false)
			}
		}
		m.RemoveTask(task)
		faults := append(output.Faults, m.Schedule(m.now).Faults...)
		if slices.Equal(faults, []Fault{{refuser, FaultRefusal}}) != isDone || len(faults) > 1 {
			t.Errorf("the faults are %v, expected one of %s only if the task is done: %t", faults, refuser, isDone)
		}
	}
}

func TestOutdatedLagOfAnAvoidedPartyDelaysNoHedge(t *testing.T) {
	m := newModel(t)
	for id := range m.behaviors {
		m.behaviors[id].delay = 700 * time.Millisecond
	}
	m.runLoad(2 * time.Second)
	m.requireCompletion(time.Second)
	m.behaviors = [protocol.PartyCount + 1]behavior{}
	m.getParty(3).ejection.Eject(m.now, time.Minute)
	m.ReportFault(m.now, 7, FaultInvalidShare)
	m.runLoad(2 * time.Second)
	m.behaviors[5].delay, m.maxLatency = never, 0
	m.runLoad(time.Second)
	m.requireCompletion(200 * time.Millisecond)
}

func TestHedgeOfASoleLateJobStartsOnTime(t *testing.T) {
	for debtFactor, expectedAge := range map[float64]time.Duration{0: 30 * time.Millisecond, 1: 90 * time.Millisecond, maxDebtFactor: 250 * time.Millisecond} {
		m, task := newModel(t), &Task{Holders: protocol.AllParties, Threshold: 4, NonceCount: 10}
		m.AddTask(task)
		m.MarkDue(m.now, task)
		first := m.Schedule(m.now).Sessions[0]
		m.MarkSent(m.now, first)
		for _, job := range first.Jobs[1:] {
			m.HandleResult(m.now, job.Party, first.ID, false)
		}
		m.budget.hedgeDebt = debtFactor * m.budget.getBurst()
		var age time.Duration
		for age < time.Second && len(m.Schedule(m.now.Add(age)).Sessions) == 0 {
			age += time.Millisecond
		}
		if age < expectedAge || age > expectedAge+5*time.Millisecond {
			t.Errorf("with a debt of %g bursts the hedge started after %v, expected %v", debtFactor, age, expectedAge)
		}
	}
}

func TestGuardSessionsTakeAtMostFivePercentOfTheFirstOnes(t *testing.T) {
	const firstCount = 2400
	var budget hedgeBudget
	now, task, guardCount := time.Unix(1000, 0), &Task{NonceCount: 120}, 0
	for range firstCount {
		now = now.Add(100 * time.Millisecond)
		budget.recordFirstSession(now, task)
		for budget.chargeGuard(task) {
			guardCount++
		}
	}
	if guardCount < firstCount*3/100 || guardCount > firstCount*5/100 {
		t.Errorf("%d first sessions allowed %d guards, expected 3 to 5%%", firstCount, guardCount)
	}
}
