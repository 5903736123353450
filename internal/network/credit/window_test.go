package credit

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

// The queue model in package sdk tests the window together with the clients' admission.

var (
	startTime  = time.Unix(1000, 0)
	highDemand = Demand{Cost: 1e6}
)

func TestDivisionIsMaxMinFair(t *testing.T) {
	for _, test := range []struct{ demands, expected []float64 }{
		{[]float64{0, 0, 0}, []float64{30, 30, 30}},
		{[]float64{60, 0, 0}, []float64{70, 10, 10}},
		{[]float64{500, 10, 50}, []float64{40, 10, 40}},
	} {
		if shares := divideFairly(90, test.demands); !slices.Equal(shares, test.expected) {
			t.Errorf("the demands %v got %v, expected %v", test.demands, shares, test.expected)
		}
	}
}

// stageTimes holds the duration of each stage of a submission. commit includes apply, and link is the
// delay of the pings. release follows this party's answer, as the client's wait for another party does.
type stageTimes struct{ intake, commit, apply, signing, link, release time.Duration }

// runSubmissions opens an envelope of 500 requests every 50 ms for 3 s, and returns the time of the last event.
func runSubmissions(client *Client, times stageTimes) (now time.Time) {
	const step, stepCount = 10 * time.Millisecond, 300
	tickets := make(map[time.Time]*Ticket)
	for i := range stepCount {
		now = startTime.Add(time.Duration(i) * step)
		if i%5 == 0 {
			client.ComputeGrant(now, Demand{LinkDelay: times.link})
			tickets[now] = client.OpenTicket(now, 500, 150_000)
			tickets[now].MarkSubmitted(now, times.intake)
			tickets[now].OpenJob()
		}
		if ticket := tickets[now.Add(-times.commit)]; ticket != nil {
			ticket.MarkCommitted(now, times.apply)
		}
		if ticket := tickets[now.Add(-times.commit-times.signing)]; ticket != nil {
			ticket.CloseJob(now, ticket.openedAt)
		}
		if ticket := tickets[now.Add(-times.commit-times.signing-times.release)]; ticket != nil {
			ticket.Close(now, true)
		}
	}
	return now
}

func TestWindowFollowsQueueingDelayAndNotCommitTime(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		times       stageTimes
		isSaturated bool
	}{
		"slow disks":           {stageTimes{commit: 1200 * ms}, false},
		"another party stalls": {stageTimes{commit: 100 * ms, signing: 10 * ms, release: 400 * ms}, false},
		"queue at the signers": {stageTimes{commit: 100 * ms, signing: 900 * ms}, true},
		"queue at the chain":   {stageTimes{commit: 1200 * ms, apply: 1100 * ms}, true},
		"full link":            {stageTimes{link: 270 * ms, commit: 1200 * ms}, true},
		"starved replica":      {stageTimes{intake: 55 * ms, commit: 1200 * ms}, true},
	} {
		client := new(Window).AddClient("backend")
		grant := client.ComputeGrant(runSubmissions(client, test.times), Demand{Cost: highDemand.Cost, LinkDelay: test.times.link})
		if openCost := client.openedCost - client.closedCost; grant.IsSaturated != test.isSaturated || grant.Limit < openCost != test.isSaturated {
			t.Errorf("%s: got %+v for %.0f open credits, expected fewer credits only if saturated is %t", name, grant, openCost, test.isSaturated)
		}
	}
}

func TestModerateWaitForProcessorsDoesNotShrinkTheGrant(t *testing.T) {
	client := new(Window).AddClient("backend")
	now := runSubmissions(client, stageTimes{intake: 30 * time.Millisecond, commit: 700 * time.Millisecond, signing: 100 * time.Millisecond})
	if grant, openCost := client.ComputeGrant(now, highDemand), client.openedCost-client.closedCost; grant.Limit < openCost {
		t.Errorf("got %+v, expected at least the %.0f open credits", grant, openCost)
	}
}

func TestQuickCommitsOfLargeEnvelopesAreNoSaturation(t *testing.T) {
	const ms = time.Millisecond
	client := new(Window).AddClient("backend")
	times := stageTimes{intake: 3 * ms, link: 30 * ms, commit: 100 * ms, signing: 60 * ms}
	now, demand := runSubmissions(client, times), Demand{Cost: highDemand.Cost, LinkDelay: times.link}
	if grant := client.ComputeGrant(now, demand); grant.IsSaturated {
		t.Errorf("got %+v at a latency of 160 ms, expected no saturation", grant)
	}
	large := client.window.AddClient("other").OpenTicket(now, 10_000, 0)
	large.MarkSubmitted(now, times.intake)
	large.MarkCommitted(now, 0)
	large.Close(now, true)
	if grant := client.ComputeGrant(now, demand); grant.IsSaturated {
		t.Errorf("got %+v after a delivery of 10,000 requests, expected no saturation", grant)
	}
	// The same link delay and intake time are a saturation if the commit wait confirms them.
	times.commit, client = 700*ms, new(Window).AddClient("backend")
	if grant := client.ComputeGrant(runSubmissions(client, times), demand); !grant.IsSaturated {
		t.Errorf("got %+v at a commit wait of 700 ms, expected saturation", grant)
	}
}

func TestClientsThatStartTogetherShareOneWindow(t *testing.T) {
	var w Window
	clients := []*Client{w.AddClient("a"), w.AddClient("b"), w.AddClient("b")}
	for _, client := range clients {
		client.ComputeGrant(startTime, highDemand)
	}
	now := startTime.Add(divisionInterval)
	for i, expected := range []float64{minWindow / 2, minWindow / 4, minWindow / 4} {
		if limit := clients[i].ComputeGrant(now, highDemand).Limit; limit != expected+EnvelopeCost {
			t.Errorf("client %d got %v credits, expected %v and one envelope", i, limit, expected)
		}
	}
	clients[1].Close()
	clients[2].Close()
	if status, expected := w.GetStatus(now.Add(divisionInterval)), (Status{TotalLimit: minWindow + EnvelopeCost, BusyCount: 1}); status != expected {
		t.Errorf("got %+v for the last client, expected %+v", status, expected)
	}
}

func TestOnlyAnOverdraftBesideASaturatedClientYields(t *testing.T) {
	// With a longer signing time, the other client would overdraw its own grant.
	for _, signingTime := range []time.Duration{0, 500 * time.Millisecond} {
		var w Window
		other, flooder := w.AddClient("other"), w.AddClient("flooder")
		now := runSubmissions(other, stageTimes{commit: 100 * time.Millisecond, signing: signingTime})
		var tickets []*Ticket
		for range 100 {
			tickets = append(tickets, flooder.OpenTicket(now, 500, 150_000))
		}
		const callEnvelopeCount = 30
		last := tickets[len(tickets)-1]
		if tickets[callEnvelopeCount].MustYield(now) || last.MustYield(now) != (signingTime > 0) {
			t.Errorf("beside a signing time of %v, the end of the largest call yields: %t, and the last ticket: %t",
				signingTime, tickets[callEnvelopeCount].MustYield(now), last.MustYield(now))
		}
		for _, earlier := range tickets[:len(tickets)-callEnvelopeCount] {
			earlier.Close(now, true)
		}
		if last.MustYield(now) {
			t.Error("the last ticket yields after most earlier ones have ended")
		}
	}
}

func TestOverdraftYieldsWhileItsOwnClientBecomesSaturated(t *testing.T) {
	var w Window
	other, flooder := w.AddClient("other"), w.AddClient("flooder")
	// The sample of the processors' delay does not decay before its time.
	other.OpenTicket(startTime, 1, 1).MarkSubmitted(startTime.Add(-time.Minute), 0)
	other.OpenTicket(startTime, 1, 1).MarkSubmitted(startTime.Add(time.Hour), time.Minute)
	flooder.OpenTicket(startTime, 10*MaxCallCost, 0).MarkSubmitted(startTime, 0)
	last := flooder.OpenTicket(startTime, 1, 1)
	for elapsed := time.Duration(0); elapsed < time.Second; elapsed += time.Millisecond {
		if !last.MustYield(startTime.Add(elapsed)) {
			t.Fatalf("the ticket does not yield after %v, although the other client is saturated", elapsed)
		}
	}
}

func TestOnlyAnExcessiveDemandAtAStarvedPartyLowersTheGrant(t *testing.T) {
	for _, intake := range []time.Duration{0, 60 * time.Millisecond} {
		client := new(Window).AddClient("backend")
		now := runSubmissions(client, stageTimes{intake: intake, commit: 700 * time.Millisecond})
		limit := client.ComputeGrant(now, highDemand).Limit
		excessiveLimit := client.ComputeGrant(now, Demand{Cost: highDemand.Cost, IsExcessive: true}).Limit
		if excessiveLimit < limit != (intake > 0) {
			t.Errorf("an intake of %v gave %.0f credits, and %.0f for an excessive demand, expected fewer only with a wait for processors", intake, limit, excessiveLimit)
		}
	}
}

func TestClientsThatIgnoreTheirGrantsShareOneTolerance(t *testing.T) {
	const clientCount, envelopeCount, requestCount = 40, 30, 500
	var w Window
	var tickets []*Ticket
	for i := range clientCount {
		client := w.AddClient(string(rune('A' + i)))
		for range envelopeCount {
			tickets = append(tickets, client.OpenTicket(startTime, requestCount, 150_000))
		}
	}
	submittedCount := len(slices.DeleteFunc(tickets, func(ticket *Ticket) bool { return ticket.MustYield(startTime) }))
	if maxCount := clientCount + (MaxCallCost+2*minWindow)/requestCount; submittedCount < clientCount || submittedCount > maxCount {
		t.Errorf("%d envelopes need not yield, expected %d to %d", submittedCount, clientCount, maxCount)
	}
}

func TestOldEnvelopesAreNoOverdraft(t *testing.T) {
	var w Window
	w.AddClient("flooder").OpenTicket(startTime, 10*MaxCallCost, 0)
	client := w.AddClient("retrying")
	old, fresh := client.OpenTicket(startTime, 2*MaxCallCost, 0), client.OpenTicket(startTime, 1, 1)
	if !fresh.MustYield(startTime) || !client.IsOverdrawn(startTime) {
		t.Fatal("the client does not overdraw its grant before its envelope is marked as old")
	}
	old.MarkOld()
	if fresh.MustYield(startTime) || client.IsOverdrawn(startTime) {
		t.Error("an old envelope counts as an overdraft")
	}
}

func TestSubmissionsThatTimeOutAreNoThroughput(t *testing.T) {
	client := new(Window).AddClient("backend")
	stalled, end := client.OpenTicket(startTime, MaxCallCost, 0), startTime.Add(9*time.Second)
	stalled.MarkSubmitted(startTime, 0)
	yielded := client.OpenTicket(end.Add(-time.Second), MaxCallCost, 0)
	stalled.Close(end, true)
	yielded.Close(end, true)
	if rate := client.throughput.getRate(end); rate != 0 {
		t.Errorf("the rate is %.0f credits a second, expected 0", rate)
	}
}

// addBusyClients adds clients that state a demand at now.
func addBusyClients(w *Window, now time.Time, count int) {
	for i := range count {
		w.AddClient(strconv.Itoa(i)).ComputeGrant(now, Demand{Cost: 1})
	}
}

func TestEnvelopeGapOfManyClientsFollowsTheWaitForProcessors(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		times          stageTimes
		minGap, maxGap time.Duration
	}{
		"idle":              {stageTimes{commit: 80 * ms}, 50 * ms, 50 * ms},
		"busy replica":      {stageTimes{intake: 2 * ms, apply: 10 * ms, commit: 120 * ms}, 90 * ms, 110 * ms},
		"busy signer":       {stageTimes{commit: 80 * ms, signing: 80 * ms}, 150 * ms, 170 * ms},
		"saturated replica": {stageTimes{intake: 12 * ms, commit: 300 * ms}, MaxEnvelopeGap, MaxEnvelopeGap},
		"slow disks":        {stageTimes{commit: 600 * ms}, 290 * ms, 310 * ms},
	} {
		w := new(Window)
		addBusyClients(w, startTime, 400)
		client := w.AddClient("backend")
		if gap := client.ComputeGrant(runSubmissions(client, test.times), Demand{}).EnvelopeGap; gap < test.minGap || gap > test.maxGap {
			t.Errorf("%s: got a gap of %v, expected %v to %v", name, gap, test.minGap, test.maxGap)
		}
	}
}

func TestGrantsInAStallFitThePartysMemory(t *testing.T) {
	const clientCount, rate = 400, 250
	w, now := new(Window), startTime
	var clients []*Client
	for i := range clientCount {
		client := w.AddClient(strconv.Itoa(i % 16))
		client.OpenTicket(now, 20, 0).MarkSubmitted(now, 0)
		client.throughput.rate, clients = rate, append(clients, client)
	}
	for now = startTime; now.Before(startTime.Add(3 * time.Second)); now = now.Add(time.Second) {
		for _, client := range clients {
			client.ComputeGrant(now, Demand{Cost: rate})
		}
	}
	if total, limit := w.GetStatus(now).TotalLimit, maxWindow+clientCount*EnvelopeCost+1.0; total > limit {
		t.Errorf("the grants add up to %.0f, expected at most %.0f", total, limit)
	}
}

func TestGrantsOfFastAndOfNewClientsFitThePartysMemory(t *testing.T) {
	const clientCount, rate, maxTotal = 8, 50_000, 150_000
	w, now := new(Window), startTime
	var clients []*Client
	for i := range clientCount {
		client := w.AddClient(strconv.Itoa(i))
		client.OpenTicket(now, 20, 0).MarkSubmitted(now, 0)
		// Half of the clients have most of the throughput. Only the others demand shared credits.
		client.throughput.rate = rate
		if i < clientCount/2 {
			client.throughput.rate, client.latencies.lastingCommitTime = 4*rate, time.Second
		}
		clients = append(clients, client)
	}
	for ; now.Before(startTime.Add(3 * time.Second)); now = now.Add(time.Second) {
		for _, client := range clients {
			client.ComputeGrant(now, Demand{Cost: rate})
		}
	}
	if total := w.GetStatus(now).TotalLimit - clientCount*EnvelopeCost; total < maxWindow || total > maxTotal+1 {
		t.Errorf("the grants add up to %.0f, expected %d to %d", total, maxWindow, maxTotal)
	}
}

func TestOnlyAQueueAtThePartyLimitsTheRoundTripOfADistantClient(t *testing.T) {
	const ms, distantRoundTrip = time.Millisecond, 400 * time.Millisecond
	for name, test := range map[string]struct {
		times     stageTimes
		isLimited bool
	}{
		"own link":    {stageTimes{commit: 100 * ms, signing: 10 * ms, link: 600 * ms, release: 600 * ms}, false},
		"shared link": {stageTimes{commit: 900 * ms, signing: 10 * ms, link: 200 * ms, release: 200 * ms}, true},
		"signers":     {stageTimes{commit: 100 * ms, signing: 600 * ms, release: 10 * ms}, true},
	} {
		w := new(Window)
		near, distant := w.AddClient("near"), w.AddClient("distant")
		now := runSubmissions(near, test.times)
		isSaturated := near.ComputeGrant(now, Demand{Cost: 1000, RoundTrip: 2 * ms, LinkDelay: test.times.link}).IsSaturated
		distant.ComputeGrant(now.Add(divisionInterval), Demand{Cost: 1000, RoundTrip: distantRoundTrip})
		if roundTrip := distant.getRoundTrip(); !isSaturated || (roundTrip < distantRoundTrip) != test.isLimited {
			t.Errorf("%s: the distant round trip counts as %v, and the near client's isSaturated is %t", name, roundTrip, isSaturated)
		}
	}
}
