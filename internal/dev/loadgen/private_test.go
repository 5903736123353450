package loadgen

import (
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// unusedPayoutTarget makes a workload build records.
type unusedPayoutTarget struct{ PayoutTarget }

func TestPrivateFractionIsMetAndRetriesAndConflictsKeepTheirForm(t *testing.T) {
	var mutex sync.Mutex
	privateCounts, isPrivate := map[Kind]int{}, map[string]bool{}
	freshCount := 0
	report := runInVirtualTime(t, func(o *Options) {
		o.PrivateFraction, o.RetryFraction, o.ConflictFraction = 0.25, 0.1, 0.1
		o.OnResult = func(outcome Outcome) {
			mutex.Lock()
			defer mutex.Unlock()
			id := outcome.Request.RequestID
			if outcome.Kind == KindFresh {
				isPrivate[id] = receipt.IsPrivate(outcome.Request.Message)
				freshCount++
			}
			if _, isPayout, _ := receipt.CheckMessage(outcome.Request.Message, []byte(id), []byte(outcome.Request.KeyID)); isPayout != isPrivate[id] {
				t.Errorf("request %q of kind %d has message %q", id, outcome.Kind, outcome.Request.Message)
			} else if isPayout {
				privateCounts[outcome.Kind]++
			}
		}
	}, nil)
	if report.MissCount != 0 || privateCounts[KindFresh] != freshCount/4 || privateCounts[KindRetry] == 0 || privateCounts[KindConflict] == 0 {
		t.Errorf("got %d misses and private counts %v of %d fresh requests, expected no miss, a quarter and each kind", report.MissCount, privateCounts, freshCount)
	}
}

func TestPrivateRecordsAreValidAndNormalized(t *testing.T) {
	for _, usesUUIDs := range []bool{false, true} {
		generator := newWorkload(&Options{
			KeyIDs: []string{"a"}, PrivateFraction: 1, UsesUUIDs: usesUUIDs, PayoutTarget: unusedPayoutTarget{}, BlindingSecret: &config.BlindingSecret{ID: "00000000"},
		}, 0, 0)
		for range 500 {
			payout := assert.RequireValue(receipt.ParseRecord(generator.generateRequest().record))
			normalized := payout
			scheme.Normalize(&normalized)
			if err := scheme.Check(&payout); err != nil || normalized != payout {
				t.Fatalf("payout %+v is normalized to %+v, and has the error %v", payout, normalized, err)
			}
		}
	}
}

func TestKeyCountSpreadsTrafficWithoutAList(t *testing.T) {
	const keyCount, requestCount = 10_000_000, 20000
	generator := newWorkload(&Options{KeyPrefix: "m-", KeyCount: keyCount, MeanMessageSize: 1}, 0, 0)
	counts := map[int]int{}
	for range requestCount {
		number := assert.RequireValue(strconv.Atoi(strings.TrimPrefix(generator.generateRequest().KeyID, "m-")))
		if number >= keyCount {
			t.Fatalf("key number is %d, expected less than %d", number, keyCount)
		}
		counts[number]++
	}
	if counts[0] < requestCount/20 || len(counts) < requestCount/5 {
		t.Errorf("the first key has %d of %d requests, and %d keys have any", counts[0], requestCount, len(counts))
	}
}
