package sdk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestHeadOfAnIdleLogGetsNewCosignatures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := newHeadCache("origin", nil)
		first := cache.getHead(1, [32]byte{})
		time.Sleep(maxHeadAge - time.Millisecond)
		if cache.getHead(1, [32]byte{}) != first {
			t.Error("a recent head was not shared")
		}
		time.Sleep(time.Millisecond)
		if second := cache.getHead(1, [32]byte{}); second == first || cache.getHead(1, [32]byte{}) != second {
			t.Error("an old head was not replaced")
		}
	})
}
