package main

import (
	"fmt"
	"math/big"
	"strings"
)

// program is the body of one function, without branches. Each method emits one
// vector instruction, and derives the range of its result in exact rational arithmetic.
type program struct {
	*target
	source strings.Builder
	// names maps each emitted expression to its variable, so that none is emitted twice.
	names map[string]string
	// constants maps the name of each vector constant to its initializer.
	constants     map[string]string
	variableCount int
	// largestMagnitude covers every integer that must not wrap, and every exactFloat in its unit.
	largestMagnitude *big.Rat
	violations       []error
}

// integer is a variable of the target's integerType with a value in [low, high].
type integer struct {
	name      string
	low, high *big.Rat
}

// residue names an int64 variable that is correct only modulo 2⁶⁴.
type residue string

// estimate is a float64 variable within maxError of a real number whose absolute
// value is at most magnitude. The variable is a multiple of 2^unitExponent.
type estimate struct {
	name                string
	magnitude, maxError *big.Rat
	unitExponent        int
}

func newRational(value int64) *big.Rat { return big.NewRat(value, 1) }

func computePowerOfTwo(exponent int) *big.Rat {
	if exponent < 0 {
		return new(big.Rat).Inv(computePowerOfTwo(-exponent))
	}
	return new(big.Rat).SetInt(new(big.Int).Lsh(big.NewInt(1), uint(exponent)))
}

func addRationals(a, b *big.Rat) *big.Rat      { return new(big.Rat).Add(a, b) }
func multiplyRationals(a, b *big.Rat) *big.Rat { return new(big.Rat).Mul(a, b) }
func negateRational(a *big.Rat) *big.Rat       { return new(big.Rat).Neg(a) }

func newProgram(t *target) *program {
	return &program{target: t, names: make(map[string]string), constants: make(map[string]string), largestMagnitude: new(big.Rat)}
}

func (p *program) emitExpression(expression string) string {
	if p.names[expression] == "" {
		p.names[expression] = fmt.Sprintf("v%d", p.variableCount)
		p.variableCount++
		fmt.Fprintf(&p.source, "%s := %s\n", p.names[expression], expression)
	}
	return p.names[expression]
}

func (p *program) emitCall(receiver, method string, arguments ...string) string {
	return p.emitExpression(fmt.Sprintf("%s.%s(%s)", receiver, method, strings.Join(arguments, ", ")))
}

// requireRange records a violation unless x is within [low, high].
func (p *program) requireRange(x integer, low, high int64) {
	if x.low.Cmp(newRational(low)) < 0 || x.high.Cmp(newRational(high)) > 0 {
		p.violations = append(p.violations, fmt.Errorf("%s is in [%s, %s], expected [%d, %d]", x.name, x.low.FloatString(0), x.high.FloatString(0), low, high))
	}
}

// newInteger requires that a result in [low, high] does not overflow.
func (p *program) newInteger(name string, low, high *big.Rat) integer {
	x := integer{name, low, high}
	p.requireRange(x, map[string]int64{"Int64": -1 << 63, "Uint64": 0}[p.integerType], 1<<63-1)
	p.recordMagnitude(negateRational(low))
	p.recordMagnitude(high)
	return x
}

func (p *program) recordMagnitude(magnitude *big.Rat) {
	if magnitude.Cmp(p.largestMagnitude) > 0 {
		p.largestMagnitude = magnitude
	}
}

// declareConstant returns an expression that reads a global variable. The compiler would
// schedule an inlined broadcast, and all that depends on it, after the other instructions.
func (p *program) declareConstant(name, laneType, value string) string {
	name += p.name
	p.constants[name] = fmt.Sprintf("[%d]%s{%s}", p.laneCount, strings.ToLower(laneType), strings.Repeat(value+", ", p.laneCount))
	return fmt.Sprintf("*(*archsimd.%sx%d)(unsafe.Pointer(&%s))", laneType, p.laneCount, name)
}

// loadFloatConstant returns a variable with the value factor·2^exponent.
func (p *program) loadFloatConstant(factor int64, exponent int) string {
	name := strings.Replace(fmt.Sprintf("float%dExponent%d", factor, exponent), "-", "Minus", 1)
	return p.emitExpression(p.declareConstant(name, "Float64", fmt.Sprintf("%#xp%d", factor, exponent)))
}

func (p *program) emitConstant(value int64) integer {
	name := p.emitExpression(p.declareConstant(fmt.Sprintf("integer%d", value), p.integerType, fmt.Sprintf("%#x", value)))
	return p.newInteger(name, newRational(value), newRational(value))
}

func (p *program) emitStore(array string, index int, variable string) {
	fmt.Fprintf(&p.source, "%s[%d] = %s\n", array, index, variable)
}

// shiftRight shifts an unsigned integer by a vector. For its ShiftAllRight, Go 1.26 moves
// the count with an SSE instruction, which some processors penalize amid AVX code.
func (p *program) shiftRight(x string, count int) string {
	if p.integerType == "Uint64" {
		return p.emitCall(x, "ShiftRight", p.emitConstant(int64(count)).name)
	}
	return p.emitCall(x, "ShiftAllRight", fmt.Sprint(count))
}

// mergeShifted returns bits | x << shift. A negative shift is to the right, and empty bits are zero.
func (p *program) mergeShifted(bits, x string, shift int) string {
	if shift > 0 {
		x = p.emitCall(x, "ShiftAllLeft", fmt.Sprint(shift))
	} else if shift < 0 {
		x = p.shiftRight(x, -shift)
	}
	if bits == "" {
		return x
	}
	return p.emitCall(bits, "Or", x)
}

func (p *program) addIntegers(x, y integer) integer {
	return p.newInteger(p.emitCall(x.name, "Add", y.name), addRationals(x.low, y.low), addRationals(x.high, y.high))
}

// scaleInteger multiplies x by factor, which is positive.
func (p *program) scaleInteger(x integer, factor int64) integer {
	switch {
	case factor == 1:
		return x
	case factor == 2 || p.target == avx2 && factor%2 == 0:
		half := p.scaleInteger(x, factor/2)
		return p.addIntegers(half, half)
	case p.target == avx2:
		return p.addIntegers(p.scaleInteger(x, factor-1), x)
	}
	constant := p.emitConstant(factor)
	return p.newInteger(p.emitCall(x.name, "Mul", constant.name), multiplyRationals(x.low, constant.low), multiplyRationals(x.high, constant.low))
}

// extractCarry returns ⌊x / 2^width⌋.
func (p *program) extractCarry(x integer, width int) integer {
	shiftBound := func(bound *big.Rat) *big.Rat {
		return new(big.Rat).SetInt(new(big.Int).Div(bound.Num(), new(big.Int).Lsh(bound.Denom(), uint(width))))
	}
	return p.newInteger(p.shiftRight(x.name, width), shiftBound(x.low), shiftBound(x.high))
}

// maskLimb returns x modulo 2^width. It ignores the range of x.
func (p *program) maskLimb(x integer, width int) integer {
	mask := p.emitConstant(1<<width - 1)
	return p.newInteger(p.emitCall(x.name, "And", mask.name), new(big.Rat), mask.high)
}

// accumulateResidue returns x·y + sum. An empty sum is zero.
func (p *program) accumulateResidue(x, y integer, sum residue) residue {
	product := p.emitCall(x.name, "Mul", y.name)
	if sum == "" {
		return residue(product)
	}
	return residue(p.emitCall(string(sum), "Add", product))
}

// roundEstimate adds the error of rounding to nearest, 2⁻⁵³ of the result. That
// bound needs a result that is zero or normal, as does constant-time execution.
func (p *program) roundEstimate(x estimate) estimate {
	largest := addRationals(x.magnitude, x.maxError)
	if x.unitExponent < -1022 || largest.Cmp(computePowerOfTwo(1023)) > 0 {
		p.violations = append(p.violations, fmt.Errorf("%s can be subnormal or infinite", x.name))
	}
	x.maxError = addRationals(x.maxError, multiplyRationals(largest, computePowerOfTwo(-53)))
	return x
}

func (p *program) estimateInteger(x integer) estimate {
	magnitude := x.high
	if negated := negateRational(x.low); negated.Cmp(magnitude) > 0 {
		magnitude = negated
	}
	return p.roundEstimate(estimate{p.emitCall(x.name, "ConvertToFloat64"), magnitude, new(big.Rat), 0})
}

// scaleEstimate returns x·factor / 2^shift, for a small positive factor.
func (p *program) scaleEstimate(x estimate, factor int64, shift int) estimate {
	if factor == 1 && shift == 0 {
		return x
	}
	scale := multiplyRationals(newRational(factor), computePowerOfTwo(-shift))
	constant := p.loadFloatConstant(factor, -shift)
	return p.roundEstimate(estimate{p.emitCall(x.name, "Mul", constant), multiplyRationals(x.magnitude, scale), multiplyRationals(x.maxError, scale), x.unitExponent - shift})
}

// accumulateEstimate returns x·y + sum, rounded once. A sum without a name is zero.
func (p *program) accumulateEstimate(x, y, sum estimate) estimate {
	magnitude, unitExponent := multiplyRationals(x.magnitude, y.magnitude), x.unitExponent+y.unitExponent
	largest := multiplyRationals(addRationals(x.magnitude, x.maxError), addRationals(y.magnitude, y.maxError))
	maxError := addRationals(largest, negateRational(magnitude))
	if sum.name == "" {
		return p.roundEstimate(estimate{p.emitCall(x.name, "Mul", y.name), magnitude, maxError, unitExponent})
	}
	name := p.emitCall(x.name, "MulAdd", y.name, sum.name)
	return p.roundEstimate(estimate{name, addRationals(magnitude, sum.magnitude), addRationals(maxError, sum.maxError), min(unitExponent, sum.unitExponent)})
}

// truncateEstimate rounds x toward zero.
func (p *program) truncateEstimate(x estimate) integer {
	largest := addRationals(x.magnitude, x.maxError)
	return p.newInteger(p.emitCall(x.name, "ConvertToInt64"), negateRational(largest), largest)
}

// recoverRemainder returns c − q·2^integerLimbBits, where column is c modulo 2⁶⁴, quotient
// estimates c / 2^integerLimbBits, and q is its truncation. The result is computed modulo
// 2⁶⁴, so it is exact if its range fits an int64.
func (p *program) recoverRemainder(column residue, quotient estimate, q integer) integer {
	shifted := p.emitCall(q.name, "ShiftAllLeft", fmt.Sprint(integerLimbBits))
	largest := multiplyRationals(addRationals(quotient.maxError, newRational(1)), computePowerOfTwo(integerLimbBits))
	return p.newInteger(p.emitCall(string(column), "Sub", shifted), negateRational(largest), largest)
}
