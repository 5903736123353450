package monitor

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	passes                               prometheus.Counter
	size, cosignedAt, epoch              prometheus.Gauge
	alerts, states, sizes                *prometheus.GaugeVec
	culprits, unknownPayouts, keyChanges *prometheus.GaugeVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	describe := func(name, help string) prometheus.GaugeOpts {
		return prometheus.GaugeOpts{Name: "custody_monitor_" + name, Help: help}
	}
	return &metrics{
		passes:         factory.NewCounter(prometheus.CounterOpts(describe("passes_total", "Completed passes."))),
		size:           factory.NewGauge(describe("tree_size", "Size of the accepted checkpoint.")),
		cosignedAt:     factory.NewGauge(describe("cosigned_timestamp_seconds", "When a quorum last confirmed the log.")),
		epoch:          factory.NewGauge(describe("epoch", "Epoch of the membership.")),
		keyChanges:     factory.NewGaugeVec(describe("key_changes", "Changes of permissions that have concerned the key."), []string{"key_id"}),
		alerts:         factory.NewGaugeVec(describe("alert", "1 if the last pass raised an alert of this kind."), []string{"kind"}),
		states:         factory.NewGaugeVec(describe("party_state", "1 if the party was in this state in the last pass."), []string{"party", "state"}),
		sizes:          factory.NewGaugeVec(describe("party_tree_size", "Size that the party served in the last pass, or 0."), []string{"party"}),
		culprits:       factory.NewGaugeVec(describe("party_proven_faulty", "1 if evidence names the party's current key."), []string{"party"}),
		unknownPayouts: factory.NewGaugeVec(describe("unknown_payouts", "Entries of the key that are not expected."), []string{"key_id"}),
	}
}

func (m *metrics) recordReport(report *Report) {
	m.epoch.Set(float64(report.Epoch))
	m.size.Set(float64(report.Size))
	if !report.CosignedAt.IsZero() {
		m.cosignedAt.Set(float64(report.CosignedAt.Unix()))
	}
	for _, kind := range alertKinds {
		setFlag(m.alerts.WithLabelValues(string(kind)), report.HasAlert(kind))
	}
	for _, party := range report.Parties {
		m.sizes.WithLabelValues(party.Name).Set(float64(party.Size))
		for _, state := range partyStates {
			setFlag(m.states.WithLabelValues(party.Name, string(state)), party.State == state)
		}
		isNamed := slices.ContainsFunc(report.Alerts, func(alert Alert) bool {
			return slices.Contains(alert.Parties, party.Name) && !slices.Contains(alert.RetiredParties, party.Name)
		})
		setFlag(m.culprits.WithLabelValues(party.Name), isNamed)
	}
	for _, key := range report.Keys {
		m.unknownPayouts.WithLabelValues(key.ID).Set(float64(key.UnknownCount))
		m.keyChanges.WithLabelValues(key.ID).Set(float64(key.ChangeCount))
	}
	m.passes.Inc()
}

func setFlag(gauge prometheus.Gauge, value bool) {
	if value {
		gauge.Set(1)
	} else {
		gauge.Set(0)
	}
}
