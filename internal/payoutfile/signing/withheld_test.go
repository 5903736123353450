package signing

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/test/assert"
)

// checkOutputIDs is checkReceiptIDs for a directory with further files.
func (f *fixture) checkOutputIDs(expected string) {
	f.t.Helper()
	if ids := strings.Join(f.listReceiptIDs(), " "); ids != expected {
		f.t.Errorf("the output has the receipts %q, expected %q", ids, expected)
	}
}

func TestWithheldReceiptStaysOutOfEveryRepeatedRun(t *testing.T) {
	f := newFixture(t, 3)
	assert.CheckErrorText(t, f.signFile(failRequests(client.CodeForbidden, "2")), "1 refused")
	firstPath, signedLines := f.OutputPath, assert.RequireValue(os.ReadFile(f.OutputPath))
	_, err := WithholdReceipt(f.OutputPath, "2", io.Discard)
	assert.CheckErrorText(t, err, "has no receipt")
	for range 2 {
		assert.RequireValue(WithholdReceipt(f.OutputPath, "0", io.Discard))
		f.checkOutputIDs("1")
	}
	// The output is restored from a backup, or the command was interrupted before it replaced the output.
	f.writeFile(f.OutputPath, string(signedLines))
	for _, f.OutputPath = range []string{firstPath, firstPath + ".next"} {
		var progress strings.Builder
		signer := new(mockSigner)
		f.Progress = &progress
		assert.RequireNoError(t, f.signFile(signer))
		f.checkOutputIDs("1 2")
		if signer.attempts["0"] > 0 || !strings.Contains(progress.String(), `request_id "0", is withheld`) {
			t.Errorf("the withheld row was sent %d times, and the progress is %q", signer.attempts["0"], &progress)
		}
	}
	assert.RequireNoError(t, ReleaseReceipt(f.OutputPath, "0", io.Discard))
	f.checkOutputIDs("1 2 0")
	assert.CheckErrorText(t, ReleaseReceipt(f.OutputPath, "0", io.Discard), "is not withheld")
	f.OutputPath = firstPath
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
	f.checkOutputIDs("0 1 2")
}

func TestWithheldReceiptHidesNoOtherPayout(t *testing.T) {
	f := newFixture(t, 1)
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
	assert.RequireValue(WithholdReceipt(f.OutputPath, "0", io.Discard))
	f.writeFile(f.InputPath, header+"0,key-0,2.00,EUR,B,\n")
	assert.CheckErrorText(t, f.signFile(new(mockSigner)), "withheld receipt of another payout")
}

func TestUnreadableWithheldReceiptStopsTheRun(t *testing.T) {
	f := newFixture(t, 1)
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
	path := assert.RequireValue(WithholdReceipt(f.OutputPath, "0", io.Discard))
	assert.RequireNoError(t, os.Rename(path, filepath.Join(filepath.Dir(path), "v2.jsonl")))
	assert.CheckErrorText(t, f.signFile(new(mockSigner)), "unknown which receipts are withheld")
	f.writeFile(path, "")
	assert.CheckErrorText(t, f.signFile(new(mockSigner)), "unknown which receipts are withheld")
	f.checkOutputIDs("")
}
