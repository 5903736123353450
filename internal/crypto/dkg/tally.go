package dkg

import (
	"fmt"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// Timeouts are in block time. None elapses while all seven parties are healthy.
const (
	// dealingTimeout is how long a selection waits for the last two dealings.
	dealingTimeout = 5 * time.Second
	// answerTimeout is how long a dealer has to answer a complaint.
	answerTimeout      = 10 * time.Second
	maxAnswerDoublings = 3
	// maxLeaderStep is how far a faulty leader can advance block time at once, from the earliest time
	// that the voters accept to the latest. From block version 6 on, it is added to answerTimeout.
	maxLeaderStep = 2 * protocol.MaxClockSkew
	// stallTimeout is how long a ceremony may accept no message before it
	// restarts. It doubles up to 64 minutes, since each attempt stores dealings.
	stallTimeout      = 30 * time.Second
	maxStallDoublings = 7
)

// tally is the Registry's state of one open ceremony. Its fields are exported
// for the snapshot only.
type tally struct {
	Ceremony
	// RestartCount is the number of aborted ceremonies for the same keys.
	RestartCount uint32

	DealingDeadlineMS, StallDeadlineMS uint64

	// Absent holds dealers that the selection does not wait for.
	Absent          protocol.PartySet `json:",omitempty"`
	Dealt, Excluded protocol.PartySet
	Dealers         [protocol.PartyCount]dealerTally

	// Round counts selections. While IsSelected is true the latest is in force,
	// and its dealers are those of getCandidates.
	Round        uint8
	IsSelected   bool
	Acknowledged protocol.PartySet
	Results      [protocol.PartyCount]protocol.Digest
}

type dealerTally struct {
	Digest             protocol.Digest
	Accusers, Answered protocol.PartySet
	AnswerDeadlineMS   uint64
}

func computeDeadline(timestampMS uint64, timeout time.Duration, doublings uint32) uint64 {
	return timestampMS + uint64(timeout.Milliseconds())<<doublings
}

func (t *tally) resetStallDeadline(timestampMS uint64) {
	t.StallDeadlineMS = computeDeadline(timestampMS, stallTimeout, min(t.RestartCount, maxStallDoublings))
}

func (t *tally) getCandidates() protocol.PartySet { return t.Dealt &^ t.Excluded }

// getAccused returns the candidates that owe an answer.
func (t *tally) getAccused() (accused protocol.PartySet) {
	for _, dealer := range t.getCandidates().ListMembers() {
		if d := &t.Dealers[dealer-1]; d.Accusers != d.Answered {
			accused = accused.With(dealer)
		}
	}
	return accused
}

// getMatchingParties returns the parties that acknowledged result in this round.
func (t *tally) getMatchingParties(result protocol.Digest) (parties protocol.PartySet) {
	for _, party := range t.Acknowledged.ListMembers() {
		if t.Results[party-1] == result {
			parties = parties.With(party)
		}
	}
	return parties
}

// getPhase returns the name of the current phase and the parties that it waits for.
func (t *tally) getPhase() (phase string, waitingFor protocol.PartySet) {
	if accused := t.getAccused(); accused != 0 {
		return "answering", accused
	}
	if !t.IsSelected {
		return "dealing", t.getEligibleDealers() &^ t.Dealt
	}
	var largestGroup protocol.PartySet
	for _, party := range t.Acknowledged.ListMembers() {
		if group := t.getMatchingParties(t.Results[party-1]); group.Count() > largestGroup.Count() {
			largestGroup = group
		}
	}
	return "acknowledging", protocol.AllParties &^ largestGroup
}

// admitMessage returns an error unless m is new and is expected now. The rules
// bound a ceremony to 7 dealings, 21 complaints, 14 answers and 22 rounds.
func (t *tally) admitMessage(membership *protocol.Membership, m *Message) error {
	if err := t.checkMessage(membership, m); err != nil {
		return err
	}
	isExpected := false
	switch m.Type {
	case TypeDealing:
		isExpected = !t.IsSelected && (t.getEligibleDealers() &^ t.Dealt).Contains(m.Sender)
	case TypeComplaint:
		d := &t.Dealers[m.Subject-1]
		isExpected = t.getCandidates().Contains(m.Subject) && m.Digest == d.Digest && !d.Accusers.Contains(m.Sender)
	case TypeAnswer:
		d := &t.Dealers[m.Sender-1]
		isExpected = t.getCandidates().Contains(m.Sender) && (d.Accusers &^ d.Answered).Contains(m.Subject)
	case TypeAcknowledgement:
		isExpected = t.IsSelected && m.Round == t.Round && m.Dealers == t.getCandidates() && !t.Acknowledged.Contains(m.Sender) && len(m.Payload) > 0
	}
	if !isExpected {
		return fmt.Errorf("%v of %v is a duplicate or does not fit the state of ceremony %d", m.Type, m.Sender, t.ID)
	}
	return nil
}

// addMessage records an admitted message.
func (t *tally) addMessage(timestampMS uint64, blockVersion uint8, m *Message) {
	t.resetStallDeadline(timestampMS)
	switch m.Type {
	case TypeDealing:
		t.Dealt, t.Dealers[m.Sender-1].Digest = t.Dealt.With(m.Sender), m.Digest
	case TypeComplaint:
		d := &t.Dealers[m.Subject-1]
		d.Accusers = d.Accusers.With(m.Sender)
		d.AnswerDeadlineMS = computeDeadline(timestampMS, answerTimeout, min(t.RestartCount, maxAnswerDoublings))
		if blockVersion >= protocol.BlockVersion6 {
			d.AnswerDeadlineMS = computeDeadline(d.AnswerDeadlineMS, maxLeaderStep, 0)
		}
		// Earlier acknowledgements have not checked the answer that is now due.
		t.IsSelected, t.Acknowledged = false, 0
	case TypeAnswer:
		d := &t.Dealers[m.Sender-1]
		d.Answered = d.Answered.With(m.Subject)
	case TypeAcknowledgement:
		t.Acknowledged, t.Results[m.Sender-1] = t.Acknowledged.With(m.Sender), m.Digest
	}
}

// excludeDealers excludes the dealers with too many accusers or an overdue answer.
func (t *tally) excludeDealers(timestampMS uint64, effects *Effects) {
	for _, dealer := range t.getAccused().ListMembers() {
		if d := &t.Dealers[dealer-1]; d.Accusers.Count() > maxAccusers || timestampMS >= d.AnswerDeadlineMS {
			t.Excluded = t.Excluded.With(dealer)
			effects.addEntry(encodeDecision(TypeExclusion, timestampMS, t.ID, Exclusion{dealer, d.Accusers}))
		}
	}
}

// selectDealers starts a round, if no dealing or answer is worth waiting for.
func (t *tally) selectDealers(timestampMS uint64, effects *Effects) {
	isDealingOver := t.getEligibleDealers()&^(t.Dealt|t.Absent) == 0 || timestampMS >= t.DealingDeadlineMS
	if t.IsSelected || !isDealingOver || t.getAccused() != 0 || t.getCandidates().Count() < t.getMinDealers() {
		return
	}
	t.Round, t.IsSelected = t.Round+1, true
	t.resetStallDeadline(timestampMS)
	selection := Selection{Round: t.Round, Dealers: t.getCandidates()}
	for _, dealer := range selection.Dealers.ListMembers() {
		selection.Accusers[dealer-1] = t.Dealers[dealer-1].Accusers
	}
	effects.addEntry(encodeDecision(TypeSelection, timestampMS, t.ID, selection))
}

func (t *tally) isStalled(timestampMS uint64) bool {
	return timestampMS >= t.StallDeadlineMS || (t.getEligibleDealers()&^t.Excluded).Count() < t.getMinDealers()
}
