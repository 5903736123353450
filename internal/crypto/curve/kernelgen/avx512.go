package main

import (
	"fmt"
	"strings"
)

// Each limb of a reduced element is in [minIntegerLimb, maxIntegerLimb].
const (
	integerLimbBits = 51
	minIntegerLimb  = -maxCarry
	maxIntegerLimb  = 1<<integerLimbBits + maxCarry
)

func listAVX512Kernels(termCount int64) []kernel {
	loadPositiveLimb := func(p *program, index int) integer {
		return p.addIntegers(p.loadIntegerLimb("x", index, termCount), p.emitConstant(p.getEightModuliLimb(index)))
	}
	kernels := listSharedKernels(avx512, buildIntegerProduct("x", "y", termCount), buildIntegerProduct("x", "x", termCount), loadPositiveLimb)
	// One call covers all lanes, so these kernels are the fieldOperations themselves, without a function around them.
	for i, operands := range []string{"z, x, y", "z, x", "z, x, y", "z, x, y", "x, y"} {
		k := &kernels[i]
		elements := strings.ReplaceAll(operands, ",", "Element,") + "Element"
		limbs := strings.ReplaceAll(elements, "Element", "Element.asVector().asIntegers()")
		k.prologue = fmt.Sprintf("%s := %s\n", operands, limbs)
		switch {
		case strings.Contains(k.signature, "scratch"):
			k.prologue += "scratch := b.scratch.asIntegers()\nzElement.asVector().termCount = 1\n"
		case operands == "x, y":
			k.prologue += "yElement.asVector().termCount = countSum(xElement, xElement, yElement)\n"
		default:
			k.prologue += "countSum(zElement, xElement, yElement)\n"
		}
		k.signature = fmt.Sprintf("(b *backend, %s *element)", elements)
	}
	return kernels
}

// loadIntegerLimb reads one limb of an operand that is a signed sum of termCount reduced elements.
func (p *program) loadIntegerLimb(operand string, index int, termCount int64) integer {
	largest := newRational(termCount * maxIntegerLimb)
	return p.newInteger(p.emitExpression(fmt.Sprintf("%s[%d]", operand, index)), negateRational(largest), largest)
}

// buildIntegerProduct multiplies the operands named x and y. The compiler allocates only
// 15 vector registers, so the floating-point phase leaves its quotients in memory, and
// the integer phase loads the operands again.
func buildIntegerProduct(x, y string, termCount int64) *program {
	p, products := newProgram(avx512), avx512.listPartialProducts(x == y)
	estimates := make([]estimate, p.countLimbs())
	for _, term := range products {
		left := p.scaleEstimate(p.estimateInteger(p.loadIntegerLimb(x, term.left, termCount)), term.leftFactor, 0)
		right := p.scaleEstimate(p.estimateInteger(p.loadIntegerLimb(y, term.right, termCount)), 1, integerLimbBits)
		estimates[term.column] = p.accumulateEstimate(left, p.scaleEstimate(right, term.rightFactor, 0), estimates[term.column])
	}
	quotients := make([]integer, len(estimates))
	for i := range estimates {
		quotients[i] = p.truncateEstimate(estimates[i])
		p.emitStore("scratch", i, quotients[i].name)
	}
	clear(p.names)
	columns, remainders := make([]residue, len(estimates)), make([]integer, len(estimates))
	for _, term := range products {
		left := p.scaleInteger(p.loadIntegerLimb(x, term.left, termCount), term.leftFactor)
		right := p.scaleInteger(p.loadIntegerLimb(y, term.right, termCount), term.rightFactor)
		columns[term.column] = p.accumulateResidue(left, right, columns[term.column])
	}
	for i := range quotients {
		quotients[i].name = p.emitExpression(fmt.Sprintf("scratch[%d]", i))
		remainders[i] = p.recoverRemainder(columns[i], estimates[i], quotients[i])
	}
	for i, limb := range p.propagateCarries(p.addCarries(remainders, quotients)) {
		p.requireRange(limb, minIntegerLimb, maxIntegerLimb)
		p.emitStore("z", i, limb.name)
	}
	return p
}
