package main

import (
	"fmt"
	"math/big"
)

// mantissaBits is the number of stored bits of a float64's significand. Every
// float64 in [2^(e+mantissaBits), 2^(e+mantissaBits+1)] is a multiple of 2^e.
const mantissaBits = 52

// exactFloat is a float64 variable without a rounding error. It is a multiple of
// 2^unitExponent, and its absolute value is at most magnitude.
type exactFloat struct {
	name         string
	magnitude    *big.Rat
	unitExponent int
}

// requireFloat records a violation unless x is within magnitude, and a multiple of 2^unitExponent.
func (p *program) requireFloat(x exactFloat, magnitude *big.Rat, unitExponent int) {
	if x.magnitude.Cmp(magnitude) > 0 || x.unitExponent < unitExponent {
		p.violations = append(p.violations, fmt.Errorf("%s has magnitude %s and unit 2^%d, expected at most %s and at least 2^%d",
			x.name, x.magnitude.FloatString(0), x.unitExponent, magnitude.FloatString(0), unitExponent))
	}
}

// newExactFloat requires that float64 represents every multiple of 2^unitExponent up
// to magnitude, as zero or a normal number. The instruction then does not round.
func (p *program) newExactFloat(name string, magnitude *big.Rat, unitExponent int) exactFloat {
	x := exactFloat{name, magnitude, unitExponent}
	p.requireFloat(x, computePowerOfTwo(min(unitExponent+mantissaBits+1, 1023)), -1022)
	p.recordMagnitude(multiplyRationals(magnitude, computePowerOfTwo(-unitExponent)))
	return x
}

// emitFloatConstant returns factor·2^exponent, for a positive factor.
func (p *program) emitFloatConstant(factor int64, exponent int) exactFloat {
	magnitude := multiplyRationals(newRational(factor), computePowerOfTwo(exponent))
	return p.newExactFloat(p.loadFloatConstant(factor, exponent), magnitude, exponent)
}

func (p *program) addExactly(x, y exactFloat) exactFloat {
	return p.newExactFloat(p.emitCall(x.name, "Add", y.name), addRationals(x.magnitude, y.magnitude), min(x.unitExponent, y.unitExponent))
}

func (p *program) multiplyExactly(x, y exactFloat) exactFloat {
	return p.newExactFloat(p.emitCall(x.name, "Mul", y.name), multiplyRationals(x.magnitude, y.magnitude), x.unitExponent+y.unitExponent)
}

// multiplyAddExactly returns x·y + z.
func (p *program) multiplyAddExactly(x, y, z exactFloat) exactFloat {
	magnitude := addRationals(multiplyRationals(x.magnitude, y.magnitude), z.magnitude)
	return p.newExactFloat(p.emitCall(x.name, "MulAdd", y.name, z.name), magnitude, min(x.unitExponent+y.unitExponent, z.unitExponent))
}

// emitRoundingOffset returns 1.5·2^(exponent+mantissaBits).
func (p *program) emitRoundingOffset(exponent int) string {
	return p.emitFloatConstant(3, exponent+mantissaBits-1).name
}

// boundRounding bounds a value that is added to emitRoundingOffset(exponent). It requires
// the sum to stay where float64 holds exactly the multiples of 2^exponent, so that the
// instruction rounds to the nearest one. It returns the magnitude of the rounded value.
func (p *program) boundRounding(name string, magnitude *big.Rat, exponent int) *big.Rat {
	p.requireFloat(exactFloat{name, magnitude, exponent}, computePowerOfTwo(exponent+mantissaBits-1), exponent)
	return addRationals(magnitude, computePowerOfTwo(exponent-1))
}

// splitFloat returns the multiple of 2^exponent that is nearest to x, and the rest of x.
func (p *program) splitFloat(x exactFloat, exponent int) (high, low exactFloat) {
	offset := p.emitRoundingOffset(exponent)
	rounded := p.emitCall(x.name, "Add", offset)
	high = p.newExactFloat(p.emitCall(rounded, "Sub", offset), p.boundRounding(rounded, x.magnitude, exponent), exponent)
	return high, p.newExactFloat(p.emitCall(x.name, "Sub", high.name), computePowerOfTwo(exponent-1), min(x.unitExponent, exponent))
}

// splitSum is a sum of products, exactly: a high part, which is a multiple of
// 2^highExponent, and a low part. Only highExponent is set in an empty sum.
type splitSum struct {
	highExponent int
	// offsetHigh names the high part plus emitRoundingOffset(highExponent).
	offsetHigh    string
	highMagnitude *big.Rat
	low           exactFloat
}

// accumulateProduct adds x·y to sum. One multiply-add rounds the product into the high
// part. A second subtracts from the product what the high part has gained, which leaves
// the rounding error for the low part.
func (p *program) accumulateProduct(sum *splitSum, x, y exactFloat) {
	if sum.offsetHigh == "" {
		sum.offsetHigh, sum.highMagnitude = p.emitRoundingOffset(sum.highExponent), new(big.Rat)
	}
	rounded := p.emitCall(x.name, "MulAdd", y.name, sum.offsetHigh)
	product, maxError := multiplyRationals(x.magnitude, y.magnitude), computePowerOfTwo(sum.highExponent-1)
	negatedGain := p.newExactFloat(p.emitCall(sum.offsetHigh, "Sub", rounded), addRationals(product, maxError), sum.highExponent)
	low := p.newExactFloat(p.emitCall(x.name, "MulAdd", y.name, negatedGain.name), maxError, min(x.unitExponent+y.unitExponent, sum.highExponent))
	if sum.low.name != "" {
		low = p.addExactly(sum.low, low)
	}
	sum.offsetHigh, sum.highMagnitude, sum.low = rounded, p.boundRounding(rounded, addRationals(sum.highMagnitude, product), sum.highExponent), low
}

func (p *program) finishSum(sum *splitSum) (high, low exactFloat) {
	return p.newExactFloat(p.emitCall(sum.offsetHigh, "Sub", p.emitRoundingOffset(sum.highExponent)), sum.highMagnitude, sum.highExponent), sum.low
}

// convertToFloat returns x·2^exponent. It makes x the mantissa of 2^(exponent+mantissaBits),
// and subtracts that power.
func (p *program) convertToFloat(x integer, exponent int) exactFloat {
	p.requireRange(x, 0, 1<<mantissaBits-1)
	power := p.emitFloatConstant(1, exponent+mantissaBits).name
	sum := p.emitCall(p.emitCall(x.name, "Or", p.emitCall(power, "AsUint64x4")), "AsFloat64x4")
	difference := p.emitCall(sum, "Sub", power)
	return p.newExactFloat(difference, multiplyRationals(x.high, computePowerOfTwo(exponent)), exponent)
}

// convertToInteger returns x / 2^exponent + addend, which must not be negative. It adds
// 2^(exponent+mantissaBits), and reads the mantissa.
func (p *program) convertToInteger(x exactFloat, exponent int, addend int64) integer {
	p.requireFloat(x, x.magnitude, exponent)
	sum := p.addExactly(x, p.emitFloatConstant(1<<mantissaBits+addend, exponent))
	mantissa := p.maskLimb(integer{name: p.emitCall(sum.name, "AsUint64x4")}, mantissaBits)
	units := multiplyRationals(x.magnitude, computePowerOfTwo(-exponent))
	result := p.newInteger(mantissa.name, addRationals(newRational(addend), negateRational(units)), addRationals(newRational(addend), units))
	p.requireRange(result, 0, 1<<mantissaBits-1)
	return result
}
