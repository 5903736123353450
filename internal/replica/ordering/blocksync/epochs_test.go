package blocksync

import (
	"testing"

	"github.com/purlane/custody/internal/protocol"
)

func TestBlocksBelowTheSwitchNeedEarlierViews(t *testing.T) {
	chain := newTestChain(4, 1)
	blocks := chain.encodeBlocks(func(height uint64) bool { return height == 4 })
	for switchView, isValid := range map[uint64]bool{3: false, 4: false, 5: true} {
		current := &segment{verify: chain.verifyCertificate, lastSwitch: protocol.Switch{Height: 5, View: switchView}, nextHeight: 1}
		if _, err := current.appendBlocks(blocks); (err == nil) != isValid {
			t.Errorf("view 4 below a switch in view %d has error %v, expected validity %t", switchView, err, isValid)
		}
	}
}
