package curve

import (
	"iter"

	fp "github.com/cloudflare/circl/math/fp25519"

	"github.com/purlane/custody/internal/crypto/curve/freelist"
)

//go:generate go run ./kernelgen

const (
	// maxInversionSize is the number of points that share one field inversion.
	maxInversionSize = 64 * laneCount
	// maxTermsPerSum bounds the terms of sumTerms.
	maxTermsPerSum = 2048
	// maxAddendCount bounds the entries of addRuns, which are those of two tables for each lane.
	maxAddendCount = laneCount * 2 * (scalarBitCount/narrowWindowBits + 1)
)

// workspace holds the temporaries of one operation on a batch. It is large enough
// to be page-aligned, and its elements come first, which aligns them to cache lines.
type workspace struct {
	temporaries
	// groups holds the points of normalizeGroups, and prefixes its partial products.
	groups   [maxInversionSize / laneCount]pointLanes
	prefixes [maxInversionSize/laneCount + 1]element
	// These constants have the same value in all lanes.
	zero, one, half, curveD, curveD2 element
	backend

	points       [laneCount]Point
	addends      [maxAddendCount]affineAddend
	addendSigns  [maxAddendCount]laneMask
	hashInput    []byte
	secrets      [maxInversionSize]Scalar
	expectedR    Affine
	straus       strausTables
	hasConstants bool
}

// temporaries holds the operands of the formulas.
type temporaries struct {
	point, operand pointLanes
	addend         addendLanes
	e, f, g, h     element
	inverse        element
	// These hold the entries and the scalars of multiplyGenerator.
	selected [selectionGroupCount]addendLanes
	scalars  [rowGroupCount]scalarLanes
}

var workspaces freelist.List[workspace]

func acquireWorkspace() *workspace {
	w := workspaces.Get()
	if !w.hasConstants {
		w.activeLaneCount, w.hasConstants = laneCount, true
		w.broadcastElement(&w.zero, &fp.Elt{})
		w.broadcastElement(&w.one, &fp.Elt{1})
		w.broadcastElement(&w.half, &fieldHalf)
		w.broadcastElement(&w.curveD2, &curveD2)
		w.setProduct(&w.curveD, &w.curveD2, &w.half)
	}
	return w
}

func releaseWorkspace(w *workspace) {
	releaseVectorRegisters()
	workspaces.Put(w)
}

// iterateGroups yields the bounds of each group of up to laneCount indexes below
// count. It activates as many lanes as the first group has, since a product over all groups needs each.
func (w *workspace) iterateGroups(count int) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		w.activeLaneCount = min(laneCount, count)
		for start := 0; start < count; start += laneCount {
			if !yield(start, min(start+laneCount, count)) {
				return
			}
		}
	}
}

// getLaneValue returns the value of a lane. The lanes after the end of a short
// group repeat its last value, so that they compute and store the same result.
func getLaneValue[Value any](group []Value, lane int) *Value {
	return &group[min(lane, len(group)-1)]
}

// countParallelLanes returns the number of lanes that cost no more than one.
func countParallelLanes() int {
	switch {
	case isAVX512Enabled:
		return laneCount
	case isVectorEnabled:
		return laneCount / 2
	}
	return 1
}

// GetBackendName returns "vector" for AVX-512, "vector-avx2" or "scalar".
func GetBackendName() string {
	switch {
	case isAVX512Enabled:
		return "vector"
	case isVectorEnabled:
		return "vector-avx2"
	}
	return "scalar"
}

// DescribeBackend names the arithmetic that this binary uses on this processor.
func DescribeBackend() string {
	switch {
	case isAVX512Enabled:
		return "arithmetic: vector (AVX-512)"
	case isVectorEnabled:
		return "arithmetic: vector (AVX2)"
	}
	return "arithmetic: scalar (" + scalarReason + ")"
}
