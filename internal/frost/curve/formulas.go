package curve

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// The formulas in this file are those of Hisil, Wong, Carter and Dawson,
// "Twisted Edwards Curves Revisited", for a = −1. They are complete: they hold
// for all curve points, and have no branch. The curve library has them too, but
// does not export the intermediate forms that tables need.

// curveD is the curve's constant d = −121665/121666, and curveD2 is 2d.
var (
	curveD = func() *field.Element {
		d := new(field.Element).Mult32(fieldOne, 121666)
		return d.Negate(d.Mult32(d.Invert(d), 121665))
	}()
	curveD2 = new(field.Element).Add(curveD, curveD)
)

// extendedPoint is the point (x/z, y/z), with t = xy/z.
type extendedPoint struct{ x, y, z, t field.Element }

// completedPoint is the point (x/denominators[0], y/denominators[1]): the result
// of an addition or a doubling, before its last multiplications.
type completedPoint struct {
	x, y         field.Element
	denominators [2]field.Element
}

// cachedPoint is an addend. Its negation has sumAndDifference reversed and −t2d.
type cachedPoint struct {
	sumAndDifference [2]field.Element // y + x and y − x
	z2, t2d          field.Element
}

// affineAddend is a cachedPoint that is scaled to z2 = 1, which saves a
// multiplication in each addition.
type affineAddend struct{ sum, difference, t2d field.Element }

func newExtendedIdentity() extendedPoint { return extendedPoint{y: *fieldOne, z: *fieldOne} }

func (p *extendedPoint) setPoint(point *edwards25519.Point) {
	x, y, z, t := point.ExtendedCoordinates()
	p.x, p.y, p.z, p.t = *x, *y, *z, *t
}

// storePoint sets point to p. The library checks the curve equation, so an
// arithmetic or memory fault stops the process.
func (p *extendedPoint) storePoint(point *edwards25519.Point) {
	if _, err := point.SetExtendedCoordinates(&p.x, &p.y, &p.z, &p.t); err != nil {
		panic("curve: a computed point is not on the curve")
	}
}

// setProjective sets all coordinates but t, which a doubling does not read.
func (p *extendedPoint) setProjective(c *completedPoint) {
	p.x.Multiply(&c.x, &c.denominators[1])
	p.y.Multiply(&c.y, &c.denominators[0])
	p.z.Multiply(&c.denominators[0], &c.denominators[1])
}

func (p *extendedPoint) setCompleted(c *completedPoint) {
	p.setProjective(c)
	p.t.Multiply(&c.x, &c.y)
}

func (q *cachedPoint) setExtended(p *extendedPoint) {
	q.sumAndDifference[0].Add(&p.y, &p.x)
	q.sumAndDifference[1].Subtract(&p.y, &p.x)
	q.z2.Add(&p.z, &p.z)
	q.t2d.Multiply(&p.t, curveD2)
}

// setDouble sets c to 2p.
func (c *completedPoint) setDouble(p *extendedPoint) {
	var xx, yy, zz, sum field.Element
	sum.Add(&p.x, &p.y)
	xx.Square(&p.x)
	yy.Square(&p.y)
	zz.Square(&p.z)
	sum.Square(&sum)
	c.y.Add(&yy, &xx)
	c.denominators[0].Subtract(&yy, &xx)
	zz.Add(&zz, &zz)
	c.x.Subtract(&sum, &c.y)
	c.denominators[1].Subtract(&zz, &c.denominators[0])
}

// setSum sets c to p + q if sign is 0, and to p − q if it is 1. Memory addresses
// depend on sign, so it must be public.
func (c *completedPoint) setSum(p *extendedPoint, q *cachedPoint, sign uint16) {
	var sum, difference, tt, zz field.Element
	sum.Add(&p.y, &p.x)
	difference.Subtract(&p.y, &p.x)
	tt.Multiply(&p.t, &q.t2d)
	zz.Multiply(&p.z, &q.z2)
	sum.Multiply(&sum, &q.sumAndDifference[sign&1])
	difference.Multiply(&difference, &q.sumAndDifference[^sign&1])
	c.denominators[sign&1].Add(&zz, &tt)
	c.denominators[^sign&1].Subtract(&zz, &tt)
	c.x.Subtract(&sum, &difference)
	c.y.Add(&sum, &difference)
}

// addAffine adds q to p if sign is 0, and subtracts it if sign is 1, in constant
// time. It overwrites q.
func (p *extendedPoint) addAffine(q *affineAddend, sign int) {
	var sum, difference, tt field.Element
	var c completedPoint
	q.sum.Swap(&q.difference, sign)
	sum.Add(&p.y, &p.x)
	difference.Subtract(&p.y, &p.x)
	tt.Multiply(&p.t, &q.t2d)
	sum.Multiply(&sum, &q.sum)
	difference.Multiply(&difference, &q.difference)
	c.denominators[0].Add(&p.z, &tt)
	c.denominators[1].Subtract(&p.z, &tt)
	c.denominators[0].Swap(&c.denominators[1], sign)
	c.x.Subtract(&sum, &difference)
	c.y.Add(&sum, &difference)
	p.setCompleted(&c)
}
