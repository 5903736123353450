package history

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/purlane/custody/internal/protocol"
)

const (
	pollInterval = 100 * time.Millisecond
	// maxResponseSize is that of a bundle of 256 entries of 65,535 bytes.
	maxResponseSize = 256 * (2 + 65535)
)

// RunMonitors follows every party's public URL until ctx ends.
func (c *Checker) RunMonitors(ctx context.Context) {
	var monitors sync.WaitGroup
	for _, party := range protocol.AllParties.ListMembers() {
		monitors.Go(func() {
			var largest treeHead
			for url := c.getURL(party); sleepFor(ctx, pollInterval); {
				if current := c.getURL(party); current != url {
					url, largest = current, treeHead{}
				}
				largest = c.pollParty(ctx, party, largest)
			}
		})
	}
	monitors.Wait()
}

// pollParty checks the party's checkpoint against the largest that it served
// before, and returns the larger one. An unreachable party is no violation.
func (c *Checker) pollParty(ctx context.Context, party protocol.PartyID, previous treeHead) treeHead {
	current, err := c.fetchCheckpoint(ctx, party)
	if err != nil || !c.config.Honest.Contains(party) {
		return previous
	}
	if current.size < previous.size {
		c.addViolation(RegressedLog, "%s served size %d at %s, after size %d", party, current.size, c.convertTime(time.Now()), previous.size)
		return previous
	}
	if previous.size == 0 || previous.size == current.size {
		return current
	}
	path := fmt.Sprintf("/proof/consistency/%d/%d", previous.size, current.size)
	body, err := c.fetchPath(ctx, party, path)
	if err != nil {
		return current
	}
	var response struct{ Hashes [][]byte }
	if err = json.Unmarshal(body, &response); err == nil {
		err = proof.VerifyConsistency(rfc6962.DefaultHasher, previous.size, current.size, response.Hashes, previous.root[:], current.root[:])
	}
	c.addCount(ConsistencyProofs, 1)
	if err != nil {
		c.addViolation(InvalidResponse, "%s of %s: %v", path, party, err)
	}
	return current
}

func (c *Checker) fetchCheckpoint(ctx context.Context, party protocol.PartyID) (treeHead, error) {
	note, err := c.fetchPath(ctx, party, "/checkpoint")
	if err != nil {
		return treeHead{}, err
	}
	served := c.observeNote(note, "served by "+party.String())
	c.addCount(ServedCheckpoints, 1)
	if served.err != nil {
		c.addCount(InvalidCheckpoints, 1)
		if c.config.Honest.Contains(party) {
			c.addViolation(InvalidResponse, "/checkpoint of %s: %v", party, served.err)
		}
	}
	return served.treeHead, served.err
}

func (c *Checker) fetchPath(ctx context.Context, party protocol.PartyID, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.getURL(party)+path, nil)
	if err != nil {
		return nil, err
	}
	// A redirect is not followed, so requests go only to the policy's URLs.
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.Header.Get("Cache-Control") == "" && c.config.Honest.Contains(party) {
		c.addViolation(InvalidResponse, "%s of %s has status %d and no Cache-Control", path, party, response.StatusCode)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s has status %d: %.100q", path, response.StatusCode, body)
	}
	return body, err
}
