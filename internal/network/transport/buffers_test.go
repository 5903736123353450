package transport

import "testing"

func TestBorrowedBufferFitsItsSizeAndReturnsToItsPool(t *testing.T) {
	for size := minPooledSize; size <= maxPooledSize; size++ {
		pool, capacity := locatePool(size)
		if releasePool, _ := locatePool(capacity); releasePool != pool || capacity < size || capacity > size+size/4 {
			t.Fatalf("size %d has capacity %d, or that has another pool", size, capacity)
		}
	}
}
