package epoch

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/purlane/custody/internal/protocol/status"
)

// StageMetrics records the duration of each stage, across epochs.
type StageMetrics struct {
	recentLatency status.LatencyWindow
	// The stages of an envelope.
	orderSeconds, cosignSeconds, signSeconds prometheus.Observer
	// The stages of a block.
	applySeconds, syncSeconds prometheus.Observer
}

// NewStageMetrics registers the histograms.
func NewStageMetrics(registerer prometheus.Registerer) *StageMetrics {
	stages := promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name: "custody_stage_seconds", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
		Help: "Duration of a stage: order for an envelope; cosign and sign for a signing job; apply and sync for a block.",
	}, []string{"stage"})
	return &StageMetrics{
		orderSeconds: stages.WithLabelValues("order"), cosignSeconds: stages.WithLabelValues("cosign"), signSeconds: stages.WithLabelValues("sign"),
		applySeconds: stages.WithLabelValues("apply"), syncSeconds: stages.WithLabelValues("sync"),
	}
}

func (m *StageMetrics) observeOrdering(seconds float64) {
	m.orderSeconds.Observe(seconds)
	m.recentLatency.AddSample(time.Now(), seconds)
}

func (e *Epoch) registerGauges() {
	factory := promauto.With(e.config.Metrics)
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	addFlag := func(name, help string, isSet func() bool) {
		addGauge(name, help, func() float64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addGauge("custody_block_height", "Height of the last applied block.",
		func() float64 { return float64(e.chain.GetLastBlock().Height) })
	addGauge("custody_block_timestamp_seconds", "Agreed time of the last applied block.",
		func() float64 { return float64(e.chain.GetLastBlock().TimestampMS) / 1000 })
	addGauge("custody_rules_version", "Block version whose rules the replica has started.",
		func() float64 { return float64(e.config.Machine.GetRulesVersion()) })
	addGauge("custody_supported_rules_version", "Highest block version that the replica and its connected signers all know.",
		func() float64 { return float64(e.relay.GetSupportedRulesVersion()) })
	addGauge("custody_published_size", "Tree size of the published checkpoint.",
		func() float64 {
			_, size := e.config.Published.GetNote()
			return float64(size)
		})
	addGauge("custody_consensus_view", "Current consensus view.",
		func() float64 { return float64(e.ordering.GetStatus().View) })
	addGauge("custody_consensus_term", "Current consensus term. It rises with each change of leader.",
		func() float64 { return float64(e.ordering.GetStatus().Term) })
	addGauge("custody_consensus_round_trip_seconds", "Round trip from which consensus timeouts are derived.",
		func() float64 { return e.ordering.GetStatus().RoundTrip.Seconds() })
	addGauge("custody_skipped_leaders", "Parties that a change of leader would pass over.",
		func() float64 { return float64(e.ordering.GetStatus().SkippedLeaders.Count()) })
	addGauge("custody_connected_peers", "Peers with a consensus connection.",
		func() float64 { return float64(e.consensusMesh.GetConnected().Count()) })
	addFlag("custody_stale", "1 from detecting an old or empty disk until rejoining.",
		func() bool { return e.ordering.GetStatus().Stale })
	addFlag("custody_caught_up", "1 while the replica has the blocks that its peers have finalized.", e.IsCaughtUp)
	addFlag("custody_voting", "1 while the replica is caught up and recovery allows its votes.",
		func() bool { return e.ordering.GetStatus().Voting })
	addGauge("custody_open_ceremonies", "Key generation ceremonies that have not activated their keys.",
		func() float64 { return float64(len(e.config.Machine.ListCeremonies())) })
	factory.NewCounterFunc(
		prometheus.CounterOpts{Name: "custody_completed_ceremonies_total", Help: "Ceremonies that have generated keys or refreshed their shares."},
		func() float64 { return float64(e.config.Machine.CountCompletedCeremonies()) })
}
