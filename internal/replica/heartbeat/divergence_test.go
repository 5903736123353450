package heartbeat

import (
	"bytes"
	"errors"
	"testing"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

func TestOnlyThreeEqualConflictingHeadsAreDivergence(t *testing.T) {
	buildHead := func(height, size uint64, rootByte byte) *wire.TreeHead {
		return &wire.TreeHead{Height: height, Size: size, Root: bytes.Repeat([]byte{rootByte}, 32)}
	}
	own, otherRoot, otherSize := buildHead(5, 10, 0), buildHead(5, 10, 1), buildHead(5, 11, 0)
	unknownHeight, shortRoot := buildHead(5+retainedHeadCount, 10, 1), &wire.TreeHead{Height: 5, Size: 10, Root: []byte{1}}
	for name, test := range map[string]struct {
		reports    []*wire.TreeHead // of parties 2, 3 and so on
		isDiverged bool
	}{
		"three other roots":     {[]*wire.TreeHead{otherRoot, own, otherRoot, otherRoot}, true},
		"three other sizes":     {[]*wire.TreeHead{otherSize, otherSize, otherSize}, true},
		"two of each":           {[]*wire.TreeHead{otherRoot, otherRoot, otherSize, otherSize, own, own}, false},
		"different heights":     {[]*wire.TreeHead{otherRoot, otherRoot, buildHead(6, 10, 1)}, false},
		"a height not applied":  {[]*wire.TreeHead{unknownHeight, unknownHeight, unknownHeight}, false},
		"malformed and missing": {[]*wire.TreeHead{shortRoot, shortRoot, shortRoot, nil}, false},
	} {
		exchange := New(1, nil)
		exchange.AddHead(5, 10, [32]byte{})
		exchange.AddHead(6, 10, [32]byte{})
		var err error
		for range 3 { // A repeated report counts once.
			for index, report := range test.reports {
				err = errors.Join(err, exchange.heads.compareHead(protocol.PartyID(index+2), report))
			}
		}
		if errors.Is(err, ErrDiverged) != test.isDiverged {
			t.Errorf("%s: error is %v, expected divergence %t", name, err, test.isDiverged)
		}
	}
}
