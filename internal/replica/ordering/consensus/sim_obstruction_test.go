package consensus

import (
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// maxThrottleBacklog bounds the time for which a throttled vote waits. Later ones are dropped.
const maxThrottleBacklog = 3 * time.Second

// targetPolicy is what a faulty party tells its peers about the term that it asks for.
type targetPolicy int

const (
	sendOwnTarget targetPolicy = iota
	// sendNoTarget neither sends nor receives a target, so the party never leaves its term by itself.
	sendNoTarget
	// sendNextTerm joins any honest party that suspects the leader.
	sendNextTerm
	sendRandomTarget
)

// obstruction is how the two parties outside the fixed quorum delay the other five. It
// withholds and delays messages and falsifies unsigned ones, on top of what the adversary does.
type obstruction struct {
	parties protocol.PartySet

	withholdsReports, withholdsCertificates, claimsToVote, repeatsQueries bool
	targetPolicy                                                          targetPolicy
	// echoOffset falsifies the round trip that the peers measure.
	echoOffset time.Duration
	// voteIntervals is the least time between two votes of each kind on one link.
	voteIntervals [voteKindCount]time.Duration
	voteSentAt    *[voteKindCount][maxSimHosts][maxSimHosts]time.Duration
	// The other parties get no vote, proposal or mempool message.
	voteRecipients, proposalRecipients, mempoolRecipients protocol.PartySet
	// marginShare delays each proposal by that share of its recipient's margin.
	marginShare float64
	// omissionRate withholds a cosignature, a share or a mempool message.
	omissionRate float64
}

// drawRecipients returns all parties, the faulty ones alone, or those and some honest ones.
func (s *schedule) drawRecipients() protocol.PartySet {
	recipients := s.obstruction.parties
	recipientCount := drawElement(s.simulation, 2, 3, 4, 5, 5, 6, 7, 7, 7, 7)
	for recipients.Count() < recipientCount {
		recipients = recipients.With(s.drawHost().id)
	}
	return recipients
}

// drawObstruction gives the faulty parties a new strategy.
func (s *schedule) drawObstruction() {
	o := &s.obstruction
	*o = obstruction{
		parties:               o.parties,
		voteSentAt:            new([voteKindCount][maxSimHosts][maxSimHosts]time.Duration),
		withholdsReports:      s.drawBool(0.7),
		withholdsCertificates: s.drawBool(0.7),
		claimsToVote:          s.drawBool(0.7),
		repeatsQueries:        s.drawBool(0.1),
		targetPolicy:          drawElement(s.simulation, sendOwnTarget, sendNoTarget, sendNoTarget, sendNoTarget, sendNextTerm, sendRandomTarget),
		echoOffset:            s.drawMilliseconds(0, 0, -1000, 1000),
		voteRecipients:        s.drawRecipients(),
		proposalRecipients:    s.drawRecipients(),
		mempoolRecipients:     s.drawRecipients(),
		marginShare:           s.drawRate(0, 0, 0.5, 0.9, 1.2),
		omissionRate:          s.drawRate(0, 0.5, 1),
	}
	for kind := range o.voteIntervals {
		o.voteIntervals[kind] = s.drawMilliseconds(0, 0, 0, 40, 100, 150, 1000)
	}
	censors, blockInterval := s.drawBool(0.5), drawElement(s.simulation, s.limits.blockInterval, s.limits.blockInterval, 120*time.Millisecond)
	for _, h := range s.hosts {
		if !o.parties.Contains(h.id) {
			continue
		}
		h.censors = censors
		switch s.random.IntN(10) {
		case 0:
			h.simulateCrash()
		case 1:
			h.pauseFor(s.drawDuration(time.Second))
		case 2:
			restartHosts(h)
		default:
			h.startCore()
			h.core.limits.blockInterval = blockInterval
		}
	}
	s.logf("obstruction: censors %t, block interval %s, %+v", censors, blockInterval, *o)
}

// obstructMessage is the simulation's intercept.
func (s *schedule) obstructMessage(from, to *simHost, data []byte) bool {
	o := &s.obstruction
	if !o.parties.Contains(from.id) {
		if data[1] != typeProbe || o.targetPolicy != sendNoTarget || !o.parties.Contains(to.id) {
			return true
		}
		probe := mustParse(data).(*Probe)
		probe.TargetTerm = 0
		s.deliverLate(from, to, probe.Marshal(), 0)
		return false
	}
	switch data[1] {
	case typeReport:
		return !o.withholdsReports
	case typeCertificate, typeBackfillBlock:
		return !o.withholdsCertificates
	case typeProbe:
		s.deliverLate(from, to, s.falsifyProbe(mustParse(data).(*Probe), from, to).Marshal(), 0)
		if o.repeatsQueries {
			s.deliverLate(from, to, (&Query{Challenge: [32]byte{byte(s.random.Uint32())}, Sequence: 1}).Marshal(), 0)
		}
	case typeProposal:
		if o.proposalRecipients.Contains(to.id) && to.core != nil {
			s.deliverLate(from, to, data, time.Duration(o.marginShare*float64(to.core.getMargin())))
		}
	case typeVote:
		kind := data[messageHeaderSize]
		sentAt := &o.voteSentAt[kind][from.index][to.index]
		if o.voteRecipients.Contains(to.id) && *sentAt < s.now+maxThrottleBacklog {
			*sentAt = max(*sentAt+o.voteIntervals[kind], s.now)
			s.deliverLate(from, to, data, *sentAt-s.now)
		}
	default:
		return true
	}
	return false
}

func (s *schedule) falsifyProbe(probe *Probe, from, to *simHost) *Probe {
	o := &s.obstruction
	if s.claimedSyncDelay != nil {
		probe.EchoesUS[from.id-1] = uint64(s.claimedSyncDelay.Microseconds())
	}
	probe.Voting = probe.Voting || o.claimsToVote
	probe.EchoesUS[to.id-1] += uint64(o.echoOffset.Microseconds())
	switch term := GetTerm(s.checker.highestView); o.targetPolicy {
	case sendOwnTarget:
	case sendNoTarget:
		probe.TargetTerm = 0
	case sendNextTerm:
		probe.TargetTerm = term + 1
	case sendRandomTarget:
		probe.TargetTerm = term + s.random.Uint64N(2*maxTermStep)
	}
	return probe
}

// deliverLate delivers data as if it were sent after delay.
func (s *simulation) deliverLate(from, to *simHost, data []byte, delay time.Duration) {
	s.queue.pushEvent(s.drawArrival(from, to)+delay, simEvent{host: to, from: from.id, data: data})
}

// isWithheld reports whether from sends to no mempool message at all.
func (o *obstruction) isWithheld(from, to *simHost) bool {
	return o.parties.Contains(from.id) && !o.mempoolRecipients.Contains(to.id)
}
