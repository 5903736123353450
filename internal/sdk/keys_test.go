package sdk

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

func TestQueryForAnUnknownKeyEndsWithItsLastSearch(t *testing.T) {
	cache := newKeyCache(new(connections), protocol.Digest{})
	first, second := keySearch{cache: cache}, keySearch{cache: cache}
	first.findKeys(time.Now(), []string{"shared", "own", "own"})
	first.findKeys(time.Now(), []string{"shared"})
	second.findKeys(time.Now(), []string{"shared"})
	first.closeSearch()
	if len(cache.queries) != 1 || cache.queries["shared"] == nil {
		t.Errorf("the queries are %v, expected only the one that the second search needs", cache.queries)
	}
	second.closeSearch()
	if len(cache.queries) != 0 {
		t.Errorf("the queries are %v, expected none", cache.queries)
	}
}
