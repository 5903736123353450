// Package archive tests real processes whose old data is only in their archives.
package archive

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/largelog"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const keyCount = 2

var workload = largelog.Workload{KeyCount: keyCount, HasPayouts: true}

type archivingCluster struct{ *cluster.Cluster }

func (c archivingCluster) newStoreCommand(t testing.TB, id protocol.PartyID, arguments ...string) cluster.Command {
	return cluster.NewCommand(t, append(append([]string{"store"}, arguments...), "--config", setup.GetConfigPath(c.GetParty(id).Directory, "replica"))...)
}

func (c archivingCluster) waitForReports(t testing.TB, parties protocol.PartySet, goal string, isReached func(*status.Report) bool) {
	t.Helper()
	for _, id := range parties.ListMembers() {
		cluster.WaitUntil(t, fmt.Sprintf("%s at %s", goal, id), func() error {
			report, err := clusterstatus.FetchReport(t.Context(), c.GetParty(id).PublicURL, id)
			if err == nil && !isReached(report) {
				return fmt.Errorf("complete is %t, and the store has %+v", report.Complete, report.Storage)
			}
			return err
		})
	}
}

func (c archivingCluster) fetchReceipt(t testing.TB, number uint64) (*receipt.Receipt, *client.Error) {
	request, _ := workload.BuildRequest(number)
	return cluster.CallUntilDefinitive(t, func(ctx context.Context) (*receipt.Receipt, error) {
		return c.Client.GetReceipt(ctx, request.RequestID)
	})
}

func (c archivingCluster) requireLookup(t testing.TB, number uint64) *receipt.Receipt {
	t.Helper()
	signed, refusal := c.fetchReceipt(t, number)
	if refusal != nil {
		t.Fatalf("the lookup of request %d has error %v", number, refusal)
	}
	request, _ := workload.BuildRequest(number)
	c.CheckReceipt(t, request, signed)
	return signed
}

// requireRetryAndConflict takes two numbers, because the retry makes the parties hold its chunk.
func (c archivingCluster) requireRetryAndConflict(t testing.TB, retriedNumber, conflictingNumber uint64) {
	t.Helper()
	request, salt := workload.BuildRequest(retriedNumber)
	if signed := c.Sign(t, request); !bytes.Equal(signed.Salt[:], salt[:]) {
		t.Fatalf("the retry of request %d has salt %x, expected the logged %x", retriedNumber, signed.Salt, salt)
	}
	request, _ = workload.BuildRequest(conflictingNumber)
	request.Message = []byte("another message")
	_, refusal := cluster.CallUntilDefinitive(t, func(ctx context.Context) (*receipt.Receipt, error) { return c.Client.Sign(ctx, request) })
	if refusal == nil || refusal.Code != client.CodeRequestIDConflict {
		t.Fatalf("another message for request %d has error %v, expected a conflict", conflictingNumber, refusal)
	}
}
