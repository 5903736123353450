package loadgen

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

// checker decides whether an answer is wrong.
type checker struct {
	verifier      *receipt.Verifier
	verifiedCount atomic.Int64

	mutex sync.Mutex
	// usedIndexes is a sparse bit set, 64 log indexes to a word: about 20 MB
	// after 40 million requests.
	usedIndexes map[uint64]uint64
}

func newChecker(verifier *receipt.Verifier) *checker {
	return &checker{verifier: verifier, usedIndexes: map[uint64]uint64{}}
}

// checkResult returns nil for a correct answer and for a retryable error, which
// is a miss but claims nothing false.
func (c *checker) checkResult(planned *plannedRequest, result client.Result) error {
	if result.Err != nil {
		if result.Err.IsRetryable() || (planned.kind == KindConflict && result.Err.Code == client.CodeRequestIDConflict) {
			return nil
		}
		return fmt.Errorf("unexpected refusal: %w", result.Err)
	}
	signed := result.Receipt
	switch {
	case signed == nil:
		return errors.New("result has neither a receipt nor an error")
	case planned.kind == KindConflict:
		return fmt.Errorf("a second message got a receipt at index %d, after the first at index %d", signed.Proof.Index, planned.index)
	case signed.RequestID != planned.RequestID || signed.KeyID != planned.KeyID || !bytes.Equal(signed.Message, planned.Message):
		return fmt.Errorf("receipt for request_id %q and key_id %q does not match the request", signed.RequestID, signed.KeyID)
	case planned.kind == KindRetry && signed.Proof.Index != planned.index:
		return fmt.Errorf("retry has index %d, expected %d", signed.Proof.Index, planned.index)
	case planned.kind == KindFresh && !c.claimIndex(signed.Proof.Index):
		return fmt.Errorf("index %d also belongs to another request", signed.Proof.Index)
	case planned.isSampled:
		c.verifiedCount.Add(1)
		if err := c.verifier.Verify(signed); err != nil {
			return fmt.Errorf("invalid receipt: %w", err)
		}
	}
	return nil
}

// claimIndex reports whether index was unused.
func (c *checker) claimIndex(index uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	word, bit := c.usedIndexes[index/64], uint64(1)<<(index%64)
	c.usedIndexes[index/64] = word | bit
	return word&bit == 0
}
