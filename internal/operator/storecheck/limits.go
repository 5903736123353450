package storecheck

import (
	"context"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
)

// CheckLimits replays the log with its private messages, and returns an error if a
// request exceeds a spending limit. skippedCount is the number of requests under a
// limit whose messages the store does not hold.
func CheckLimits(ctx context.Context, store *storage.Store) (skippedCount uint64, err error) {
	var index uint64
	reader := store.NewReader(ctx, storage.ReachBackground)
	checker := governance.Checker{ReadMessage: func() ([]byte, error) {
		records, err := reader.ReadRecords([]uint64{index})
		if err != nil {
			return nil, err
		}
		return records[0].Attachment[receipt.SaltSize:], nil
	}}
	for ; index < store.GetSize() && ctx.Err() == nil; index++ {
		entry, err := reader.ReadEntry(index)
		if err == nil {
			err = checker.CheckEntry(entry)
		}
		if errors.Is(err, storage.ErrMessageUnavailable) {
			skippedCount++
		} else if err != nil {
			return 0, fmt.Errorf("entry %d: %w", index, err)
		}
	}
	return skippedCount, ctx.Err()
}
