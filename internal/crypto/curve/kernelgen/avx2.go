package main

import (
	"fmt"
	"math/big"
)

func listAVX2Kernels(termCount int64) []kernel {
	loadPositiveLimb := func(p *program, index int) integer {
		return p.convertToInteger(p.loadFloatLimb("x", index, termCount), p.positions[index], p.getEightModuliLimb(index))
	}
	kernels := listSharedKernels(avx2, buildFloatProduct("x", "y", termCount), buildFloatProduct("x", "x", termCount), loadPositiveLimb)
	return append(kernels, kernel{name: "setWords", signature: "(z *LIMBS, w0, w1, w2, w3 WORDS)", description: "sets z to the little-endian 256-bit integers (w0, w1, w2, w3), reduced", body: buildFloatLoad()})
}

// boundFloatLimb returns the magnitude of a limb of a signed sum of termCount reduced
// elements. A reduced limb is signed, which makes a product four times smaller.
func boundFloatLimb(index int, termCount int64) *big.Rat {
	units := termCount * (1<<(avx2.getWidth(index)-1) + maxCarry)
	return multiplyRationals(newRational(units), computePowerOfTwo(avx2.positions[index]))
}

func (p *program) loadFloatLimb(operand string, index int, termCount int64) exactFloat {
	return p.newExactFloat(p.emitExpression(fmt.Sprintf("%s[%d]", operand, index)), boundFloatLimb(index, termCount), p.positions[index])
}

// addFloatCarries adds carries[i] to the limb above x[i], modulo p.
func (p *program) addFloatCarries(x, carries []exactFloat) []exactFloat {
	sums := []exactFloat{p.multiplyAddExactly(carries[len(x)-1], p.emitFloatConstant(wrapFactor, -modulusBits), x[0])}
	for i := 1; i < len(x); i++ {
		sums = append(sums, p.addExactly(x[i], carries[i-1]))
	}
	return sums
}

// storeReduced moves the carries of all limbs in parallel, and requires a reduced result.
func (p *program) storeReduced(x []exactFloat) {
	carries, remainders := make([]exactFloat, len(x)), make([]exactFloat, len(x))
	for i := range x {
		carries[i], remainders[i] = p.splitFloat(x[i], p.positions[i+1])
	}
	for i, limb := range p.addFloatCarries(remainders, carries) {
		p.requireFloat(limb, boundFloatLimb(i, 1), p.positions[i])
		p.emitStore("z", i, limb.name)
	}
}

// buildFloatProduct multiplies the operands named x and y. The two parts of six columns
// take 12 of the 15 vector registers. So each row starts with a store, after which the
// compiler loads the operands again, where it would otherwise spill them.
func buildFloatProduct(x, y string, termCount int64) *program {
	p, products := newProgram(avx2), avx2.listPartialProducts(x == y)
	limbCount := p.countLimbs()
	columns, wrappedLimbs := make([]splitSum, limbCount), make([]exactFloat, limbCount)
	for i := range columns {
		columns[i].highExponent = p.positions[i+1] + 1
	}
	for _, term := range products {
		if term.rightFactor != 1 && wrappedLimbs[term.right].name == "" {
			wrappedLimbs[term.right] = p.multiplyExactly(p.loadFloatLimb(y, term.right, termCount), p.emitFloatConstant(wrapFactor, -modulusBits))
			p.emitStore("scratch", term.right, wrappedLimbs[term.right].name)
			clear(p.names)
		}
		left, right := p.loadFloatLimb(x, term.left, termCount), wrappedLimbs[term.right]
		if term.leftFactor == 2 {
			left = p.addExactly(left, left)
		}
		if term.rightFactor == 1 {
			right = p.loadFloatLimb(y, term.right, termCount)
		} else {
			right.name = p.emitExpression(fmt.Sprintf("scratch[%d]", term.right))
		}
		p.accumulateProduct(&columns[term.column], right, left)
	}
	highParts, lowParts := make([]exactFloat, limbCount), make([]exactFloat, limbCount)
	for i := range columns {
		highParts[i], lowParts[i] = p.finishSum(&columns[i])
	}
	p.storeReduced(p.addFloatCarries(lowParts, highParts))
	return p
}

// buildFloatLoad splits the words w0 to w3 into limbs. The top limb includes bit 255.
func buildFloatLoad() *program {
	p, x := newProgram(avx2), make([]exactFloat, avx2.countLimbs())
	for i := range x {
		position, width, field := p.positions[i], p.getWidth(i), ""
		if i == len(x)-1 {
			width = 256 - position
		}
		for word := position / 64; 64*word < position+width; word++ {
			field = p.mergeShifted(field, fmt.Sprintf("w%d", word), 64*word-position)
		}
		x[i] = p.convertToFloat(p.maskLimb(integer{name: field}, width), position)
	}
	p.storeReduced(x)
	return p
}
