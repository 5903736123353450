package node

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// registerMetrics adds the metrics that exist in every phase.
func (n *node) registerMetrics() {
	promauto.With(n.registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "custody_epoch", Help: "The latest proven membership epoch."},
		func() float64 { return float64(n.phase.Load().configuration.Membership.Epoch) })
}

// metricsScope is the prometheus.Registerer of components that end before the process does.
type metricsScope struct {
	registry *prometheus.Registry

	mutex      sync.Mutex // guards collectors
	collectors []prometheus.Collector
}

func newMetricsScope(registry *prometheus.Registry) *metricsScope {
	return &metricsScope{registry: registry}
}

func (s *metricsScope) Register(collector prometheus.Collector) error {
	if err := s.registry.Register(collector); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.collectors = append(s.collectors, collector)
	return nil
}

func (s *metricsScope) MustRegister(collectors ...prometheus.Collector) {
	for _, collector := range collectors {
		if err := s.Register(collector); err != nil {
			panic(err)
		}
	}
}

func (s *metricsScope) Unregister(collector prometheus.Collector) bool {
	return s.registry.Unregister(collector)
}

func (s *metricsScope) unregisterAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, collector := range s.collectors {
		s.registry.Unregister(collector)
	}
	s.collectors = nil
}
