// Package schedule defines seeded schedules of paused or killed parties, and measures how soon
// the service signs after each change. The fault tests run them on one machine,
// and the command runschedule on separate ones.
package schedule

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

// Step makes exactly the given parties absent, from Offset until the next step.
type Step struct {
	Offset time.Duration
	Absent protocol.PartySet
	// Kills is true if the parties that become absent are killed, and false if they are paused.
	Kills bool
}

// Action is what a step does to all processes of one party.
type Action int

// Resume follows Pause, and Start follows Kill.
const (
	Pause Action = iota
	Resume
	Kill
	Start
)

// Schedule is a list of steps, of which the last one has no absent party.
type Schedule struct {
	Steps []Step
	// MayStall is true if the service need only keep the return bound. Otherwise every
	// 10-second window must keep the promised latency.
	MayStall bool
}

// Names lists the schedules. The time in a name that starts with "return-" or "restart-" may be any duration.
var Names = []string{
	"return-1s", "return-4s", "return-15s", "return-60s", "return-120s", "pair-returns", "pairs-15s-of-19s",
	"random-pairs-fast", "disjoint-pairs", "random-pairs", "party-three-times", "slow-third-party",
	"restart-1s", "restart-4s", "restart-15s",
}

type builder struct {
	Schedule
	random *rand.Rand
	end    time.Duration
	// pair is the last result of selectPair, and initially the first leader and its successor.
	pair protocol.PartySet
}

func (b *builder) addStep(paused protocol.PartySet, duration time.Duration) {
	b.Steps = append(b.Steps, Step{Offset: b.end, Absent: paused})
	b.end += duration
}

func (b *builder) selectParties(count int, excluded protocol.PartySet) (parties protocol.PartySet) {
	candidates := (protocol.AllParties &^ excluded).ListMembers()
	for _, index := range b.random.Perm(len(candidates))[:count] {
		parties = parties.With(candidates[index])
	}
	return parties
}

func (b *builder) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(b.random.Int64N(int64(maximum-minimum)))
}

// addReturn pauses a pair for absence, and another pair from the moment of its return.
func (b *builder) addReturn(absence time.Duration) {
	b.addStep(b.pair, absence)
	second, secondAbsence := b.selectParties(2, b.pair), 2*GetReturnBound(absence)
	b.addStep(second, secondAbsence)
	b.addStep(0, 2*GetReturnBound(secondAbsence))
	b.pair = b.selectParties(2, 0)
}

// addRestart is addReturn with the first pair killed. The second is killed or paused at random.
func (b *builder) addRestart(absence time.Duration) {
	firstIndex := len(b.Steps)
	b.addReturn(absence)
	b.Steps[firstIndex].Kills = true
	b.Steps[firstIndex+1].Kills = b.random.IntN(2) == 0
}

// addPause pauses a pair for a random time, and then selects the next one outside of excluded.
func (b *builder) addPause(minimum, maximum time.Duration, excluded protocol.PartySet) {
	b.addStep(b.pair, b.drawDuration(minimum, maximum))
	b.pair = b.selectParties(2, excluded)
}

// addRepeatedPause pauses one party with three others in turn, and then needs it.
func (b *builder) addRepeatedPause() {
	repeated := b.selectParties(1, 0)
	var companion protocol.PartySet
	for range 3 {
		companion = b.selectParties(1, repeated|companion)
		b.addStep(repeated|companion, b.drawDuration(2*time.Second, 4*time.Second))
	}
	b.addStep(b.selectParties(2, repeated|companion), 4*time.Second)
	b.addStep(0, 2*time.Second)
}

// Build returns the named schedule, which repeats its pattern until length has passed.
func Build(name string, length time.Duration, seed uint64) (*Schedule, error) {
	b := &builder{random: rand.New(rand.NewPCG(seed, 0)), pair: protocol.NewPartySet(1, 2)}
	var addPattern func()
	switch name {
	case "none":
		addPattern = func() { b.addStep(0, length) }
	case "pair-returns":
		addPattern = func() { b.addPause(15*time.Second, 15*time.Second+1, 0); b.addStep(0, 15*time.Second) }
	case "pairs-15s-of-19s":
		addPattern = func() { b.addPause(15*time.Second, 15*time.Second+1, b.pair); b.addStep(0, 4*time.Second) }
	case "random-pairs-fast":
		addPattern = func() { b.addPause(300*time.Millisecond, time.Second, 0) }
	case "disjoint-pairs":
		addPattern = func() { b.addPause(2*time.Second, 4*time.Second, b.pair) }
	case "random-pairs":
		b.MayStall = true
		addPattern = func() { b.addPause(2*time.Second, 4*time.Second, 0) }
	case "party-three-times":
		b.MayStall = true
		addPattern = b.addRepeatedPause
	case "slow-third-party":
		slow := b.pair | b.selectParties(1, b.pair)
		addPattern = func() { b.addStep(b.pair, 60*time.Millisecond); b.addStep(slow, 40*time.Millisecond) }
	default:
		kind, text, _ := strings.Cut(name, "-")
		addAbsence := map[string]func(time.Duration){"return": b.addReturn, "restart": b.addRestart}[kind]
		absence, err := time.ParseDuration(text)
		if addAbsence == nil || err != nil || absence <= 0 {
			return nil, fmt.Errorf("schedule is %q, expected none or one of %v", name, Names)
		}
		b.MayStall = true
		addPattern = func() { addAbsence(absence) }
	}
	for b.end < length {
		addPattern()
	}
	b.addStep(0, 0)
	return &b.Schedule, nil
}

// GetLength returns the offset of the last step.
func (s *Schedule) GetLength() time.Duration { return s.Steps[len(s.Steps)-1].Offset }

// Run calls applyAction for each change of a party, the returns of a step first. When
// ctx ends, all parties return.
func (s *Schedule) Run(ctx context.Context, start time.Time, applyAction func(protocol.PartyID, Action)) {
	var absent protocol.PartySet
	var returnActions [protocol.PartyCount + 1]Action
	for _, step := range s.Steps {
		if wait.SleepUntil(ctx, start.Add(step.Offset)) != nil {
			step.Absent = 0
		}
		for _, party := range (absent &^ step.Absent).ListMembers() {
			applyAction(party, returnActions[party])
		}
		action, returnAction := step.GetActions()
		for _, party := range (step.Absent &^ absent).ListMembers() {
			applyAction(party, action)
			returnActions[party] = returnAction
		}
		absent = step.Absent
	}
}

// GetActions returns the actions that begin and end the absence of a party that s makes absent.
func (s Step) GetActions() (action, returnAction Action) {
	if s.Kills {
		return Kill, Start
	}
	return Pause, Resume
}
