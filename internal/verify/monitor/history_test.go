package monitor

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

// historyFixture has a payout file, an ID file and a receipts file, which are empty at first.
type historyFixture struct {
	*keyFixture
	config  Config
	monitor *Monitor
}

func newHistoryFixture(t *testing.T) *historyFixture {
	f, directory := &historyFixture{keyFixture: newKeyFixture(t)}, t.TempDir()
	f.key.IDs, f.key.ReadExpected = []string{"key-2"}, readMessageLines
	f.key.ExpectedFiles, f.key.ExpectedIDsFile, f.key.ReceiptsFile = []string{filepath.Join(directory, "rows")}, filepath.Join(directory, "ids"), filepath.Join(directory, "receipts")
	for _, path := range []string{f.key.ExpectedFiles[0], f.key.ExpectedIDsFile, f.key.ReceiptsFile} {
		writeFile(t, path, "")
	}
	f.Serve(protocol.AllParties, f.log.Publish())
	f.config = Config{Client: f.NewClient(testOptions), Keys: f.key, StateDirectory: t.TempDir()}
	f.monitor = newTestMonitor(t, f.Cluster, f.config)
	t.Cleanup(func() { f.monitor.Close() })
	return f
}

func (f *historyFixture) restartMonitor(t *testing.T) {
	assert.RequireNoError(t, f.monitor.Close())
	f.monitor = newTestMonitor(t, f.Cluster, f.config)
}

// logPayout returns the line of the receipt, whose message is "pay " and requestID.
func (f *historyFixture) logPayout(requestID string) (receiptLine string) {
	index := f.log.AddRequest("key-2", requestID)
	view := f.log.Publish()
	f.Serve(protocol.AllParties, view)
	return string(view.CreateReceipt(index).AppendJSON(nil))
}

func appendLine(t *testing.T, path, line string) {
	writeFile(t, path, string(assert.RequireValue(os.ReadFile(path)))+line+"\n")
}

// Each seed has one payout for each combination of row, ID and receipt.
func TestVerdictOfGrowingFilesIsIndependentOfOrderAndRestarts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			logtest.Simulate(t, func(t *testing.T) {
				f, random := newHistoryFixture(t), rand.New(rand.NewPCG(seed, 0))
				var events []func()
				var expectedIDs []string
				for combination := range 12 {
					requestID, rowVerb := fmt.Sprint("payout-", combination), []string{"", "pay", "refund"}[combination/4]
					hasID, hasReceipt := combination&1 != 0, combination&2 != 0
					// A receipt exists only after its entry, so the first of these two events logs the payout.
					var receiptLine string
					logOrAddReceipt := func() {
						if receiptLine == "" {
							receiptLine = f.logPayout(requestID)
						} else if hasReceipt {
							appendLine(t, f.key.ReceiptsFile, receiptLine)
						}
					}
					events = append(events, logOrAddReceipt, logOrAddReceipt)
					if hasID {
						events = append(events, func() { appendLine(t, f.key.ExpectedIDsFile, requestID) })
					}
					if rowVerb != "" {
						events = append(events, func() { appendLine(t, f.key.ExpectedFiles[0], rowVerb+" "+requestID) })
					}
					isKnown := rowVerb == "" && hasID || rowVerb == "pay" && hasReceipt
					if !isKnown {
						expectedIDs = append(expectedIDs, requestID)
					}
				}
				for _, position := range random.Perm(len(events)) {
					events[position]()
					if random.IntN(3) == 0 {
						f.restartMonitor(t)
					}
					if random.IntN(2) == 0 {
						runPass(t, f.monitor)
					}
				}
				report := runPass(t, f.monitor)
				checkReport(t, report, nil, AlertUnknownPayout)
				var unknownIDs []string
				for _, payout := range f.monitor.follower.state.Unknown {
					unknownIDs = append(unknownIDs, payout.RequestID)
				}
				slices.Sort(unknownIDs)
				slices.Sort(expectedIDs)
				if !slices.Equal(unknownIDs, expectedIDs) || report.Key.UnknownCount != len(expectedIDs) || report.Key.PendingCount != 0 {
					t.Errorf("got unknown payouts %q and key %+v, expected %q", unknownIDs, report.Key, expectedIDs)
				}
			})
		})
	}
}

// Both orders have the same entry, receipt and lines. A line that is removed after the payout is
// logged was only rotated out. One that is removed before has withdrawn the merchant's intent.
func TestWithdrawnLineMakesNoLaterPayoutKnown(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ ids, rows, laterRows string }{
		"removed ID":    {ids: "order-1\n"},
		"removed row":   {rows: "pay order-1\n"},
		"corrected row": {rows: "pay order-1\n", laterRows: "refund order-1\n"},
	} {
		for order, expectedAlerts := range map[string][]AlertKind{"log,replace": nil, "replace,log": {AlertUnknownPayout}} {
			t.Run(name+"/"+order, func(t *testing.T) {
				logtest.Simulate(t, func(t *testing.T) {
					f := newHistoryFixture(t)
					writeFile(t, f.key.ExpectedIDsFile, test.ids)
					writeFile(t, f.key.ExpectedFiles[0], test.rows)
					report := runPass(t, f.monitor)
					for event := range strings.SplitSeq(order, ",") {
						if event == "log" {
							appendLine(t, f.key.ReceiptsFile, f.logPayout("order-1"))
						} else {
							writeFile(t, f.key.ExpectedIDsFile, "")
							writeFile(t, f.key.ExpectedFiles[0], test.laterRows)
						}
						report = runPass(t, f.monitor)
					}
					checkReport(t, report, nil, expectedAlerts...)
				})
			})
		}
	}
}
