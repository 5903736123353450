package curve

import (
	"bytes"
	"errors"
	"fmt"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// Sizes of the encodings, in bytes.
const (
	ScalarSize = 32
	// CompressedSize is the size of the RFC 8032 encoding of a point.
	CompressedSize = 32
	// AffineSize is the size of x ‖ y, which decodes without a square root.
	AffineSize = 64
)

var (
	identity = edwards25519.NewIdentityPoint()
	fieldOne = new(field.Element).One()

	errSmallOrder = errors.New("point has small order")
)

// Affine is the encoding x ‖ y of a point; both are canonical and little-endian.
type Affine [AffineSize]byte

func (a *Affine) getX() *fp.Elt { return (*fp.Elt)(a[:32]) }
func (a *Affine) getY() *fp.Elt { return (*fp.Elt)(a[32:]) }

// Compress returns the RFC 8032 encoding of the same point.
func (a *Affine) Compress() [CompressedSize]byte {
	compressed := [CompressedSize]byte(a[32:])
	compressed[31] |= a[0] << 7
	return compressed
}

// Encode is EncodeAll for one point.
func Encode(point *edwards25519.Point) Affine { return EncodeAll([]edwards25519.Point{*point})[0] }

// EncodeAll returns the encoding of each point of the curve library.
func EncodeAll(points []edwards25519.Point) []Affine {
	converted, encodings := make([]Point, len(points)), make([]Affine, len(points))
	for i := range points {
		converted[i].setPoint(&points[i])
	}
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	w.encodePoints(len(points), w.newPointLoader(converted), LocateInSlice(encodings))
	return encodings
}

// DecodeAffine sets point to the curve point, of any order, whose canonical encoding is data.
func DecodeAffine(point *edwards25519.Point, data *Affine) error {
	if !isCanonical(data.getX()) || !isCanonical(data.getY()) {
		return errNonCanonical
	}
	var x, y, t field.Element
	setCoordinate(&x, (*[32]byte)(data[:32]))
	setCoordinate(&y, (*[32]byte)(data[32:]))
	// Z is fixed here because SetExtendedCoordinates accepts Z = 0, and such a
	// value compares equal to every point.
	if _, err := point.SetExtendedCoordinates(&x, &y, fieldOne, t.Multiply(&x, &y)); err != nil {
		return errNotOnCurve
	}
	return nil
}

// DecodeAffineWitness sets witness to the point that data encodes, and element
// to 8·witness. On success element is in the prime-order subgroup and is not
// the identity.
func DecodeAffineWitness(witness, element *edwards25519.Point, data *Affine) error {
	if err := DecodeAffine(witness, data); err != nil {
		return err
	}
	return clearCofactor(element, witness)
}

// DecodeCompressedWitness sets element to 8 times the point that data encodes,
// with the guarantees of DecodeAffineWitness.
func DecodeCompressedWitness(element *edwards25519.Point, data []byte) error {
	if _, err := element.SetBytes(data); err != nil {
		return fmt.Errorf("decode witness: %w", err)
	}
	return clearCofactor(element, element)
}

// DecodeElement is DeserializeElement of RFC 9591, for a point that has no
// witness: it accepts only the canonical encoding of a point of prime order.
func DecodeElement(data []byte) (*edwards25519.Point, error) {
	element, err := new(edwards25519.Point).SetBytes(data)
	if err != nil {
		return nil, fmt.Errorf("decode element: %w", err)
	}
	if !bytes.Equal(element.Bytes(), data) {
		return nil, errors.New("element has a non-canonical encoding")
	}
	if IsIdentity(element) {
		return nil, errSmallOrder
	}
	// The scalar −1 is the integer L − 1, so the sum below is L·element.
	minusOne := new(edwards25519.Scalar).Negate(NewSmallScalar(1))
	multiple := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(minusOne, element, edwards25519.NewScalar())
	if !IsIdentity(multiple.Add(multiple, element)) {
		return nil, errors.New("element is outside the prime-order subgroup")
	}
	return element, nil
}

// IsIdentity reports whether point is the identity element.
func IsIdentity(point *edwards25519.Point) bool { return point.Equal(identity) == 1 }

func setCoordinate(coordinate *field.Element, data *[32]byte) {
	if _, err := coordinate.SetBytes(data[:]); err != nil {
		panic(err) // It fails only for a length other than 32.
	}
}

func clearCofactor(element, witness *edwards25519.Point) error {
	if IsIdentity(element.MultByCofactor(witness)) {
		return errSmallOrder
	}
	return nil
}
