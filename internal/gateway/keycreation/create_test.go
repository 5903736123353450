package keycreation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// fakeCreator returns keys without proofs, and refuses the ID "other". getError is called for each call and each key.
type fakeCreator struct{ getError func() *client.Error }

func (f fakeCreator) CreateKeys(_ context.Context, keyIDs []string) (results []client.KeyResult, _ error) {
	if err := f.getError(); err != nil {
		return nil, err
	}
	for _, keyID := range keyIDs {
		result := client.KeyResult{Err: f.getError()}
		if keyID == "other" {
			result.Err = client.Errorf(client.CodeForbidden, "no namespace")
		} else if result.Err == nil {
			result.Key = &receipt.Key{KeyID: keyID}
		}
		results = append(results, result)
	}
	return results, nil
}

func newList(t *testing.T, text string) *List {
	list := new(List)
	assert.RequireNoError(t, list.AddLines(strings.NewReader(text)))
	return list
}

func TestEveryKeyIsVisitedInOrderInSpiteOfRetryableErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := []string{"m-a", "other"}
		for number := range 8*batchSize + 1 {
			expected = append(expected, fmt.Sprintf("m-%05d", number))
		}
		list := newList(t, fmt.Sprintf("\ufeff m-a \r\n\r\nother\nm-{00000..%05d}", 8*batchSize))
		var drawCount atomic.Int64
		creator := fakeCreator{func() *client.Error {
			if count := drawCount.Add(1); count < 3 || count%7000 == 0 && count < 50000 {
				return client.Errorf([]client.Code{client.CodeUnavailable, client.CodeUnknownKey}[count/7000%2], "no answer, or no root")
			}
			return nil
		}}
		var visited []string
		assert.RequireNoError(t, Run(t.Context(), Options{Creator: creator, RetryTimeout: time.Minute}, list, func(keyID string, result client.KeyResult) error {
			if visited = append(visited, keyID); (keyID == "other") != (result.Err != nil) || result.Key != nil && result.Key.KeyID != keyID {
				t.Errorf("key %q has the result %+v", keyID, result)
			}
			return nil
		}))
		if !slices.Equal(visited, expected) || list.CountKeys() != uint64(len(expected)) {
			t.Errorf("visited %d of %d keys, expected %d in order", len(visited), list.CountKeys(), len(expected))
		}
	})
}

// busyCreator takes seven seconds to create the first 100 keys of a call, and sends no other.
type busyCreator struct{}

func (busyCreator) CreateKeys(_ context.Context, keyIDs []string) ([]client.KeyResult, error) {
	time.Sleep(7 * time.Second)
	results := make([]client.KeyResult, len(keyIDs))
	for i, keyID := range keyIDs {
		results[i].Key = &receipt.Key{KeyID: keyID}
		if i >= 100 {
			results[i] = client.KeyResult{Err: client.Errorf(client.CodeOverloaded, "this call did not send it")}
		}
	}
	return results, nil
}

func TestKeysThatABusyClusterDidNotTakeAreSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		createdCount := 0
		assert.RequireNoError(t, Run(t.Context(), Options{Creator: busyCreator{}, RetryTimeout: 30 * time.Second}, newList(t, "m-{000..999}"), func(keyID string, result client.KeyResult) error {
			if result.Key != nil && result.Key.KeyID == keyID {
				createdCount++
			}
			return nil
		}))
		if createdCount != 1000 {
			t.Errorf("got %d keys, expected 1000", createdCount)
		}
	})
}

func TestRunEndsAtAnErrorOrAnInvalidProof(t *testing.T) {
	verifier := receipt.NewVerifier(logtest.NewCluster(t).Policy)
	for expected, problem := range map[string]*client.Error{
		"no answer": client.Errorf(client.CodeUnavailable, "no answer"), "wrong token": client.Errorf(client.CodeUnauthenticated, "wrong token"), "is invalid": nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			options := Options{Creator: fakeCreator{func() *client.Error { return problem }}, Verifier: verifier, RetryTimeout: time.Minute}
			err := Run(t.Context(), options, newList(t, "m-{0..999999999}"), func(string, client.KeyResult) error { return errors.New("a key was visited") })
			if !strings.Contains(fmt.Sprint(err), expected) {
				t.Errorf("got error %v, expected %q", err, expected)
			}
		})
	}
}

func TestListRefusesWhatIsNoKeyID(t *testing.T) {
	for _, line := range []string{"m-*", "m 1", "m-1,Shop", "m-{9..1}", "m-{01..100}", "m-{0..1000000000}", strings.Repeat("m", 64) + "{0..1}"} {
		if err := new(List).AddLines(strings.NewReader("m-0\n" + line)); !strings.HasPrefix(fmt.Sprint(err), "line 2: ") {
			t.Errorf("%q has error %v, expected one that names line 2", line, err)
		}
	}
}
