package bank

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// The ledger of this test asks the parties' real log servers.
func TestRunNeedsProvenVoids(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	log := b.NewLog()
	cached := log.PublishAs(protocol.AllParties, time.Now().Add(-time.Minute))
	log.AddEntries(b.ApproveProposal(governance.VoidPayouts(logtest.SubmitterID, time.UnixMilli(0)))...)
	text := formatReceipts(b.signAs(logtest.SubmitterID, "void"), b.signAs("successor", "valid"))
	acceptWith := func(handler http.Handler, options AcceptOptions) (*Result, error) {
		b.Serve(protocol.AllParties, handler)
		ledger := assert.RequireValue(Open(b.directory))
		defer ledger.Close()
		return ledger.Accept(t.Context(), bytes.NewReader(text), options)
	}

	_, err := acceptWith(cached, AcceptOptions{Timeout: 200 * time.Millisecond})
	assert.CheckErrorText(t, err, "have not proven which payouts are void")
	_, err = acceptWith(log.PublishAs(protocol.AllParties, time.Now().Add(time.Hour)), AcceptOptions{})
	assert.CheckErrorText(t, err, "local clock")
	b.checkPaidIDs("")

	result, err := acceptWith(log.Publish(), AcceptOptions{AllowWithoutQuorum: true})
	if err != nil || result.AcceptedCount != 1 || result.RejectedCount != 1 || result.QuorumErr != nil {
		t.Fatalf("result is %+v and the error is %v, expected the void to be rejected", result, err)
	}
	hasOverride := func() bool {
		return bytes.Contains(assert.RequireValue(os.ReadFile(filepath.Join(b.directory, journalName))), []byte("without_quorum"))
	}
	if hasOverride() {
		t.Error("the journal records an override that was not used")
	}
	result, err = acceptWith(cached, AcceptOptions{Timeout: 200 * time.Millisecond, AllowWithoutQuorum: true})
	if err != nil || result.RejectedCount != 1 || result.QuorumErr == nil || !hasOverride() {
		t.Fatalf("result is %+v and the error is %v, expected a recorded override that keeps the known void", result, err)
	}
	b.checkPaidIDs("valid")
}

func TestTwoPartiesNeitherHideNorFakeSlowClock(t *testing.T) {
	for aheadCount, isSlow := range map[int]bool{2: false, 3: true} {
		checkpoint := new(receipt.SignedCheckpoint)
		for witness := range protocol.Quorum {
			cosignature := receipt.Cosignature{Witness: witness, Timestamp: uint64(startTime.Unix())}
			if witness < aheadCount {
				cosignature.Timestamp += 3600
			}
			checkpoint.Cosignatures = append(checkpoint.Cosignatures, cosignature)
		}
		if err := checkClock(checkpoint, startTime); (err != nil) != isSlow {
			t.Errorf("error is %v with %d of 5 cosigners an hour ahead", err, aheadCount)
		}
	}
}
