package signing

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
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

// clusterSigner signs with valid proofs.
type clusterSigner struct {
	mockSigner
	signers *logtest.Cluster
}

func (s *clusterSigner) SignBatch(_ context.Context, requests []client.Request) (results []client.Result, err error) {
	s.callCount++
	for _, request := range requests {
		log := s.signers.NewLog()
		index := log.GetSize()
		log.AddMessage(request.KeyID, request.RequestID, request.Message)
		results = append(results, client.Result{Receipt: log.Publish().CreateReceipt(index)})
	}
	return results, nil
}

func TestWithheldReceiptOfAnotherLogIsNoFirstPayout(t *testing.T) {
	own, other := logtest.NewCluster(t), &mockSigner{origin: "other"}
	ownVerifier := receipt.NewVerifier(own.Policy)
	for name, c := range map[string]struct {
		firstSigner  Signer
		verifier     *receipt.Verifier
		expectedText string
	}{
		"other log without a policy": {other, nil, "set --policy"},
		"other log":                  {other, ownVerifier, "belongs to another log"},
		"own log":                    {&clusterSigner{signers: own}, ownVerifier, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.Signer = c.firstSigner
			assert.RequireValue(SignFile(t.Context(), f.Options))
			assert.RequireValue(WithholdReceipt(f.OutputPath, "0", io.Discard))
			signer := &clusterSigner{mockSigner{archivedID: "0", logged: map[string]client.Request{}}, own}
			f.Signer, f.Verifier = signer, c.verifier
			f.writeFile(f.InputPath, addColumns("replaces")+"second,key-0,1.00,EUR,A,,0\n")
			_, err := SignFile(t.Context(), f.Options)
			if c.expectedText == "" {
				assert.RequireNoError(t, err)
				return
			}
			assert.CheckErrorText(t, err, c.expectedText)
			if signer.callCount > 0 {
				t.Error("the replacement was sent")
			}
		})
	}
}

func TestLinkToAbsentWithheldReceiptsStopsTheRun(t *testing.T) {
	f, volume := newFixture(t, 1), filepath.Join(t.TempDir(), "volume")
	assert.RequireNoError(t, os.Mkdir(volume, 0o700))
	assert.RequireNoError(t, os.Symlink(volume, getWithheldDirectory(f.OutputPath)))
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
	assert.RequireValue(WithholdReceipt(f.OutputPath, "0", io.Discard))
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
	assert.RequireNoError(t, os.Rename(volume, volume+"-unmounted"))
	assert.CheckErrorText(t, f.signFile(new(mockSigner)), "unknown which receipts are withheld")
	f.checkOutputIDs("")
}

func TestWithheldReceiptOfAnotherLogStandsForNoRow(t *testing.T) {
	f := newFixture(t, 2)
	assert.RequireNoError(t, f.signFile(&mockSigner{origin: "test"}))
	path := assert.RequireValue(WithholdReceipt(f.OutputPath, "1", io.Discard))
	f.OutputPath += ".production"
	for _, signer := range []*mockSigner{{logged: map[string]client.Request{}}, {}} {
		err := f.signFile(signer)
		assert.CheckErrorText(t, err, "the gateway serves another log")
		assert.CheckErrorText(t, err, path)
		if signer.callCount > 0 {
			t.Error("a row was sent")
		}
	}

	// A file without that row is not affected, and its output does not take the receipt.
	f.writeFile(f.InputPath, header+"0,key-0,1.00,EUR,A,\n")
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
	assert.CheckErrorText(t, ReleaseReceipt(f.OutputPath, "1", io.Discard), "another log")
	f.checkOutputIDs("0")
}
