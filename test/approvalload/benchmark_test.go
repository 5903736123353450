// Package approvalload measures what approvals cost the parties. The approver runs in the test's own process.
package approvalload

import (
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

const (
	keyCount = 2000
	// A payout above ownMaxAmount cents needs approval.
	ownMaxAmount = 100_000
	// clockTick is the unit of the CPU times in /proc.
	clockTick = 10 * time.Millisecond
)

var (
	callRate     = flag.Int("rate", 12000, "single calls per second")
	loadDuration = flag.Duration("duration", 10*time.Second, "length of each load")
	roundCount   = flag.Int("rounds", 3, "how often the loads alternate")

	euro        = receipt.Currency([]byte("EUR"))
	approverKey = protocoltest.DeriveKey("approver")
)

func TestMain(m *testing.M) { cluster.Main(m) }

func readPartiesCPUTime(running *cluster.Cluster) (total time.Duration) {
	for _, id := range protocol.AllParties.ListMembers() {
		for _, process := range running.GetParty(id).ListProcesses() {
			_, status, _ := strings.Cut(string(assert.RequireValue(os.ReadFile(fmt.Sprintf("/proc/%d/stat", process.GetPID())))), ") ")
			for _, ticks := range strings.Fields(status)[11:13] {
				total += time.Duration(assert.RequireValue(strconv.Atoi(ticks))) * clockTick
			}
		}
	}
	return total
}

// buildGroup returns fresh payouts with Zipf-distributed keys. If approvalSize is positive, each needs its approval, which covers that many.
func buildGroup(clusterID protocol.Digest, keys *mathrand.Zipf, count, approvalSize int) []client.Request {
	requests := make([]client.Request, count)
	for i := range requests {
		payout := receipt.Payout{RequestID: rand.Text(), KeyID: devnet.GetKeyID(int(keys.Uint64())), Beneficiary: "Payee " + rand.Text()[:8], Account: "DE89370400440532013000"}
		payout.Amount = receipt.Amount{Currency: euro, MinorUnits: 1 + mathrand.Uint64N(ownMaxAmount) + ownMaxAmount*uint64(min(approvalSize, 1))}
		requests[i] = client.Request{RequestID: payout.RequestID, KeyID: payout.KeyID, Message: assert.RequireValue(payout.BuildMessage())}
	}
	for first := 0; approvalSize > 0 && first < count; first += approvalSize {
		var leaves [][32]byte
		for _, request := range requests[first:][:approvalSize] {
			leaves = append(leaves, approval.HashMessage(request.Message))
		}
		approvals := []*client.Approval{approval.Sign(approverKey, clusterID, time.Now().Add(time.Minute), assert.RequireValue(approval.NewTree(leaves)))}
		for i := range approvalSize {
			requests[first+i].Approvals = approvals
		}
	}
	return requests
}

// runLoad sends groups of calls on a fixed schedule, and returns the sorted latencies. The SDK verifies each receipt.
func runLoad(b *testing.B, sdk *client.Client, clusterID protocol.Digest, approvalSize int) []time.Duration {
	const groupSize = 48
	keys := mathrand.NewZipf(mathrand.New(mathrand.NewPCG(mathrand.Uint64(), 0)), 1.1, 1, keyCount-1)
	interval := groupSize * time.Second / time.Duration(*callRate)
	latencies := make([]time.Duration, groupSize*int(*loadDuration/interval))
	var calls sync.WaitGroup
	scheduledAt := time.Now()
	for group := range slices.Chunk(latencies, groupSize) {
		scheduledAt = scheduledAt.Add(interval)
		time.Sleep(time.Until(scheduledAt))
		for i, request := range buildGroup(clusterID, keys, groupSize, approvalSize) {
			scheduledAt := scheduledAt
			calls.Go(func() {
				if _, err := sdk.Sign(b.Context(), request); err != nil && !b.Failed() {
					b.Errorf("request %s: %v", request.RequestID, err)
				}
				group[i] = time.Since(scheduledAt)
			})
		}
	}
	calls.Wait()
	slices.Sort(latencies)
	return latencies
}

// BenchmarkParties alternates between payouts within their keys' limits and payouts that all need approval.
func BenchmarkParties(b *testing.B) {
	running := cluster.Start(b, devnet.Options{KeyCount: keyCount})
	keyIDs := []string{fmt.Sprintf("key-{0..%d}", keyCount-1)}
	proposal := assert.RequireValue(governance.NewProposal(running.Genesis, time.Now().Add(time.Hour),
		governance.SetLimits("", keyIDs, governance.Limit{Currency: euro, MaxAmount: ownMaxAmount, MaxDailyTotal: 1e17}),
		governance.SetApprovers("", keyIDs, governance.NewApproverList(1, protocoltest.GetPublicKey(approverKey)), governance.Limit{Currency: euro, MaxAmount: 2 * ownMaxAmount, MaxDailyTotal: 1e17})))
	cluster.RequireNoError(b, submit.Submit(b.Context(), running.Genesis, proposal, assert.RequireValue(running.ApproveProposal(proposal, protocol.AllParties))))
	sdk := running.NewClient(b, nil)
	cluster.WaitUntil(b, "the SDK is ready", sdk.CheckReady)
	runLoad(b, sdk, running.Genesis.ClusterID(), 0)
	for range *roundCount {
		for _, approvalSize := range []int{0, 48, 12, 1} {
			b.Run(fmt.Sprint("payouts-per-approval=", approvalSize), func(b *testing.B) {
				for b.Loop() {
					before := readPartiesCPUTime(running)
					latencies := runLoad(b, sdk, running.Genesis.ClusterID(), approvalSize)
					b.ReportMetric((readPartiesCPUTime(running)-before).Seconds()*1e6/float64(len(latencies)), "parties-µs/payout")
					b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
				}
			})
		}
	}
}
