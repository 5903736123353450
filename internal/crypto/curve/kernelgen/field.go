package main

import "fmt"

const (
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
	// wrapFactor is 2²⁵⁵ modulo p.
	wrapFactor = 19
	// Each limb of a reduced element is in [minReducedLimb, maxReducedLimb].
	minReducedLimb = -1 << 17
	maxReducedLimb = 1<<limbBits + 1<<17
	// maxTermCount is the number of reduced elements that an operand may be a signed sum of.
	maxTermCount = 4
)

type limbs [limbCount]integer

// loadLimb reads one limb of an operand that is a signed sum of termCount reduced elements.
func (p *program) loadLimb(operand string, index int, termCount int64) integer {
	largest := newRational(termCount * maxReducedLimb)
	return p.newInteger(p.emitExpression(fmt.Sprintf("%s[%d]", operand, index)), negateRational(largest), largest)
}

// storeResult stores z, and requires each limb to be in [low, high].
func (p *program) storeResult(z limbs, low, high int64) {
	for i, limb := range z {
		p.requireRange(limb, low, high)
		fmt.Fprintf(&p.source, "z[%d] = %s\n", i, limb.name)
	}
}

// addCarries adds carries[i] to the limb above x[i], modulo p.
func (p *program) addCarries(x, carries limbs) limbs {
	x[0] = p.addIntegers(x[0], p.scaleInteger(carries[limbCount-1], wrapFactor))
	for i := 1; i < limbCount; i++ {
		x[i] = p.addIntegers(x[i], carries[i-1])
	}
	return x
}

// propagateCarries moves the carries of all limbs in parallel.
func (p *program) propagateCarries(x limbs) limbs {
	var carries limbs
	for i := range x {
		carries[i], x[i] = p.extractCarry(x[i]), p.maskLimb(x[i])
	}
	return p.addCarries(x, carries)
}

// partialProduct is (leftFactor·x[left])·(rightFactor·y[right]), a term of one column.
type partialProduct struct {
	column, left, right     int
	leftFactor, rightFactor int64
}

func listPartialProducts(isSquare bool) (products []partialProduct) {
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

// buildProduct multiplies the operands named x and y. The compiler allocates only 15
// vector registers, so the floating-point phase leaves its quotients in memory, and
// the integer phase loads the operands again.
func buildProduct(x, y string, termCount int64) *program {
	p, products := newProgram(), listPartialProducts(x == y)
	var estimates [limbCount]estimate
	for _, term := range products {
		left := p.scaleEstimate(p.estimateInteger(p.loadLimb(x, term.left, termCount)), term.leftFactor, 0)
		right := p.scaleEstimate(p.estimateInteger(p.loadLimb(y, term.right, termCount)), 1, limbBits)
		estimates[term.column] = p.accumulateEstimate(left, p.scaleEstimate(right, term.rightFactor, 0), estimates[term.column])
	}
	var quotientLoaders [limbCount]func() integer
	for i := range estimates {
		quotientLoaders[i] = p.spillInteger(p.truncateEstimate(estimates[i]), fmt.Sprintf("scratch[%d]", i))
	}
	clear(p.names)
	var columns [limbCount]residue
	for _, term := range products {
		left := p.scaleInteger(p.loadLimb(x, term.left, termCount), term.leftFactor)
		right := p.scaleInteger(p.loadLimb(y, term.right, termCount), term.rightFactor)
		columns[term.column] = p.accumulateResidue(left, right, columns[term.column])
	}
	var quotients, remainders limbs
	for i, loadQuotient := range quotientLoaders {
		quotients[i] = loadQuotient()
		remainders[i] = p.recoverRemainder(columns[i], estimates[i], quotients[i])
	}
	p.storeResult(p.propagateCarries(p.addCarries(remainders, quotients)), minReducedLimb, maxReducedLimb)
	return p
}

// buildCanonicalization computes the representative in [0, p).
func buildCanonicalization(termCount int64) *program {
	p := newProgram()
	var x limbs
	// Adding 8p makes every limb positive.
	for i, modulusLimb := range [limbCount]int64{1<<limbBits - wrapFactor, limbMask, limbMask, limbMask, limbMask} {
		x[i] = p.addIntegers(p.loadLimb("x", i, termCount), p.emitConstant(8*modulusLimb))
	}
	x = p.propagateCarries(x)
	// With these limbs x is in [0, 2p), so ⌊(x + 19) / 2²⁵⁵⌋ is ⌊x / p⌋.
	quotient := p.emitConstant(wrapFactor)
	for _, limb := range x {
		p.requireRange(limb, 0, maxReducedLimb)
		quotient = p.extractCarry(p.addIntegers(limb, quotient))
	}
	x[0] = p.addIntegers(x[0], p.scaleInteger(quotient, wrapFactor))
	for i := range x {
		if i+1 < limbCount {
			x[i+1] = p.addIntegers(x[i+1], p.extractCarry(x[i]))
		}
		x[i] = p.maskLimb(x[i])
	}
	p.storeResult(x, 0, limbMask)
	return p
}
