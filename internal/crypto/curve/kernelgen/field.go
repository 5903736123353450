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

func (p *program) loadOperand(name string, termCount int64) (x limbs) {
	largest := newRational(termCount * maxReducedLimb)
	for i := range x {
		x[i] = p.newInteger(p.emitExpression(fmt.Sprintf("%s[%d]", name, i)), negateRational(largest), largest)
	}
	return x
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

// buildProduct multiplies the operands with the given names. The floating-point
// phase ends before the integer phase begins, so that each fits the registers.
func buildProduct(leftName, rightName string, termCount int64) *program {
	p := newProgram()
	x, y := p.loadOperand(leftName, termCount), p.loadOperand(rightName, termCount)
	products := listPartialProducts(leftName == rightName)
	var estimates [limbCount]estimate
	for _, term := range products {
		left, right := p.estimateInteger(x[term.left], term.leftFactor, 0), p.estimateInteger(y[term.right], term.rightFactor, -limbBits)
		estimates[term.column] = p.accumulateEstimate(left, right, estimates[term.column])
	}
	var quotients, remainders limbs
	for i := range quotients {
		quotients[i] = p.truncateEstimate(estimates[i])
	}
	var columns [limbCount]residue
	for _, term := range products {
		left, right := p.scaleInteger(x[term.left], term.leftFactor), p.scaleInteger(y[term.right], term.rightFactor)
		columns[term.column] = p.accumulateResidue(left, right, columns[term.column])
	}
	for i := range remainders {
		remainders[i] = p.recoverRemainder(columns[i], estimates[i])
	}
	p.storeResult(p.propagateCarries(p.addCarries(remainders, quotients)), minReducedLimb, maxReducedLimb)
	return p
}

// buildCanonicalization computes the representative in [0, p).
func buildCanonicalization(termCount int64) *program {
	p := newProgram()
	x := p.loadOperand("x", termCount)
	// Adding 8p makes every limb positive.
	for i, modulusLimb := range [limbCount]int64{1<<limbBits - wrapFactor, limbMask, limbMask, limbMask, limbMask} {
		x[i] = p.addIntegers(x[i], p.emitConstant(8*modulusLimb))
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
