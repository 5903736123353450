package heartbeat

import (
	"github.com/prometheus/client_golang/prometheus"
)

var (
	healthyPartiesMetric = prometheus.NewDesc("custody_healthy_parties",
		"Parties that are ready, have signers and reach a quorum. Signing needs 5.", nil, nil)
	partyProblemMetric = prometheus.NewDesc("custody_party_problem",
		"1 for each party that is not healthy, with the cause.", []string{"party", "cause"}, nil)
)

// Describe implements prometheus.Collector.
func (e *Exchange) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- healthyPartiesMetric
	descriptions <- partyProblemMetric
}

// Collect implements prometheus.Collector.
func (e *Exchange) Collect(metrics chan<- prometheus.Metric) {
	diagnosis := e.assessCluster().Diagnosis
	metrics <- prometheus.MustNewConstMetric(healthyPartiesMetric, prometheus.GaugeValue, float64(diagnosis.CountHealthy()))
	for _, problem := range diagnosis {
		metrics <- prometheus.MustNewConstMetric(partyProblemMetric, prometheus.GaugeValue, 1, problem.Party.String(), string(problem.Cause))
	}
}
