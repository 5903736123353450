package idindex

import (
	"context"
	"errors"
	"math"
)

// runReader reads a run's pairs in order.
type runReader struct {
	source *run
	// head is the current pair. Its fingerprint is exhausted after the last one.
	head Pair
	// buffer holds a batch, of which pages is the rest. page is the current one, and pairs its rest.
	buffer, pages, page, pairs []byte
	nextPage                   uint64
}

const exhausted = math.MaxUint64

func newRunReader(source *run) runReader {
	return runReader{source: source, buffer: make([]byte, min(source.PageCount, pagesPerBatch)*pageSize)}
}

// readPage sets pairs to the next page, which must exist.
func (r *runReader) readPage(ctx context.Context) (err error) {
	if len(r.pages) == 0 {
		r.pages = r.buffer[:min(uint64(len(r.buffer)), (r.source.PageCount-r.nextPage)*pageSize)]
		if err := errors.Join(ctx.Err(), r.source.readPages(r.pages, r.nextPage)); err != nil {
			return r.source.checkRead(err)
		}
	}
	r.page, r.pages = r.pages[:pageSize], r.pages[pageSize:]
	r.pairs, err = r.source.verifyPage(r.page, r.nextPage)
	r.nextPage++
	return r.source.checkRead(err)
}

func (r *runReader) advanceHead(ctx context.Context) error {
	for {
		for len(r.pairs) > 0 {
			r.head, r.pairs = decodePair(r.pairs), r.pairs[pairSize:]
			if r.head.Index < r.source.End {
				return nil
			}
		}
		if r.nextPage == r.source.PageCount {
			r.head.Fingerprint = exhausted
			return nil
		}
		if err := r.readPage(ctx); err != nil {
			return err
		}
	}
}

// mergeReader is the pairSource of one or more runs.
type mergeReader struct {
	ctx     context.Context
	readers []runReader
}

func newMergeReader(ctx context.Context, sources []*run) (*mergeReader, error) {
	merged := &mergeReader{ctx: ctx}
	for i, source := range sources {
		merged.readers = append(merged.readers, newRunReader(source))
		if err := merged.readers[i].advanceHead(ctx); err != nil {
			return nil, err
		}
	}
	return merged, nil
}

func (m *mergeReader) takePair(within partition) (Pair, bool, error) {
	least := &m.readers[0]
	for i := 1; i < len(m.readers); i++ {
		if m.readers[i].head.Fingerprint < least.head.Fingerprint {
			least = &m.readers[i]
		}
	}
	pair := least.head
	if pair.Fingerprint == exhausted || !within.containsFingerprint(pair.Fingerprint) {
		return Pair{}, false, nil
	}
	return pair, true, least.advanceHead(m.ctx)
}
