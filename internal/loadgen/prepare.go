package loadgen

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

const (
	keyPageSize    = 1000
	keyPageTimeout = 2 * time.Second
	// maxResponseSize bounds a page of keys or of metrics.
	maxResponseSize = 8 << 20
)

// CheckTarget returns an error unless target can reach a quorum. It logs
// nothing, and leaves the target's connections open for the run.
func CheckTarget(ctx context.Context, target Target) error {
	_, err := target.GetReceipt(ctx, rand.Text())
	if problem := client.AsError(err); problem != nil && problem.Code != client.CodeNotFound {
		return fmt.Errorf("target is not ready: %w", err)
	}
	return nil
}

// ListKeyIDs returns the IDs of the first maxCount keys that are not frozen, from
// the first party of policy that answers.
func ListKeyIDs(ctx context.Context, policy *receipt.Policy, maxCount int) ([]string, error) {
	var failures []error
	for _, witness := range policy.Witnesses {
		keyIDs, err := listPartyKeyIDs(ctx, witness.URL, maxCount)
		if err == nil {
			return keyIDs, nil
		}
		failures = append(failures, err)
	}
	return nil, fmt.Errorf("list keys: %w", errors.Join(failures...))
}

func listPartyKeyIDs(ctx context.Context, publicURL string, maxCount int) (keyIDs []string, err error) {
	for offset := 0; len(keyIDs) < maxCount; {
		var page struct {
			Keys []struct {
				KeyID  string `json:"key_id"`
				Frozen bool   `json:"frozen"`
			} `json:"keys"`
		}
		pageURL := fmt.Sprintf("%s/keys?offset=%d&limit=%d", strings.TrimRight(publicURL, "/"), offset, keyPageSize)
		err := readURL(ctx, pageURL, keyPageTimeout, func(response *http.Response) error { return json.NewDecoder(response.Body).Decode(&page) })
		if err != nil {
			return nil, err
		}
		if len(page.Keys) == 0 {
			break
		}
		offset += len(page.Keys)
		for _, key := range page.Keys {
			if !key.Frozen && len(keyIDs) < maxCount {
				keyIDs = append(keyIDs, key.KeyID)
			}
		}
	}
	return keyIDs, nil
}

// readURL passes a response with status 200 to read.
func readURL(ctx context.Context, url string, timeout time.Duration, read func(*http.Response) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status is %d, expected 200", url, response.StatusCode)
	}
	response.Body = http.MaxBytesReader(nil, response.Body, maxResponseSize)
	if err := read(response); err != nil {
		return fmt.Errorf("GET %s: %w", url, err)
	}
	return nil
}
