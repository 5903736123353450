package main

import "fmt"

// This file holds the kernels that both targets share.

// addCarries adds carries[i] to the limb above x[i], modulo p.
func (p *program) addCarries(x, carries []integer) []integer {
	sums := []integer{p.addIntegers(x[0], p.scaleInteger(carries[len(x)-1], wrapFactor))}
	for i := 1; i < len(x); i++ {
		sums = append(sums, p.addIntegers(x[i], carries[i-1]))
	}
	return sums
}

// propagateCarries moves the carries of all limbs in parallel.
func (p *program) propagateCarries(x []integer) []integer {
	carries, remainders := make([]integer, len(x)), make([]integer, len(x))
	for i := range x {
		carries[i], remainders[i] = p.extractCarry(x[i], p.getWidth(i)), p.maskLimb(x[i], p.getWidth(i))
	}
	return p.addCarries(remainders, carries)
}

// buildCanonicalization returns the representative in [0, p) as four 64-bit words.
// loadPositiveLimb returns a limb of the operand plus 8p.
func buildCanonicalization(t *target, loadPositiveLimb func(p *program, index int) integer) *program {
	p, x := newProgram(t), make([]integer, t.countLimbs())
	for i := range x {
		x[i] = loadPositiveLimb(p, i)
	}
	x = p.propagateCarries(x)
	// With these limbs x is in [0, 2p), so ⌊(x + 19) / 2²⁵⁵⌋ is ⌊x / p⌋.
	quotient := p.emitConstant(wrapFactor)
	for i, limb := range x {
		p.requireRange(limb, 0, 1<<p.getWidth(i)+maxCarry)
		quotient = p.extractCarry(p.addIntegers(limb, quotient), p.getWidth(i))
	}
	x[0] = p.addIntegers(x[0], p.scaleInteger(quotient, wrapFactor))
	for i := range x {
		if i+1 < len(x) {
			x[i+1] = p.addIntegers(x[i+1], p.extractCarry(x[i], p.getWidth(i)))
		}
		x[i] = p.maskLimb(x[i], p.getWidth(i))
	}
	var words [4]string
	for word := range words {
		for i, limb := range x {
			if p.positions[i] < 64*(word+1) && p.positions[i+1] > 64*word {
				words[word] = p.mergeShifted(words[word], limb.name, p.positions[i]-64*word)
			}
		}
	}
	fmt.Fprintf(&p.source, "return %s, %s, %s, %s\n", words[0], words[1], words[2], words[3])
	return p
}

// buildLimbwise stores method(x[i], y[i]) in outputs[k][i], for the method at index k.
// Its callers keep the result within maxTermCount terms, and the other kernels show,
// when they load such a limb, that its type holds it exactly.
func buildLimbwise(t *target, outputs []string, methods ...string) *program {
	p := newProgram(t)
	for i := range t.countLimbs() {
		x, y := p.emitExpression(fmt.Sprintf("x[%d]", i)), p.emitExpression(fmt.Sprintf("y[%d]", i))
		for k, method := range methods {
			p.emitStore(outputs[k], i, p.emitCall(x, method, y))
		}
	}
	return p
}
