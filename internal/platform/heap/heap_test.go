package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"testing/synctest"
)

func TestMemoryLimitReducesHeapGrowthOnlyToItsMinimum(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer runtime.KeepAlive(make([]byte, 512<<20))
	for _, test := range []struct {
		limit                  int64
		minPercent, maxPercent uint64
	}{{1 << 20, 110, 100 + minHeapGrowthPercent}, {GatewayMemoryLimit, 190, 210}} {
		synctest.Test(t, func(t *testing.T) {
			debug.FreeOSMemory() // Free pages above the limit would lower the goal until they are released.
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go MaintainMemoryLimit(ctx, test.limit)
			synctest.Wait()
			samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
			metrics.Read(samples)
			if percent := 100 * samples[0].Value.Uint64() / samples[1].Value.Uint64(); percent < test.minPercent || percent > test.maxPercent {
				t.Errorf("limit %d: the heap's goal is %d%% of the live heap, expected %d%% to %d%%", test.limit, percent, test.minPercent, test.maxPercent)
			}
		})
	}
}
