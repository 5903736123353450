package credit

import (
	"testing"
	"time"
)

func TestFewSmallEnvelopesAtALaggingPartyAreNoOverdraft(t *testing.T) {
	window, now := new(Window), time.Unix(1000, 0)
	for submitterID := range 40 {
		window.AddClient(string(rune(submitterID))).OpenTicket(now, MaxCallCost, 0)
	}
	quiet := window.AddClient("quiet")
	abandonEnvelopes := func(count int) {
		for range count {
			ticket := quiet.OpenTicket(now, 1, 300)
			ticket.MarkAbandoned()
			ticket.Close(now, true)
		}
		quiet.ComputeGrant(now, Demand{})
	}
	if abandonEnvelopes(10); quiet.IsOverdrawn(now) {
		t.Error("the client is overdrawn after 10 small envelopes, expected it not to be")
	}
	if abandonEnvelopes(100); !quiet.IsOverdrawn(now) {
		t.Error("the client is not overdrawn after 110 small envelopes, expected it to be")
	}
}
