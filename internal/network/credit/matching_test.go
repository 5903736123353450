package credit

import (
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
