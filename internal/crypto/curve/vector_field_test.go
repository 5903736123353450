//go:build goexperiment.simd && amd64 && !go1.28

package curve

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	fp "github.com/cloudflare/circl/math/fp25519"
)

func acquireVectorWorkspace(t testing.TB) *workspace {
	if !isVectorEnabled {
		t.Skip(scalarReason)
	}
	w := acquireWorkspace()
	w.activeLaneCount = laneCount
	return w
}

// limbLayout describes the active backend's limbs, independently of kernelgen.
type limbLayout struct {
	// positions holds the bit position of each limb, and then 255.
	positions []int
	isSigned  bool
}

func getLimbLayout() limbLayout {
	if isAVX512Enabled {
		return limbLayout{positions: []int{0, 51, 102, 153, 204, 255}}
	}
	return limbLayout{positions: []int{0, 43, 85, 128, 170, 213, 255}, isSigned: true}
}

// getReducedRange returns the bounds of limb i of a reduced element.
func (l limbLayout) getReducedRange(i int) (low, high int64) {
	radix := int64(1) << (l.positions[i+1] - l.positions[i])
	if l.isSigned {
		return -radix/2 - maxCarry, radix/2 + maxCarry
	}
	return -maxCarry, radix + maxCarry
}

func (l limbLayout) locateLimb(x *element, i, lane int) *uint64 {
	if isAVX512Enabled {
		return &x.asVector().limbStorage[i*laneCount+lane]
	}
	return &x.asVector().limbStorage[(lane/halfLaneCount*len(floatLimbs{})+i)*halfLaneCount+lane%halfLaneCount]
}

func (l limbLayout) encodeLimb(limb int64, i int) uint64 {
	if isAVX512Enabled {
		return uint64(limb)
	}
	return math.Float64bits(math.Ldexp(float64(limb), l.positions[i]))
}

func (l limbLayout) decodeLimb(bits uint64, i int) (limb int64, isInteger bool) {
	if isAVX512Enabled {
		return int64(bits), true
	}
	value := math.Ldexp(math.Float64frombits(bits), -l.positions[i])
	return int64(value), value == math.Trunc(value)
}

// drawLimbs fills z with limbs of which most are at a bound of an operand or of a
// carry, and returns the value of each lane.
func drawLimbs(z *element, random *rand.Rand) (values [laneCount]big.Int) {
	layout := getLimbLayout()
	// Few centers and no offset make all limbs extreme together.
	centerCount, maxOffset := 1+random.IntN(10), int64(1)<<[]int{0, 1, 5, 30, 44, 54}[random.IntN(6)]-1
	z.asVector().termCount = maxTermCount
	for i, position := range layout.positions[:len(layout.positions)-1] {
		_, high := layout.getReducedRange(i)
		bound, radix := maxTermCount*high, int64(1)<<(layout.positions[i+1]-position)
		centers := [10]int64{bound, -bound, 0, radix, -radix, radix - 19, 2 * radix, 4 * radix, radix / 2, -radix / 2}
		for lane := range values {
			limb := min(bound, max(-bound, centers[random.IntN(centerCount)]+random.Int64N(2*maxOffset+1)-maxOffset))
			values[lane].Add(&values[lane], new(big.Int).Lsh(big.NewInt(limb), uint(position)))
			*layout.locateLimb(z, i, lane) = layout.encodeLimb(limb, i)
		}
	}
	return values
}

// requireElement checks the canonical value of each active lane, and the bound that termCount states.
func requireElement(t *testing.T, w *workspace, x *element, getExpected func(lane int) *big.Int) {
	t.Helper()
	var actual [laneCount]fp.Elt
	destinations, layout := locateElements(actual[:]), getLimbLayout()
	w.storeElement(&destinations, x)
	for lane := range w.activeLaneCount {
		if expected := encodeInteger(new(big.Int).Mod(getExpected(lane), fieldModulus)); actual[lane] != expected {
			t.Fatalf("lane %d is %v, expected %v", lane, actual[lane], fp.Elt(expected))
		}
		for i := range len(layout.positions) - 1 {
			low, high := layout.getReducedRange(i)
			if termCount := int64(x.asVector().termCount); termCount > 1 {
				low, high = -termCount*high, termCount*high
			}
			if limb, isInteger := layout.decodeLimb(*layout.locateLimb(x, i, lane), i); !isInteger || limb < low || limb > high {
				t.Fatalf("limb %d of lane %d is %d, isInteger %t, expected an integer in [%d, %d]", i, lane, limb, isInteger, low, high)
			}
		}
	}
}

// FuzzVectorFieldMatchesScalar runs one program on both fields. The values fill three
// elements. Each instruction has a byte for its operation and mask, and one for its operands.
func FuzzVectorFieldMatchesScalar(f *testing.F) {
	random, edgeElements := rand.NewChaCha8([32]byte{}), listEdgeElements()
	for seed := range 64 {
		values, instructions := make([]byte, 3*laneCount*fp.Size), make([]byte, 200)
		_, _ = random.Read(values)
		_, _ = random.Read(instructions)
		for i := range seed % 4 * laneCount {
			copy(values[i*fp.Size:], edgeElements[random.Uint64()%uint64(len(edgeElements))][:])
		}
		f.Add(values, instructions, uint8(seed/4))
	}
	w := acquireVectorWorkspace(f)
	f.Fuzz(func(t *testing.T, values, instructions []byte, lastLane uint8) {
		w.activeLaneCount = int(lastLane%laneCount) + 1
		var inputs [3][laneCount]fp.Elt
		var vectors, scalars [len(inputs)]element
		copy(unsafe.Slice(&inputs[0][0][0], unsafe.Sizeof(inputs)), values)
		for i := range inputs {
			sources := locateElements(inputs[i][:])
			w.loadElement(&vectors[i], &sources)
			w.scalarBackend.loadElement(&scalars[i], &sources)
		}
		for ; len(instructions) >= 2; instructions = instructions[2:] {
			z, x, y := instructions[1]%3, instructions[1]/3%3, instructions[1]/9%3
			canAdd := vectors[x].asVector().termCount+vectors[y].asVector().termCount <= maxTermCount
			switch operation := instructions[0] % 7; {
			case operation == 0 && canAdd:
				w.setSum(&vectors[z], &vectors[x], &vectors[y])
				w.scalarBackend.setSum(&scalars[z], &scalars[x], &scalars[y])
			case operation == 1 && canAdd:
				w.setDifference(&vectors[z], &vectors[x], &vectors[y])
				w.scalarBackend.setDifference(&scalars[z], &scalars[x], &scalars[y])
			case operation == 2 && canAdd && x != y:
				w.setSumAndDifference(&vectors[x], &vectors[y])
				w.scalarBackend.setSumAndDifference(&scalars[x], &scalars[y])
			case operation == 3 && x != y:
				w.swapLanes(&vectors[x], &vectors[y], laneMask(instructions[0]))
				w.scalarBackend.swapLanes(&scalars[x], &scalars[y], laneMask(instructions[0]))
			case operation == 4:
				w.broadcastElement(&vectors[z], &inputs[x][y])
				w.scalarBackend.broadcastElement(&scalars[z], &inputs[x][y])
			case operation == 5:
				w.setSquare(&vectors[z], &vectors[x])
				w.scalarBackend.setSquare(&scalars[z], &scalars[x])
			default:
				w.setProduct(&vectors[z], &vectors[x], &vectors[y])
				w.scalarBackend.setProduct(&scalars[z], &scalars[x], &scalars[y])
			}
			for i := range vectors {
				requireElement(t, w, &vectors[i], func(lane int) *big.Int { return decodeInteger(scalars[i].lanes[lane]) })
			}
		}
	})
}

func TestVectorSelectionReturnsEveryEntryInEveryLane(t *testing.T) {
	w := acquireVectorWorkspace(t)
	table := getWitnessTable()
	for rowIndex := range countWindows(table.windowBits) {
		row := table.getRow(rowIndex)
		for first := range row {
			var magnitudes selectionMagnitudes
			getMagnitude := func(group, lane int) int { return (first + 5*(group*laneCount+lane)) % len(row) }
			for i := range selectionGroupCount * laneCount {
				magnitudes[i/laneCount] |= uint64(getMagnitude(i/laneCount, i%laneCount)) << (8 * (i % laneCount))
			}
			w.selectGeneratorMultiples(&w.selected, selectionGroupCount, rowIndex, &magnitudes)
			for group := range w.selected {
				for coordinate := range w.selected[group] {
					var actual [laneCount]fp.Elt
					w.storeElement(new(locateElements(actual[:])), &w.selected[group][coordinate])
					for lane := range actual {
						if actual[lane] != row[getMagnitude(group, lane)][coordinate] {
							t.Fatalf("row %d, magnitude %d: lane %d of group %d has a wrong coordinate %d", rowIndex, getMagnitude(group, lane), lane, group, coordinate)
						}
					}
					if first == 0 {
						requireElement(t, w, &w.selected[group][coordinate], func(lane int) *big.Int { return decodeInteger(actual[lane]) })
					}
				}
			}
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
	for i, address := range []unsafe.Pointer{unsafe.Pointer(&w.point), unsafe.Pointer(&w.groups), unsafe.Pointer(&w.prefixes[1]), unsafe.Pointer(&w.buckets), unsafe.Pointer(&w.records)} {
		if uintptr(address)%64 != 0 {
			t.Errorf("field %d has address %p, expected a multiple of 64", i, address)
		}
	}
}

// BenchmarkVectorKernels times one operation on all eight lanes.
func BenchmarkVectorKernels(b *testing.B) {
	w := acquireVectorWorkspace(b)
	w.multiplyGenerator(w.groups[:], make([]Scalar, laneCount), 2)
	w.point, w.addend = w.groups[0], w.selected[0]
	for _, kernel := range []struct {
		name      string
		runKernel func()
	}{
		{"product", func() { w.setProduct(&w.e, &w.half, &w.curveD) }},
		{"square", func() { w.setSquare(&w.e, &w.curveD) }},
		{"addition", func() { w.addAddend(&w.point, &w.addend, 0x55) }},
		{"doubling", func() { w.doubleLanes(&w.point, 1) }},
		{"selection for four groups", func() { w.selectGeneratorMultiples(&w.selected, selectionGroupCount, 1, new(selectionMagnitudes)) }},
		{"gather", func() { w.gatherPoints(&w.point, broadcastDigit(1)) }},
		{"scatter", func() { w.scatterPoints(&w.point, broadcastDigit(1)) }},
		{"load", func() { w.loadPoints(&w.point, w.points[:]) }},
		{"store", func() { w.storePoints(w.points[:], &w.point) }},
	} {
		b.Run(kernel.name, func(b *testing.B) {
			for b.Loop() {
				kernel.runKernel()
			}
		})
	}
}
