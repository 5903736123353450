//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"simd/archsimd"
	"unsafe"
)

// The indexes of the last step of loadTransposed and of the first of storeTransposed.
var (
	evenPairIndexes = [laneCount]uint64{0, 1, 4, 5, 8, 9, 12, 13}
	oddPairIndexes  = [laneCount]uint64{2, 3, 6, 7, 10, 11, 14, 15}
	lowPairIndexes  = [laneCount]uint64{0, 1, 8, 9, 2, 3, 10, 11}
	highPairIndexes = [laneCount]uint64{4, 5, 12, 13, 6, 7, 14, 15}
)

// loadVector and storeVector replace the functions of archsimd, whose names and
// parameters differ between Go 1.26 and 1.27.
func loadVector(words *[laneCount]uint64) archsimd.Uint64x8 {
	return *(*archsimd.Uint64x8)(unsafe.Pointer(words))
}

func storeVector(words *[laneCount]uint64, vector archsimd.Uint64x8) {
	*(*archsimd.Uint64x8)(unsafe.Pointer(words)) = vector
}

// getRow returns the four words that are 32·rowIndex bytes after the address of a
// lane. They must be in the same allocation.
func (a *laneAddresses) getRow(lane, rowIndex int) *archsimd.Uint64x4 {
	return (*archsimd.Uint64x4)(unsafe.Add(unsafe.Pointer(a[lane]), 32*rowIndex))
}

// loadTransposed reads one row for each lane, and returns a vector for each word.
func loadTransposed(sources *laneAddresses, rowIndex int) (w0, w1, w2, w3 archsimd.Uint64x8) {
	var zero archsimd.Uint64x8
	rows02 := zero.SetLo(*sources.getRow(0, rowIndex)).SetHi(*sources.getRow(2, rowIndex))
	rows13 := zero.SetLo(*sources.getRow(1, rowIndex)).SetHi(*sources.getRow(3, rowIndex))
	rows46 := zero.SetLo(*sources.getRow(4, rowIndex)).SetHi(*sources.getRow(6, rowIndex))
	rows57 := zero.SetLo(*sources.getRow(5, rowIndex)).SetHi(*sources.getRow(7, rowIndex))
	lowEven, lowOdd := rows02.InterleaveLoGrouped(rows13), rows02.InterleaveHiGrouped(rows13)
	highEven, highOdd := rows46.InterleaveLoGrouped(rows57), rows46.InterleaveHiGrouped(rows57)
	first, second := loadVector(&evenPairIndexes), loadVector(&oddPairIndexes)
	return lowEven.ConcatPermute(highEven, first), lowOdd.ConcatPermute(highOdd, first),
		lowEven.ConcatPermute(highEven, second), lowOdd.ConcatPermute(highOdd, second)
}

// storeTransposed is the inverse of loadTransposed.
func storeTransposed(destinations *laneAddresses, rowIndex int, w0, w1, w2, w3 archsimd.Int64x8) {
	storeFourLanes := func(firstLane int, indexes archsimd.Uint64x8) {
		even, odd := w0.ConcatPermute(w2, indexes).AsUint64x8(), w1.ConcatPermute(w3, indexes).AsUint64x8()
		rows02, rows13 := even.InterleaveLoGrouped(odd), even.InterleaveHiGrouped(odd)
		*destinations.getRow(firstLane, rowIndex) = rows02.GetLo()
		*destinations.getRow(firstLane+1, rowIndex) = rows13.GetLo()
		*destinations.getRow(firstLane+2, rowIndex) = rows02.GetHi()
		*destinations.getRow(firstLane+3, rowIndex) = rows13.GetHi()
	}
	storeFourLanes(0, loadVector(&lowPairIndexes))
	storeFourLanes(4, loadVector(&highPairIndexes))
}
