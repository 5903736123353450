package main

import (
	"fmt"
	"math/big"
	"strings"
)

// program is the body of one function, without branches. Each method emits one
// vector instruction, and derives the range of its result in exact rational arithmetic.
type program struct {
	source strings.Builder
	// names maps each emitted expression to its variable, so that none is emitted twice.
	names map[string]string
	// constants maps the name of each vector constant to its initializer.
	constants     map[string]string
	variableCount int
	// largestMagnitude covers every integer that must not wrap.
	largestMagnitude *big.Rat
	violations       []error
}

// integer is an int64 variable with a value in [low, high].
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

func newProgram() *program {
	return &program{names: make(map[string]string), constants: make(map[string]string), largestMagnitude: new(big.Rat)}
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
	p.requireRange(x, -1<<63, 1<<63-1)
	for _, magnitude := range []*big.Rat{negateRational(low), high} {
		if magnitude.Cmp(p.largestMagnitude) > 0 {
			p.largestMagnitude = magnitude
		}
	}
	return x
}

// loadConstant reads a global variable. The compiler would schedule an inlined
// broadcast, and all that depends on it, after the other instructions.
func (p *program) loadConstant(name, laneType, value string) string {
	p.constants[name] = fmt.Sprintf("[laneCount]%s{%s}", strings.ToLower(laneType), strings.Repeat(value+", ", 8))
	return p.emitExpression(fmt.Sprintf("*(*archsimd.%sx8)(unsafe.Pointer(&%s))", laneType, name))
}

func (p *program) emitConstant(value int64) integer {
	return p.newInteger(p.loadConstant(fmt.Sprintf("integer%d", value), "Int64", fmt.Sprintf("%#x", value)), newRational(value), newRational(value))
}

// spillInteger stores x at location. The returned function loads it again.
func (p *program) spillInteger(x integer, location string) (loadInteger func() integer) {
	fmt.Fprintf(&p.source, "%s = %s\n", location, x.name)
	return func() integer { return integer{p.emitExpression(location), x.low, x.high} }
}

func (p *program) addIntegers(x, y integer) integer {
	return p.newInteger(p.emitCall(x.name, "Add", y.name), addRationals(x.low, y.low), addRationals(x.high, y.high))
}

// scaleInteger multiplies x by factor, which is positive.
func (p *program) scaleInteger(x integer, factor int64) integer {
	switch factor {
	case 1:
		return x
	case 2:
		return p.addIntegers(x, x)
	}
	constant := p.emitConstant(factor)
	return p.newInteger(p.emitCall(x.name, "Mul", constant.name), multiplyRationals(x.low, constant.low), multiplyRationals(x.high, constant.low))
}

// extractCarry returns ⌊x / 2^limbBits⌋.
func (p *program) extractCarry(x integer) integer {
	shiftBound := func(bound *big.Rat) *big.Rat {
		return new(big.Rat).SetInt(new(big.Int).Div(bound.Num(), new(big.Int).Lsh(bound.Denom(), limbBits)))
	}
	return p.newInteger(p.emitCall(x.name, "ShiftAllRight", fmt.Sprint(limbBits)), shiftBound(x.low), shiftBound(x.high))
}

// maskLimb returns x modulo 2^limbBits.
func (p *program) maskLimb(x integer) integer {
	mask := p.emitConstant(limbMask)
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
	constant := p.loadConstant(fmt.Sprintf("float%dShift%d", factor, shift), "Float64", fmt.Sprintf("%#xp%d", factor, -shift))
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

// recoverRemainder returns c − q·2^limbBits, where column is c modulo 2⁶⁴, quotient
// estimates c / 2^limbBits, and q is its truncation. The result is computed modulo
// 2⁶⁴, so it is exact if its range fits an int64.
func (p *program) recoverRemainder(column residue, quotient estimate, q integer) integer {
	shifted := p.emitCall(q.name, "ShiftAllLeft", fmt.Sprint(limbBits))
	largest := multiplyRationals(addRationals(quotient.maxError, newRational(1)), computePowerOfTwo(limbBits))
	return p.newInteger(p.emitCall(string(column), "Sub", shifted), negateRational(largest), largest)
}
