package credit

import (
	"math"
	"time"
)

const (
	// commitStepCount converts the time that the mempool needs to take an envelope into the time that
	// a commit waits for processors. The factor is measured; journal/credits.md has the figures.
	commitStepCount = 20
	// meanDecayTime is the age at which a sample has 1/e of its weight.
	meanDecayTime = 300 * time.Millisecond
)

// processorDelay estimates the part of a commit that waits for the replica's processors. Its
// two sources wait for no disk and no peer.
type processorDelay struct {
	intake, apply decayingMean
	// signing is the time that the signers take for a job once they can answer it.
	signing decayingMean
}

func (p *processorDelay) getDelay(now time.Time) time.Duration {
	return commitStepCount*p.intake.getMean(now) + p.apply.getMean(now)
}

func computeDecay(age, decayTime time.Duration) float64 {
	return math.Exp(-float64(age) / float64(decayTime))
}

// decayingMean keeps its value for maxCommitTime without samples, and is then 0. A starved party
// gets no envelope while its first ones use all credits, and must not take that for the end of its wait.
type decayingMean struct {
	sum, weight float64
	sampledAt   time.Time
}

func (m *decayingMean) addSample(now time.Time, sample time.Duration) {
	if now.After(m.sampledAt) {
		factor := computeDecay(now.Sub(m.sampledAt), meanDecayTime)
		m.sum, m.weight, m.sampledAt = factor*m.sum, factor*m.weight, now
	}
	m.sum, m.weight = m.sum+float64(sample), m.weight+1
}

func (m *decayingMean) getMean(now time.Time) time.Duration {
	if now.Sub(m.sampledAt) > maxCommitTime {
		return 0
	}
	return time.Duration(m.sum / m.weight)
}
