package idindex

import (
	"fmt"
	"slices"
)

// The order of the runs is an invariant: for each fingerprint, the runs of its partition and then the
// runs of all fingerprints, each in the order of Index.runs, have ascending and disjoint ranges.
//
// A merge takes the range from its first source to its last, and a repair reads only a run's range of the
// log. So a run out of order would make them drop pairs.

// listCoveringRuns returns the runs that can have a fingerprint of within, from oldest to newest.
func listCoveringRuns(runs []*run, within partition) (covering []*run) {
	for _, selected := range [...]partition{within, allFingerprints} {
		for _, listed := range runs {
			if listed.Partition == selected {
				covering = append(covering, listed)
			}
		}
	}
	return covering
}

// checkRunOrder fails if runs break the invariant.
func checkRunOrder(runs []*run) error {
	for within := partition(1); within <= partitionCount; within++ {
		covering := listCoveringRuns(runs, within)
		for i := 1; i < len(covering); i++ {
			if older, newer := covering[i-1], covering[i]; newer.Begin < older.End {
				return fmt.Errorf("in partition %d, run %d of the entries [%d, %d) follows run %d of the entries [%d, %d)",
					within, newer.Number, newer.Begin, newer.End, older.Number, older.Begin, older.End)
			}
		}
	}
	return nil
}

// canSplitRun reports whether the replacement of first may be split into partitions, which holds only for the
// oldest run of all fingerprints. A run that is the oldest stays so until it is replaced.
func (x *Index) canSplitRun(first *run) bool {
	runs := x.listRuns()
	return !isPartitioned(first) && !slices.ContainsFunc(runs[:slices.Index(runs, first)], func(r *run) bool { return !isPartitioned(r) })
}

// Gap is a range between two runs, in which the index states that some partitions have no pair.
type Gap struct {
	Range
	isEmpty [partitionCount]bool
}

// ExcludesFingerprint reports whether the index states that no pair in the range has fingerprint.
func (g *Gap) ExcludesFingerprint(fingerprint uint64) bool {
	return g.isEmpty[fingerprint>>(FingerprintBits-partitionBits)]
}

// ListGaps returns the gaps. A merge of an earlier release could leave a false one, so the caller compares them with the log.
func (x *Index) ListGaps() (gaps []Gap) {
	runs := x.listRuns()
	for within := partition(1); within <= partitionCount; within++ {
		previousEnd := x.GetBegin()
		for _, listed := range listCoveringRuns(runs, within) {
			if uncovered := (Range{previousEnd, listed.Begin}); uncovered.Begin < uncovered.End {
				i := slices.IndexFunc(gaps, func(gap Gap) bool { return gap.Range == uncovered })
				if i < 0 {
					i, gaps = len(gaps), append(gaps, Gap{Range: uncovered})
				}
				gaps[i].isEmpty[within-1] = true
			}
			previousEnd = listed.End
		}
	}
	return gaps
}
