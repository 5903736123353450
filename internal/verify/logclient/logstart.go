package logclient

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// LogStart says under which rules a log got its first request.
type LogStart struct {
	// HasEarlyRequests means that a request precedes the rules of block version 5.
	HasEarlyRequests bool
	// Version5Index is the entry that starts those rules. It is 0 with HasEarlyRequests.
	Version5Index uint64
}

type logStartCache struct {
	mutex sync.Mutex
	start *LogStart // nil until FindLogStart has succeeded
}

// FindLogStart reads the tree of checkpoint up to the first request or the rules of block version 5. It keeps the result.
func (c *Client) FindLogStart(ctx context.Context, checkpoint receipt.Checkpoint) (LogStart, error) {
	c.logStart.mutex.Lock()
	defer c.logStart.mutex.Unlock()
	if c.logStart.start == nil {
		start, err := c.readLogStart(ctx, checkpoint)
		if err != nil {
			return LogStart{}, err
		}
		c.logStart.start = &start
	}
	return *c.logStart.start, nil
}

func (c *Client) readLogStart(ctx context.Context, checkpoint receipt.Checkpoint) (LogStart, error) {
	tree, err := c.OpenTree(ctx, checkpoint, Sources{})
	if err != nil {
		return LogStart{}, err
	}
	for bundleIndex, index := uint64(0), uint64(0); index < checkpoint.Size; bundleIndex++ {
		entries, err := tree.FetchBundle(ctx, bundleIndex)
		if err != nil {
			return LogStart{}, err
		}
		for _, entry := range entries {
			if bytes.HasPrefix(entry, []byte{receipt.TypeRequest}) {
				return LogStart{HasEarlyRequests: true}, nil
			}
			if startsVersion5(entry) {
				return LogStart{Version5Index: index}, nil
			}
			index++
		}
	}
	return LogStart{}, fmt.Errorf("the log of size %d has no request", checkpoint.Size)
}

// startsVersion5 is also true for the entry of any later rules.
func startsVersion5(entry []byte) bool {
	return len(entry) > receipt.EntryHeaderSize && entry[0] == receipt.TypeRules && entry[receipt.EntryHeaderSize] >= protocol.BlockVersion5
}
