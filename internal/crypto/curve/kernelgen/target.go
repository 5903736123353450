package main

// target is an instruction set, with its layout of a field element.
type target struct {
	// name ends the name of each kernel and constant.
	name      string
	laneCount int
	// limbType is the Go type of an element's limbs.
	limbType string
	// integerType is the lane type of integer variables.
	integerType string
	// positions holds the bit position of each limb, and then 255.
	positions []int
}

// AVX2 has neither a 64-bit multiplication nor a signed 64-bit shift, so its
// integers are unsigned, and its limbs are floating-point values.
var (
	avx512 = &target{"AVX512", 8, "integerLimbs", "Int64", []int{0, 51, 102, 153, 204, 255}}
	avx2   = &target{"AVX2", 4, "floatLimbs", "Uint64", []int{0, 43, 85, 128, 170, 213, 255}}
)

const (
	// wrapFactor is 2^modulusBits modulo p.
	wrapFactor  = 19
	modulusBits = 255
	// maxTermCount is the number of reduced elements that an operand may be a signed sum of.
	maxTermCount = 4
	// maxCarry is the amount by which a reduced limb may exceed the range of its width.
	maxCarry = 1 << 17
)

func (t *target) countLimbs() int { return len(t.positions) - 1 }

func (t *target) getWidth(limb int) int { return t.positions[limb+1] - t.positions[limb] }

// getEightModuliLimb returns a limb of 8p, which exceeds that limb of any operand.
func (t *target) getEightModuliLimb(limb int) int64 {
	if limb == 0 {
		return 8 * (1<<t.getWidth(limb) - wrapFactor)
	}
	return 8 * (1<<t.getWidth(limb) - 1)
}

// partialProduct is (leftFactor·x[left])·(rightFactor·y[right]), a term of one column.
type partialProduct struct {
	column, left, right     int
	leftFactor, rightFactor int64
}

func (t *target) listPartialProducts(isSquare bool) (products []partialProduct) {
	limbCount := t.countLimbs()
	for left := range limbCount {
		for right := range limbCount {
			product := partialProduct{(left + right) % limbCount, left, right, 1, 1}
			if left+right >= limbCount {
				product.rightFactor = wrapFactor
			}
			if isSquare && left < right {
				product.leftFactor = 2
			}
			if !isSquare || left <= right {
				products = append(products, product)
			}
		}
	}
	return products
}
