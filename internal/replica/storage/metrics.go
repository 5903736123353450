package storage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type storeMetrics struct {
	syncSeconds     prometheus.Histogram
	snapshotSeconds prometheus.Histogram
}

func newStoreMetrics(registerer prometheus.Registerer, store *Store) storeMetrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "custody_storage_" + name, Help: help}, getValue)
	}
	addHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: "custody_storage_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.0001, 2, 18)})
	}
	addGauge("height", "Height of the last stored block.", func() float64 { return float64(store.GetHeight()) })
	addGauge("entries", "Number of log entries.", func() float64 { return float64(store.GetSize()) })
	addGauge("block_bytes", "Size of the block store.", func() float64 { return float64(store.blocks.blocks.GetLength()) })
	addGauge("id_index_runs", "Number of sorted runs in the request ID index.", func() float64 { return float64(store.ids.CountRuns()) })
	return storeMetrics{
		syncSeconds:     addHistogram("sync_seconds", "Time to make appended blocks durable."),
		snapshotSeconds: addHistogram("snapshot_seconds", "Time to make a snapshot durable."),
	}
}
