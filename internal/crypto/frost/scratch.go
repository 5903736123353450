package frost

import (
	"fmt"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/curve/freelist"
)

// scratch holds the public temporaries of one batch.
type scratch struct {
	// elements has the points that the witnesses of a signing package stand for.
	elements []byte
	scalars  []curve.Scalar
}

var scratches freelist.List[scratch]

// acquireScratch returns a value that the caller passes to scratches.Put.
func acquireScratch(itemCount int) *scratch {
	s := scratches.Get()
	freelist.ResizeSlice(&s.elements, itemCount*packageItemSize)
	freelist.ResizeSlice(&s.scalars, itemCount)
	return s
}

// locateColumn locates one point of each item, in a signing package or in its elements.
func locateColumn(points []byte, pointIndex int) curve.LocatePoint {
	return func(index int) *curve.Affine { return getPoint(points, index, pointIndex) }
}

func getPoint(points []byte, itemIndex, pointIndex int) *curve.Affine {
	return (*curve.Affine)(points[itemIndex*packageItemSize+pointIndex*curve.AffineSize:])
}

// setElements sets the columns from firstIndex to lastIndex to the points that have the witnesses of signingPackage.
func (s *scratch) setElements(signingPackage []byte, firstIndex, lastIndex int) error {
	for pointIndex := firstIndex; pointIndex <= lastIndex; pointIndex++ {
		if itemIndex, err := curve.ClearCofactors(len(s.scalars), locateColumn(s.elements, pointIndex), locateColumn(signingPackage, pointIndex)); err != nil {
			return fmt.Errorf("item %d, point %d: %w", itemIndex, pointIndex, err)
		}
	}
	return nil
}
