package curve

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// The formulas in this file are those of Hisil, Wong, Carter and Dawson,
// "Twisted Edwards Curves Revisited", for a = −1. They are complete: they hold
// for all curve points, and have no branch. They use CIRCL's constant-time field,
// which multiplies faster than that of the curve library.
//
// fp.AddSub(&a, &b) sets a and b to a + b and a − b.

// curveD is the curve's constant d = −121665/121666, and curveD2 is 2d.
var (
	curveD = func() *field.Element {
		d := new(field.Element).Mult32(fieldOne, 121666)
		return d.Negate(d.Mult32(d.Invert(d), 121665))
	}()
	curveD2 = fp.Elt(new(field.Element).Add(curveD, curveD).Bytes())
)

// fieldHalf is 1/2.
var fieldHalf = fp.Elt(new(field.Element).Invert(new(field.Element).Add(fieldOne, fieldOne)).Bytes())

const faultMessage = "curve: a computed point is not on the curve"

// Point is the curve point (x/z, y/z), with t = xy/z. The zero value is invalid.
type Point struct{ x, y, z, t fp.Elt }

// completedPoint is the point (x/denominators[0], y/denominators[1]): the result
// of an addition or a doubling, before its last multiplications.
type completedPoint struct {
	x, y         fp.Elt
	denominators [2]fp.Elt
}

// cachedPoint is an addend. Its negation has sumAndDifference reversed and −t2d.
type cachedPoint struct {
	sumAndDifference [2]fp.Elt // y + x and y − x
	z2, t2d          fp.Elt
}

var (
	identityPoint     = Point{y: fp.Elt{1}, z: fp.Elt{1}}
	generatorPoint    = *newPoint(edwards25519.NewGeneratorPoint())
	completedIdentity = completedPoint{y: fp.Elt{1}, denominators: [2]fp.Elt{{1}, {1}}}
)

// newPoint converts a point of the curve library.
func newPoint(point *edwards25519.Point) *Point {
	p := new(Point)
	p.setPoint(point)
	return p
}

func (p *Point) setPoint(point *edwards25519.Point) {
	x, y, z, t := point.ExtendedCoordinates()
	p.x, p.y, p.z, p.t = fp.Elt(x.Bytes()), fp.Elt(y.Bytes()), fp.Elt(z.Bytes()), fp.Elt(t.Bytes())
}

// storePoint sets point to p. The curve library checks the curve equation in its
// own field, so an arithmetic or memory fault stops the process.
func (p *Point) storePoint(point *edwards25519.Point) {
	var coordinates [4]field.Element
	for i, value := range [4]*fp.Elt{&p.x, &p.y, &p.z, &p.t} {
		fp.Modp(value)
		setCoordinate(&coordinates[i], (*[32]byte)(value))
	}
	// With z = 0 the equation can hold, and the value would equal every point.
	if _, err := point.SetExtendedCoordinates(&coordinates[0], &coordinates[1], &coordinates[2], &coordinates[3]); err != nil || fp.IsZero(&p.z) {
		panic(faultMessage)
	}
}

// setProjective sets all coordinates but t, which a doubling does not read.
func (p *Point) setProjective(c *completedPoint) {
	fp.Mul(&p.x, &c.x, &c.denominators[1])
	fp.Mul(&p.y, &c.y, &c.denominators[0])
	fp.Mul(&p.z, &c.denominators[0], &c.denominators[1])
}

func (p *Point) setCompleted(c *completedPoint) {
	p.setProjective(c)
	fp.Mul(&p.t, &c.x, &c.y)
}

func (q *cachedPoint) setExtended(p *Point) {
	fp.Add(&q.sumAndDifference[0], &p.y, &p.x)
	fp.Sub(&q.sumAndDifference[1], &p.y, &p.x)
	fp.Add(&q.z2, &p.z, &p.z)
	fp.Mul(&q.t2d, &p.t, &curveD2)
}

// setDouble sets c to 2p.
func (c *completedPoint) setDouble(p *Point) {
	fp.Add(&c.x, &p.x, &p.y)
	fp.Sqr(&c.y, &p.y)
	fp.Sqr(&c.denominators[0], &p.x)
	fp.Sqr(&c.denominators[1], &p.z)
	fp.Sqr(&c.x, &c.x)
	fp.AddSub(&c.y, &c.denominators[0])
	fp.Add(&c.denominators[1], &c.denominators[1], &c.denominators[1])
	fp.Sub(&c.x, &c.x, &c.y)
	fp.Sub(&c.denominators[1], &c.denominators[1], &c.denominators[0])
}

// setSum sets c to p + q if the low bit of sign is 0, and to p − q if it is 1.
// Memory addresses depend on sign, so it must be public.
func (c *completedPoint) setSum(p *Point, q *cachedPoint, sign uint16) {
	first, second := sign&1, ^sign&1
	fp.Add(&c.y, &p.y, &p.x)
	fp.Sub(&c.x, &p.y, &p.x)
	fp.Mul(&c.denominators[first], &p.z, &q.z2)
	fp.Mul(&c.denominators[second], &p.t, &q.t2d)
	fp.Mul(&c.y, &c.y, &q.sumAndDifference[first])
	fp.Mul(&c.x, &c.x, &q.sumAndDifference[second])
	fp.AddSub(&c.denominators[first], &c.denominators[second])
	fp.AddSub(&c.y, &c.x)
}

// addPoint adds q to p.
func (p *Point) addPoint(q *Point) {
	var addend cachedPoint
	var sum completedPoint
	addend.setExtended(q)
	sum.setSum(p, &addend, 0)
	p.setCompleted(&sum)
}

// doublePoint multiplies p by 2^count, for a positive count.
func (p *Point) doublePoint(count uint) {
	var double completedPoint
	for range count {
		double.setDouble(p)
		p.setProjective(&double)
	}
	fp.Mul(&p.t, &double.x, &double.y)
}
