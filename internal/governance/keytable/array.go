package keytable

import "sync/atomic"

const arrayChunkLength = 1 << 12

// array grows without moving its elements. One goroutine may call grow while others call get.
type array[Element any] struct {
	chunks atomic.Pointer[[]*[arrayChunkLength]Element]
}

func (a *array[Element]) get(index uint32) *Element {
	return &(*a.chunks.Load())[index/arrayChunkLength][index%arrayChunkLength]
}

// grow makes the indexes below length valid.
func (a *array[Element]) grow(length int) {
	var chunks []*[arrayChunkLength]Element
	if current := a.chunks.Load(); current != nil {
		chunks = *current
	}
	for len(chunks)*arrayChunkLength < length {
		chunks = append(chunks, new([arrayChunkLength]Element))
		a.chunks.Store(new(chunks))
	}
}
