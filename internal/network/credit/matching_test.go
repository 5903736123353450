package credit

import (
	"math"
	"testing"
	"time"
)

func TestGrantMatchesTheDeliveredWorkOfAClientWithoutDemand(t *testing.T) {
	// computeGrant returns an idle client's grant beside another that has about 1.2 s of its work in flight.
	computeGrant := func(otherDemand Demand, heldRequestCount int) (limit, otherRate, otherCost float64) {
		var window Window
		other, observer := window.AddClient("submitter"), window.AddClient("submitter")
		now := runSubmissions(other, stageTimes{commit: 100 * time.Millisecond, signing: 1100 * time.Millisecond})
		other.OpenTicket(now, heldRequestCount, 0)
		other.ComputeGrant(now, otherDemand)
		now = now.Add(divisionInterval)
		// The observer has had as many deliveries, so its gain is 1.
		observer.recentCost = other.recentCost
		return observer.ComputeGrant(now, highDemand).Limit, other.throughput.getRate(now), other.getDemandedCost()
	}
	matchedLimit, _, otherCost := computeGrant(Demand{}, 1)
	if matchedLimit < 0.8*otherCost || matchedLimit >= otherCost {
		t.Errorf("the grant is %.0f beside %.0f credits in flight, expected slightly less than that", matchedLimit, otherCost)
	}
	if limit, _, _ := computeGrant(highDemand, 1); limit >= matchedLimit {
		t.Errorf("the grant is %.0f beside a client that states its demand, expected less than %.0f", limit, matchedLimit)
	}
	if limit, otherRate, _ := computeGrant(Demand{}, 1_000_000); limit > otherRate*maxMatchedLatency.Seconds() {
		t.Errorf("the grant is %.0f beside a client that holds a submission open, expected at most its deliveries of %.0f a second for %s", limit, otherRate, maxMatchedLatency)
	}
}

// mixedOverload is an overload of one FIFO queue by a current and an earlier SDK.
type mixedOverload struct {
	// capacity is in envelopes a second.
	capacity int
	// The party counts the first commitTime of each envelope's latency as its commit, as on a full link.
	commitTime time.Duration
	// firstWindow is that of the earlier SDK until it has measured its throughput, and maxWindow stands for its demand.
	firstWindow, maxWindow float64
}

// countDeliveries returns the envelopes of each client that are delivered in 12 s.
func (o mixedOverload) countDeliveries() (currentCount, earlierCount int) {
	const step, minLatency, requestCount = 10 * time.Millisecond, 100 * time.Millisecond, 100
	var window Window
	current, earlier := window.AddClient("submitter"), window.AddClient("submitter")
	counts := make(map[*Client]int)
	var queue []*Ticket
	spareWork := 0.0
	for now := startTime; now.Sub(startTime) < 12*time.Second; now = now.Add(step) {
		for spareWork = min(spareWork, 1) + float64(o.capacity)*step.Seconds(); spareWork >= 1 && len(queue) > 0 && now.Sub(queue[0].openedAt) >= minLatency; spareWork-- {
			oldest := queue[0]
			oldest.MarkCommitted(oldest.openedAt.Add(min(now.Sub(oldest.openedAt), o.commitTime)), 0)
			oldest.CloseJob(now, oldest.openedAt)
			oldest.Close(now, true)
			queue, counts[oldest.client] = queue[1:], counts[oldest.client]+1
		}

		limits := map[*Client]float64{current: current.ComputeGrant(now, highDemand).Limit, earlier: o.firstWindow}
		if now.Sub(startTime) > 2*time.Second {
			// This is the rule of the SDK of 9c60989 at a saturated cluster.
			rate := max(earlier.throughput.getRate(now), 400)
			limits[earlier] = max(0.6*rate, min(0.85*earlier.ComputeLoadGain(now)*current.throughput.openCost, 1.2*rate))
		}
		limits[earlier] = min(limits[earlier], o.maxWindow)
		for _, client := range []*Client{current, earlier} {
			if client.throughput.openCost < limits[client] {
				opened := client.OpenTicket(now, requestCount, requestCount*400)
				opened.MarkSubmitted(now, 0)
				opened.OpenJob()
				queue = append(queue, opened)
			}
		}
	}
	return counts[current], counts[earlier]
}

func TestEarlierSDKGetsHalfOfAnOverloadedCluster(t *testing.T) {
	for _, capacity := range []int{15, 25, 40, 60} {
		for _, commitTime := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, toleratedCommitTime} {
			for _, firstWindow := range []float64{1200, 3600, 7200} {
				overload := mixedOverload{capacity, commitTime, firstWindow, math.Inf(1)}
				currentCount, earlierCount := overload.countDeliveries()
				if share := float64(earlierCount) / float64(currentCount+earlierCount); share < 0.42 || share > 0.58 {
					t.Errorf("%+v gave the earlier SDK %.2f of the deliveries, expected 0.42 to 0.58", overload, share)
				}
			}
		}
	}
}

func TestQuietEarlierSDKLeavesNoCapacityUnused(t *testing.T) {
	for _, commitTime := range []time.Duration{100 * time.Millisecond, time.Second} {
		overload := mixedOverload{capacity: 60, commitTime: commitTime, firstWindow: 1, maxWindow: 1}
		if currentCount, earlierCount := overload.countDeliveries(); currentCount+earlierCount < 12*overload.capacity*98/100 {
			t.Errorf("%+v gave %d and %d deliveries, expected 98%% of the capacity", overload, currentCount, earlierCount)
		}
	}
}
