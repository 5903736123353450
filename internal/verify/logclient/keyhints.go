package logclient

import (
	"context"
	"math"
)

// ListUnverifiedKeys returns the first maxCount keys that one party lists, in activation order. It is for
// a caller that a wrong list cannot harm, and costs the parties less than a seventh of ListKeys.
func (c *Client) ListUnverifiedKeys(ctx context.Context, maxCount int) ([]ListedKey, error) {
	// A party that paces its responses is slow without being faulty, and a hedge would add to the load.
	return fetchFromAny(ctx, c, Sources{HedgeDelay: c.timeout}, func(ctx context.Context, source *party) ([]ListedKey, error) {
		return c.fetchKeyList(ctx, source, math.MaxUint64, maxCount)
	})
}
