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
type processorDelay struct{ intake, apply decayingMean }

func (p *processorDelay) getDelay(now time.Time) time.Duration {
	return commitStepCount*p.intake.getMean(now) + p.apply.getMean(now)
}

func computeDecay(age, decayTime time.Duration) float64 {
	return math.Exp(-float64(age) / float64(decayTime))
}

// decayingMean falls to 0 without samples.
type decayingMean struct {
	sum, weight float64
	updatedAt   time.Time
}

func (m *decayingMean) applyDecay(now time.Time) {
	if now.After(m.updatedAt) {
		factor := computeDecay(now.Sub(m.updatedAt), meanDecayTime)
		m.sum, m.weight, m.updatedAt = factor*m.sum, factor*m.weight, now
	}
}

func (m *decayingMean) addSample(now time.Time, sample time.Duration) {
	m.applyDecay(now)
	m.sum, m.weight = m.sum+float64(sample), m.weight+1
}

func (m *decayingMean) getMean(now time.Time) time.Duration {
	m.applyDecay(now)
	return time.Duration(m.sum / max(m.weight, 1))
}
