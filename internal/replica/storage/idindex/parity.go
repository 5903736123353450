package idindex

import (
	"crypto/subtle"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
)

// In a run of version 3, each batch of pagesPerBatch pages, and the last, shorter one, is
// followed by parityPageCount pages. Parity page i is the XOR of the batch's pages whose number is
// i modulo parityPageCount. So a search continues after the loss of up to 8 KiB of
// consecutive pages, while the run is built again from the log, which can take hours.
const (
	parityPageCount = 8
	paritySize      = parityPageCount * pageSize
)

func (r *runInfo) getParitySize() int64 {
	if r.Salt == 0 {
		return 0
	}
	return paritySize
}

func (r *runInfo) getPageOffset(pageNumber uint64) int64 {
	return int64(pageNumber+1)*pageSize + int64(pageNumber/pagesPerBatch)*r.getParitySize()
}

// getBatch returns the pages [begin, end) of the batch of pageNumber, and the offset of their parity.
func (r *runInfo) getBatch(pageNumber uint64) (begin, end uint64, parityOffset int64) {
	begin = pageNumber / pagesPerBatch * pagesPerBatch
	end = min(begin+pagesPerBatch, r.PageCount)
	return begin, end, r.getPageOffset(end-1) + pageSize
}

func (r *runInfo) getTrailerOffset() int64 {
	_, _, parityOffset := r.getBatch(r.PageCount - 1)
	return parityOffset + r.getParitySize()
}

// addToParity adds a page to the parity pages of its batch.
func addToParity(parity, page []byte, pageNumber uint64) {
	sum := parity[pageNumber%parityPageCount*pageSize:][:pageSize]
	subtle.XORBytes(sum, sum, page)
}

// reconstructPage computes a page from its parity page and the other pages that this covers, and returns its pairs.
func (r *run) reconstructPage(page []byte, pageNumber uint64) ([]byte, error) {
	if r.getParitySize() == 0 {
		return nil, durable.NewCorruptError("%s has no parity pages", r.file.Name())
	}
	begin, end, parityOffset := r.getBatch(pageNumber)
	if err := durable.ReadAt(r.file, page, parityOffset+int64(pageNumber%parityPageCount)*pageSize); err != nil {
		return nil, err
	}
	other := make([]byte, pageSize)
	for number := begin + pageNumber%parityPageCount; number < end; number += parityPageCount {
		if number == pageNumber {
			continue
		}
		if err := durable.ReadAt(r.file, other, r.getPageOffset(number)); err != nil {
			return nil, err
		}
		subtle.XORBytes(page, page, other)
	}
	return r.verifyPage(page, pageNumber)
}

// verifyParity compares the stored parity of the batch that ends with pageNumber with expected.
func (r *run) verifyParity(expected []byte, pageNumber uint64) error {
	_, _, parityOffset := r.getBatch(pageNumber)
	stored := make([]byte, r.getParitySize())
	err := durable.ReadAt(r.file, stored, parityOffset)
	if err == nil && !slices.Equal(stored, expected[:len(stored)]) {
		err = durable.NewCorruptError("the parity at offset %d of %s differs from that of its pages", parityOffset, r.file.Name())
	}
	return r.checkRead(err)
}
