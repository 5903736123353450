package frost

import (
	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/curve/freelist"
)

// scratch holds the public temporaries of one batch. points and encodings have one
// column for each point of a signing package, and a column has one value for each item.
type scratch struct {
	itemCount int
	points    []curve.Point
	encodings []curve.Affine
	scalars   []edwards25519.Scalar
}

var scratches freelist.List[scratch]

// acquireScratch returns a value that the caller passes to scratches.Put.
func acquireScratch(itemCount int) *scratch {
	s := scratches.Get()
	s.itemCount = itemCount
	freelist.ResizeSlice(&s.points, packagePointCount*itemCount)
	freelist.ResizeSlice(&s.encodings, packagePointCount*itemCount)
	freelist.ResizeSlice(&s.scalars, itemCount)
	return s
}

func (s *scratch) getColumn(pointIndex int) []curve.Point {
	return s.points[pointIndex*s.itemCount:][:s.itemCount]
}

func (s *scratch) getEncoding(pointIndex, itemIndex int) *curve.Affine {
	return &s.encodings[pointIndex*s.itemCount+itemIndex]
}

// setElements sets the columns from firstIndex to lastIndex to the points that have
// the given witnesses, and encodes them.
func (s *scratch) setElements(witnesses *scratch, firstIndex, lastIndex int) {
	start, end := firstIndex*s.itemCount, (lastIndex+1)*s.itemCount
	curve.ClearCofactors(s.points[start:end], witnesses.points[start:end])
	curve.EncodePoints(s.encodings[start:end], s.points[start:end])
}
