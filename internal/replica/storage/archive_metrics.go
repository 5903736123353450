package storage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/purlane/custody/internal/protocol/status"
)

type archiveMetrics struct {
	reads, failedReads, readBytes, uploadedBytes, deletedSegments prometheus.Counter
}

func newArchiveMetrics(registerer prometheus.Registerer) archiveMetrics {
	addCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "custody_archive_" + name, Help: help})
	}
	return archiveMetrics{
		reads:           addCounter("reads_total", "Ranged reads of the archive's segments."),
		failedReads:     addCounter("failed_reads_total", "Ranged reads that have failed, or have found no object."),
		readBytes:       addCounter("read_bytes_total", "Bytes of the ranged reads."),
		uploadedBytes:   addCounter("uploaded_bytes_total", "Bytes of the uploaded segments."),
		deletedSegments: addCounter("deleted_segments_total", "Local files that were deleted because the archive has them."),
	}
}

func (m *archiveMetrics) recordRead(byteCount int, hasFailed bool) {
	m.reads.Inc()
	m.readBytes.Add(float64(byteCount))
	if hasFailed {
		m.failedReads.Inc()
	}
}

func registerArchiveGauges(registerer prometheus.Registerer, store *Store) {
	addGauge := func(name, help string, getValue func() uint64) {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "custody_archive_" + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("failing", "1 if a task of the archiver fails, or if the party has deleted local data and has no archive.", func() uint64 {
		if state := store.getArchiveState(); state == status.ArchiveFailing || state == status.ArchiveUnconfigured {
			return 1
		}
		return 0
	})
	addGauge("damaged_objects", "Number of missing or damaged objects that are not repaired yet.", func() uint64 {
		return uint64(len(store.catalog.current.Load().Corrupt))
	})
	addGauge("pending_segments", "Number of sealed segments of blocks and entries that the archive lacks.", func() uint64 {
		if store.archiver == nil {
			return 0
		}
		return store.archiver.countPendingSegments()
	})
}

// countPendingSegments passes over the segments that an earlier release has archived.
func (a *archiver) countPendingSegments() (count uint64) {
	current, sealed := a.catalog.current.Load(), a.getSealedEnd()
	for segment := (a.chain.getArchivedHeight() + 1) / a.limits.chainSegmentSize; segment < sealed.Height/a.limits.chainSegmentSize; segment++ {
		if !current.hasObject(objectID{TableBlocks, segment}) {
			count++
		}
	}
	return count + max(sealed.TreeSize/a.limits.countSegmentEntries(), current.LevelCounts[0]) - current.LevelCounts[0]
}
