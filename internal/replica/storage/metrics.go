package storage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type storeMetrics struct {
	syncSeconds                          prometheus.Histogram
	snapshotSeconds                      prometheus.Histogram
	scrubbedBytes, repairs, searchedKeys prometheus.Counter
	snapshotBytes                        prometheus.Counter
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
	addGauge("free_bytes", "Free space of the store's file system.", func() float64 { return float64(store.GetCounters().FreeBytes) })
	addGauge("capacity_bytes", "Size of the store's file system.", func() float64 { return float64(store.GetCounters().CapacityBytes) })
	addGauge("missing_blocks", "Number of old blocks whose messages are yet to be fetched.", func() float64 { return float64(store.GetCounters().MissingBlockCount) })
	addGauge("complete", "1 if the store has no damaged range, and lacks no entry, attachment or block that is not archived.", func() float64 {
		if store.GetStatus().IsComplete {
			return 1
		}
		return 0
	})
	addGauge("damaged_ranges", "Number of damaged ranges that are not repaired yet.", func() float64 { return float64(store.GetCounters().CorruptRangeCount) })
	addGauge("indexed_entries", "Number of log entries that the request ID index covers.", func() float64 { return float64(store.ids.GetEnd()) })
	addGauge("id_index_runs", "Number of sorted runs in the request ID index.", func() float64 { return float64(store.getLiveIndex().GetStatistics().RunCount) })
	addGauge("id_index_unfiltered_runs", "Number of runs whose filter is not in memory.", func() float64 { return float64(store.getLiveIndex().GetStatistics().UnfilteredRunCount) })
	addGauge("id_index_filter_bytes", "Memory of the request ID index's filters.", func() float64 { return float64(store.getLiveIndex().GetStatistics().FilterBytes) })
	registerArchiveGauges(registerer, store)
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "custody_storage_id_index_page_reads_total", Help: "Pages that lookups of request IDs have read."},
		func() float64 { return float64(store.getLiveIndex().GetStatistics().PageReadCount) })
	return storeMetrics{
		syncSeconds:     addHistogram("sync_seconds", "Time to make appended blocks durable."),
		snapshotSeconds: addHistogram("snapshot_seconds", "Time to make a snapshot durable."),
		snapshotBytes:   factory.NewCounter(prometheus.CounterOpts{Name: "custody_storage_snapshot_bytes_total", Help: "Bytes written for snapshots, with their new pages."}),
		scrubbedBytes:   factory.NewCounter(prometheus.CounterOpts{Name: "custody_storage_scrubbed_bytes_total", Help: "Bytes verified in the background."}),
		searchedKeys:    factory.NewCounter(prometheus.CounterOpts{Name: "custody_storage_id_index_searches_total", Help: "Lookup keys that were searched in the runs of the request ID index."}),
		repairs:         factory.NewCounter(prometheus.CounterOpts{Name: "custody_storage_repairs_total", Help: "Damaged ranges that were repaired."}),
	}
}
