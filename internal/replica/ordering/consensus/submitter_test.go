package consensus

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
	"github.com/purlane/custody/test/suite"
)

// linkTimePerByte is that of 100 Mbit/s.
const linkTimePerByte = 80 * time.Nanosecond

var omissionPatternCount = flag.Uint64("omission-patterns", 0, "number of patterns in TestRepeatedOmissionsEndAtMostTwoTerms, or 0 for the default")

var largestEnvelopeBytes = make([]byte, protocol.MaxEnvelopeSize)

// selectParties returns the parties that lead termDistances after the present leader.
func selectParties(s *simulation, termDistances ...int) (parties protocol.PartySet) {
	for _, termDistance := range termDistances {
		parties = parties.With(getLaterHost(getLeaders(s)[0], termDistance).id)
	}
	return parties
}

// submitFaultyEnvelope sends an envelope to all but the omitted parties. Those get it after
// copyDelay, unless that is 0.
func submitFaultyEnvelope(s *simulation, byteCount int, omitted protocol.PartySet, copyDelay time.Duration) {
	envelope := s.envelopes[s.submitEnvelopeTo(protocol.AllParties&^omitted, "faulty", 0)].Envelope
	envelope.Bytes = largestEnvelopeBytes[:byteCount]
	for _, h := range s.hosts {
		if copyDelay > 0 && omitted.Contains(h.id) {
			h.scheduleAction(h.getClientDelay()+copyDelay, func() { h.offerEnvelope(envelope, mempool.Direct) })
		}
	}
}

// countEndedTerms calls attack roundCount times beside an honest submitter, and returns the
// number of rounds in which the term changed.
func countEndedTerms(t *testing.T, s *simulation, roundCount int, interval time.Duration, attack func()) (endedCount int) {
	t.Helper()
	s.network.fetchTimePerByte = linkTimePerByte
	for range roundCount {
		term := s.checker.counts.terms
		attack()
		measureLatencies(t, s, 300*time.Millisecond)
		s.runFor(interval)
		if s.checker.counts.terms > term {
			endedCount++
		}
	}
	return endedCount
}

func TestSubmitterAloneReplacesNoLeader(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		recipientCount, byteCount int
		omitsLeader               bool
	}{
		"small, all but the leader":   {6, 1 << 10, true},
		"large, all but the leader":   {6, protocol.MaxEnvelopeSize, true},
		"large, four but the leader":  {4, protocol.MaxEnvelopeSize, true},
		"small, only the leader":      {1, 1 << 10, false},
		"large, only the leader":      {1, protocol.MaxEnvelopeSize, false},
		"small, the leader and three": {4, 1 << 10, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			envelopeBytes := make([]byte, test.byteCount)
			for _, roundTrip := range []time.Duration{30 * time.Millisecond, 80 * time.Millisecond} {
				s := startCluster(t, roundTrip)
				term, first := s.checker.counts.terms, getLeaders(s)[0]
				if test.omitsLeader {
					first = getLaterHost(first, 1)
				}
				var recipients protocol.PartySet
				for termDistance := range test.recipientCount {
					recipients = recipients.With(getLaterHost(first, termDistance).id)
				}
				for range 3 {
					index := s.submitEnvelopeTo(recipients, "faulty", 0)
					s.envelopes[index].Bytes = envelopeBytes
					measureLatencies(t, s, 700*time.Millisecond)
				}
				if step := s.checker.counts.terms - term; step > 0 {
					t.Errorf("the term rose by %d at a round trip of %s, expected 0", step, roundTrip)
				}
			}
		})
	}
}

// Each envelope has five holders, so the leader must propose it, but no five parties hold all.
func TestReadyEnvelopesWithDifferentHoldersEndNoTerm(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 80 * time.Millisecond} {
		for _, byteCount := range []int{100 << 10, 512 << 10, protocol.MaxEnvelopeSize} {
			for _, omissions := range [][][]int{{{1, 2}, {3, 4}}, {{1}, {5, 6}}, {{2}, {4}, {6}}, {{0, 1}, {2, 3}}} {
				t.Run(fmt.Sprint(roundTrip, byteCount, omissions), func(t *testing.T) {
					s := startCluster(t, roundTrip)
					endedCount := countEndedTerms(t, s, 3, 200*time.Millisecond, func() {
						for _, termDistances := range omissions {
							submitFaultyEnvelope(s, byteCount, selectParties(s, termDistances...), 0)
						}
					})
					if endedCount > 0 {
						t.Errorf("%d of 3 rounds ended a term, expected 0", endedCount)
					}
				})
			}
		}
	}
}

// The submitter waits for the end of each penalty for a fetch, or avoids that penalty with
// copies that arrive just before the fetched ones.
func TestEarlyProposalsEndAtMostTwoTerms(t *testing.T) {
	t.Parallel()
	const byteCount = 512 << 10
	for _, copyDelay := range []time.Duration{0, 90 * time.Millisecond, 120 * time.Millisecond} {
		for _, termDistances := range [][]int{{1, 2, 3, 4, 5, 6}, {4, 5, 6}} {
			t.Run(fmt.Sprint(copyDelay, termDistances), func(t *testing.T) {
				s := startCluster(t, 30*time.Millisecond)
				endedCount := countEndedTerms(t, s, 6, 70*time.Second, func() {
					// A ready envelope raises the leader's budget for those without acknowledgements.
					submitFaultyEnvelope(s, byteCount, 0, 0)
					s.runFor(25 * time.Millisecond)
					submitFaultyEnvelope(s, byteCount, selectParties(s, termDistances...), copyDelay)
				})
				if endedCount > 2 {
					t.Errorf("%d of 6 rounds ended a term, expected at most 2", endedCount)
				}
			})
		}
	}
}

// submitRandomOmissions sends up to four envelopes, which together fit in one block.
func submitRandomOmissions(s *simulation, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range 1 + random.IntN(4) {
		byteCount := 1 << (13 + random.IntN(8))
		omittedCount := []int{0, 1, 2, 2, 3, 4, 6}[random.IntN(7)]
		omitted := selectParties(s, random.Perm(protocol.PartyCount)[:omittedCount]...)
		copyDelay := time.Duration(random.Int64N(2) * random.Int64N(int64(8*s.network.delay+timeoutMargin)))
		submissionDelay := time.Duration(random.Int64N(int64(3 * s.network.delay)))
		s.scheduleAction(submissionDelay, func() { submitFaultyEnvelope(s, byteCount, omitted, copyDelay) })
	}
}

// The submitter repeats one random pattern, each time after its penalty for a fetch has ended.
func TestRepeatedOmissionsEndAtMostTwoTerms(t *testing.T) {
	t.Parallel()
	for seed := range cmp.Or(*omissionPatternCount, suite.SelectCount(2, 40)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startCluster(t, []time.Duration{30 * time.Millisecond, 80 * time.Millisecond}[seed%2])
			if endedCount := countEndedTerms(t, s, 6, 70*time.Second, func() { submitRandomOmissions(s, seed) }); endedCount > 2 {
				t.Errorf("%d of 6 rounds ended a term, expected at most 2", endedCount)
			}
		})
	}
}

// With two parties down, one late copy delays the quorum.
func TestOmittingOneOfFivePartiesEndsAtMostTwoTerms(t *testing.T) {
	t.Parallel()
	const byteCount = 512 << 10
	for _, copyDelay := range []time.Duration{0, 90 * time.Millisecond, 120 * time.Millisecond} {
		t.Run(copyDelay.String(), func(t *testing.T) {
			s := startCluster(t, 30*time.Millisecond)
			down := selectParties(s, 5, 6)
			for _, id := range down.ListMembers() {
				s.hosts[id-1].simulateCrash()
			}
			endedCount := countEndedTerms(t, s, 6, 70*time.Second, func() {
				submitFaultyEnvelope(s, byteCount, 0, 0)
				s.runFor(25 * time.Millisecond)
				voters := protocol.AllParties &^ down &^ selectParties(s, 0)
				submitFaultyEnvelope(s, byteCount, protocol.NewPartySet(voters.ListMembers()[0]), copyDelay)
			})
			if endedCount > 2 {
				t.Errorf("%d of 6 rounds ended a term, expected at most 2", endedCount)
			}
		})
	}
}

// A copy that is less than a grace period late escapes the penalty.
func TestLateCopiesDelayAnotherSubmitterByAtMostAGracePeriod(t *testing.T) {
	t.Parallel()
	const roundTrip, attackDuration = 30 * time.Millisecond, 3 * time.Second
	for _, copyDelay := range []time.Duration{55 * time.Millisecond, 70 * time.Millisecond, 100 * time.Millisecond} {
		s := startCluster(t, roundTrip)
		s.network.fetchTimePerByte = linkTimePerByte
		limit := getP99(measureLatencies(t, s, time.Second)) + roundTrip + health.SchedulingMargin
		for delay := time.Duration(0); delay < attackDuration; delay += 100 * time.Millisecond {
			s.scheduleAction(delay, func() { submitFaultyEnvelope(s, 100<<10, selectParties(s, 1, 2, 3, 4, 5, 6), copyDelay) })
		}
		measureLatencies(t, s, attackDuration/3)
		p99 := getP99(measureLatencies(t, s, attackDuration*2/3))
		t.Logf("p99 is %s with copies after %s", p99, copyDelay)
		if p99 > limit {
			t.Errorf("p99 is %s with copies after %s, expected at most %s", p99, copyDelay, limit)
		}
	}
}

// Two parties withhold their cosignatures, so every checkpoint needs the party that gets the stream.
func TestSlowStreamToOnePartyDelaysAnotherSubmitterBriefly(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		envelopeCount, byteCount int
		copyInterval             time.Duration
	}{
		"large envelopes": {8, protocol.MaxEnvelopeSize, 300 * time.Millisecond},
		"small envelopes": {100, 1 << 10, 20 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			s := startCluster(t, 30*time.Millisecond)
			for _, id := range selectParties(s, 5, 6).ListMembers() {
				s.hosts[id-1].withholdsSignatures = true
			}
			measureLatencies(t, s, 2*time.Second)
			for i := range test.envelopeCount {
				submitFaultyEnvelope(s, test.byteCount, selectParties(s, 4), time.Duration(i+1)*test.copyInterval)
			}
			p99 := getP99(measureLatencies(t, s, 3*time.Second))
			t.Logf("p99 is %s", p99)
			if p99 > 200*time.Millisecond {
				t.Errorf("p99 is %s, expected at most 200 ms", p99)
			}
		})
	}
}

// scheduleSlowStreams trickles a submitter's copies to two pairs of parties for 8 s.
func scheduleSlowStreams(s *simulation, roundTrip time.Duration) {
	for burstIndex := range 16 {
		pairIndex := burstIndex % 2
		s.scheduleAction(time.Duration(burstIndex/2)*time.Second+time.Duration(pairIndex)*roundTrip*2, func() {
			for i := range 90 {
				submitFaultyEnvelope(s, 1<<10, selectParties(s, 1+2*pairIndex, 2+2*pairIndex), time.Duration(i+1)*10*time.Millisecond)
			}
		})
	}
}

// No party is faulty, and each envelope reaches five parties at once, so its submitter gets no penalty.
func TestSlowStreamsToTwoPairsDelayAnotherSubmitterBriefly(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 80 * time.Millisecond} {
		s := startCluster(t, roundTrip)
		healthy := getP99(measureLatencies(t, s, 2*time.Second))
		scheduleSlowStreams(s, roundTrip)
		for range 3 {
			p99 := getP99(measureLatencies(t, s, 1500*time.Millisecond))
			t.Logf("RTT %s: p99 is %s, and %s without the faulty submitter", roundTrip, p99, healthy)
			if limit := healthy + 3*roundTrip; p99 > limit {
				t.Errorf("p99 is %s, expected at most %s", p99, limit)
			}
		}
	}
}

// The two liars claim a larger tree, so the parties with the slow streams wait for their copies, for
// up to seven grace periods. The rest of the limit is that of the test without liars.
func TestSlowStreamsBesideFalseCosignaturesDelayAnotherSubmitterByAtMostTheLag(t *testing.T) {
	t.Parallel()
	const roundTrip = 30 * time.Millisecond
	s := startCluster(t, roundTrip)
	for _, id := range selectParties(s, 3, 4).ListMembers() {
		s.hosts[id-1].withholdsSignatures, s.hosts[id-1].claimsLargerTree = true, true
	}
	limit := getP99(measureLatencies(t, s, 2*time.Second)) + 7*(roundTrip+health.SchedulingMargin) + 3*roundTrip
	scheduleSlowStreams(s, roundTrip)
	if p99 := getP99(measureLatencies(t, s, 3*time.Second)); p99 > limit {
		t.Errorf("p99 is %s, expected at most %s", p99, limit)
	}
}
