// Package clusterstatus collects the parties' status reports and presents them
// to an operator. Any report may be a lie.
package clusterstatus

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
)

const (
	requestTimeout  = 3 * time.Second
	maxResponseSize = 1 << 20
)

// httpClient follows no redirect, so that a party cannot point the operator's
// machine at another host.
var httpClient = &http.Client{
	Timeout:       requestTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// PartyStatus is the answer of one party: a report or an error.
type PartyStatus struct {
	Party  protocol.PartyID `json:"party"`
	URL    string           `json:"public_url"`
	Report *status.Report   `json:"report,omitempty"`
	Error  string           `json:"error,omitempty"`
	// receivedAt is the time of the answer, which a silent party does not delay.
	receivedAt time.Time
}

// IsReady reports whether the party says that it has caught up and has a signer.
func (p *PartyStatus) IsReady() bool {
	return p.Report != nil && p.Report.Ready && p.Report.SignerCount > 0
}

// Cluster holds the answer of party i at index i-1.
type Cluster [protocol.PartyCount]PartyStatus

// FetchCluster asks all parties of membership for their reports, concurrently.
func FetchCluster(ctx context.Context, membership *protocol.Membership) *Cluster {
	var cluster Cluster
	var requests sync.WaitGroup
	for _, id := range protocol.AllParties.ListMembers() {
		party := &cluster[id-1]
		party.Party, party.URL = id, membership.GetParty(id).PublicURL
		requests.Go(func() {
			var err error
			if party.Report, err = FetchReport(ctx, party.URL, id); err != nil {
				party.Error = err.Error()
			}
			party.receivedAt = time.Now()
		})
	}
	requests.Wait()
	return &cluster
}

// FetchReport returns the report of party id, whose public log API is at publicURL.
func FetchReport(ctx context.Context, publicURL string, id protocol.PartyID) (*status.Report, error) {
	body, err := FetchBody(ctx, publicURL+"/status")
	if err != nil {
		return nil, err
	}
	report := status.Report{RulesVersion: protocol.BlockVersion4, SupportedRulesVersion: protocol.BlockVersion4}
	if err := json.Unmarshal(body, &report); err != nil {
		return nil, fmt.Errorf("decode %s/status: %w", publicURL, err)
	}
	if report.Party != id {
		return nil, fmt.Errorf("%s/status describes %s, expected %s", publicURL, report.Party, id)
	}
	return &report, nil
}

// FetchBody returns the body of a 200 response to GET url, of at most 1 MiB.
func FetchBody(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize+1))
	switch {
	case err != nil:
		return nil, fmt.Errorf("GET %s: %w", url, err)
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("GET %s: status %d, expected 200", url, response.StatusCode)
	case len(body) > maxResponseSize:
		return nil, fmt.Errorf("GET %s: response is larger than %d bytes", url, maxResponseSize)
	}
	return body, nil
}

// GetReadyParties returns the parties that say that they are ready.
func (c *Cluster) GetReadyParties() protocol.PartySet {
	var ready protocol.PartySet
	for i := range c {
		if c[i].IsReady() {
			ready = ready.With(c[i].Party)
		}
	}
	return ready
}

// Diagnose merges the parties' assessments. A party whose public URL gives no report
// may still sign, so the others' reports decide about it.
func (c *Cluster) Diagnose() status.Diagnosis {
	var assessments status.Assessments
	for i, party := range c {
		if party.Report != nil {
			assessments[i] = &status.Assessment{Diagnosis: party.Report.Problems, IsContributing: party.Report.Contributing}
		}
	}
	return assessments.Merge(protocol.AllParties)
}
