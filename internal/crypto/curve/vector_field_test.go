//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"math/big"
	"math/rand/v2"
	"simd/archsimd"
	"slices"
	"testing"
	"unsafe"

	fp "github.com/cloudflare/circl/math/fp25519"
)

func acquireVectorWorkspace(t testing.TB) *workspace {
	if !isVectorEnabled {
		t.Skip("the processor has no AVX-512")
	}
	w := acquireWorkspace()
	w.activeLaneCount = laneCount
	return w
}

// drawLimbs fills z with limbs of which most are at a bound of an operand or of a
// carry, and returns the value of each lane.
func drawLimbs(z *element, random *rand.Rand) (values [laneCount]big.Int) {
	const bound = maxTermCount * maxReducedLimb
	centers := []int64{bound, -bound, 0, 1 << 51, -1 << 51, 1<<51 - 19, 1 << 52, 1 << 53}
	// Few centers and no offset make all limbs extreme together.
	centerCount, maxOffset := 1+random.IntN(len(centers)), int64(1)<<[]int{0, 1, 5, 30, 54}[random.IntN(5)]-1
	z.asVector().termCount = maxTermCount
	for i := range z.asVector().limbs {
		var limbs [laneCount]int64
		for lane := range limbs {
			limbs[lane] = min(bound, max(-bound, centers[random.IntN(centerCount)]+random.Int64N(2*maxOffset+1)-maxOffset))
			values[lane].Add(&values[lane], new(big.Int).Lsh(big.NewInt(limbs[lane]), uint(51*i)))
		}
		z.asVector().limbs[i] = *(*archsimd.Int64x8)(unsafe.Pointer(&limbs))
	}
	return values
}

// requireElement checks the canonical value of each lane, and the bound that termCount states.
func requireElement(t *testing.T, w *workspace, x *element, getExpected func(lane int) *big.Int) {
	t.Helper()
	var actual [laneCount]fp.Elt
	destinations := locateElements(actual[:])
	w.storeElement(&destinations, x)
	for lane := range actual {
		if expected := encodeInteger(new(big.Int).Mod(getExpected(lane), fieldModulus)); actual[lane] != expected {
			t.Fatalf("lane %d is %v, expected %v", lane, actual[lane], fp.Elt(expected))
		}
	}
	var limbs [laneCount]int64
	for i := range x.asVector().limbs {
		*(*archsimd.Int64x8)(unsafe.Pointer(&limbs)) = x.asVector().limbs[i]
		if x.asVector().termCount == 1 && (slices.Min(limbs[:]) < minReducedLimb || slices.Max(limbs[:]) > maxReducedLimb) {
			t.Fatalf("limb %d of a reduced element is %d", i, limbs)
		}
	}
}

func TestVectorKernelsMatchBigIntegersAtLimbBounds(t *testing.T) {
	w, random := acquireVectorWorkspace(t), rand.New(rand.NewPCG(1, 2))
	var expected big.Int
	for range 20_000 {
		x, y := drawLimbs(&w.e, random), drawLimbs(&w.f, random)
		requireElement(t, w, &w.e, func(lane int) *big.Int { return &x[lane] })
		w.setProduct(&w.f, &w.e, &w.f)
		requireElement(t, w, &w.f, func(lane int) *big.Int { return expected.Mul(&x[lane], &y[lane]) })
		w.setSquare(&w.e, &w.e)
		requireElement(t, w, &w.e, func(lane int) *big.Int { return expected.Mul(&x[lane], &x[lane]) })
	}
}

func TestVectorLoadAcceptsEvery256BitValue(t *testing.T) {
	w := acquireVectorWorkspace(t)
	for group := range slices.Chunk(listEdgeElements(), laneCount) {
		sources := locateElements(group)
		w.loadElement(&w.e, &sources)
		requireElement(t, w, &w.e, func(lane int) *big.Int { return decodeInteger(*sources[lane]) })
	}
}

func TestVectorSumsEnforceTheOperandBound(t *testing.T) {
	w := acquireVectorWorkspace(t)
	w.setSum(&w.e, &w.one, &w.one)
	w.setSum(&w.e, &w.e, &w.e)
	w.setSquare(&w.f, &w.one)
	w.swapLanes(&w.e, &w.f, 1)
	requirePanic(t, func() { w.setSum(&w.g, &w.f, &w.one) })
	requirePanic(t, func() { w.setDifference(&w.g, &w.one, &w.e) })
	requirePanic(t, func() { w.setSumAndDifference(&w.e, &w.f) })
}

func TestWorkspaceIsAlignedToCacheLines(t *testing.T) {
	w := acquireVectorWorkspace(t)
	for i, address := range []unsafe.Pointer{unsafe.Pointer(&w.point), unsafe.Pointer(&w.prefixes[1]), unsafe.Pointer(&w.hashLanes), unsafe.Pointer(&w.records)} {
		if uintptr(address)%64 != 0 {
			t.Errorf("field %d has address %p, expected a multiple of 64", i, address)
		}
	}
}

// BenchmarkVectorKernels times one operation on all eight lanes.
func BenchmarkVectorKernels(b *testing.B) {
	w := acquireVectorWorkspace(b)
	w.multiplyGenerator(w.points[:1], 1)
	for _, kernel := range []struct {
		name      string
		runKernel func()
	}{
		{"product", func() { w.setProduct(&w.e, &w.half, &w.curveD) }},
		{"square", func() { w.setSquare(&w.e, &w.curveD) }},
		{"addition", func() { w.addAddend(&w.point, 0x55) }},
		{"doubling", func() { w.doubleLanes(&w.point, 1) }},
		{"selection", func() { w.selectGeneratorMultiples(&w.addend, 1, w.getDigits(1, permutedWindowBits)) }},
		{"gather", func() { w.records.gatherPoints(&w.point, broadcastDigit(1)) }},
		{"scatter", func() { w.records.scatterPoints(&w.point, broadcastDigit(1)) }},
		{"load", func() { w.loadPoints(&w.point, w.points[:]) }},
		{"store", func() { w.storePoints(w.points[:], &w.point) }},
		{"sha512", w.hashLanes.compressBlocks},
	} {
		b.Run(kernel.name, func(b *testing.B) {
			for b.Loop() {
				kernel.runKernel()
			}
		})
	}
}
