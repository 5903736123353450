package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/internal/verify/monitor"
	"github.com/purlane/custody/internal/verify/reconcile"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestRefusedRowYieldsToItsCorrection(t *testing.T) {
	const corrected = `{"request_id":"order-1","key_id":"key-0","amount":"10.00","currency":"EUR","scheme":"sepa","executing_bank":"BANKDEFF",` +
		`"debtor_name":"Purlane","debtor_account":"DE02120300000000202051","beneficiary":"Example Ltd","account":"DE89370400440532013000"}` + "\n"
	findMessage := func(texts ...string) ([]byte, error) {
		var paths []string
		for i, text := range texts {
			paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(i)))
			assert.RequireNoError(t, os.WriteFile(paths[i], []byte(text), 0o600))
		}
		files, err := openExpectedFiles(t.Context(), paths, payoutfile.ReadOptions{})
		if err != nil {
			return nil, err
		}
		defer files.closeFiles()
		return files.findMessage("order-1")
	}
	expected, otherRefused := assert.RequireValue(findMessage(corrected)), strings.Replace(corrected, "Example Ltd", "Other_Ltd", 1)
	for name, test := range map[string]struct {
		original, replacement string
		hasMessage            bool
	}{
		"character":      {"Example Ltd", "Example_Ltd", true},
		"length":         {"Example Ltd", strings.Repeat("Example ", 9) + "Ltd", true},
		"objection":      {`"Purlane"`, `"MÃ¼ller"`, true},
		"missing member": {`"beneficiary":"Example Ltd",`, "", false},
		"number":         {`"10.00"`, "10", false},
	} {
		refused := strings.Replace(corrected, test.original, test.replacement, 1)
		for _, texts := range [][]string{{refused, corrected}, {corrected, refused}, {refused + corrected}, {corrected + refused}, {refused, otherRefused, corrected}, {refused + otherRefused + corrected}} {
			if message, err := findMessage(texts...); err != nil || !bytes.Equal(message, expected) {
				t.Errorf("%s: the files %q give %q and error %v, expected the correction", name, texts, message, err)
			}
		}
		if message, err := findMessage(refused, refused+refused); (message != nil) != test.hasMessage || !test.hasMessage && !isInvalidRowError(err) {
			t.Errorf("%s: the refused row alone gives %q and error %v, expected a message: %t", name, message, err, test.hasMessage)
		}
		for _, texts := range [][]string{{refused, otherRefused}, {refused + otherRefused}} {
			if _, err := findMessage(texts...); test.hasMessage && !isInvalidRowError(err) {
				t.Errorf("%s: two refused rows give error %v, expected an invalid row", name, err)
			}
		}
		for text, expectsRefusable := range map[string]bool{refused: test.hasMessage, refused + corrected: false} {
			var visitCount int
			err := newExpectedReader(payoutfile.ReadOptions{}, nil)(t.Context(), strings.NewReader(text), func(_ string, _ [sha256.Size]byte, details monitor.RowDetails) {
				if visitCount++; details.IsRefusable != expectsRefusable {
					t.Errorf("%s: isRefusable is %t for %q", name, details.IsRefusable, text)
				}
			})
			if err != nil || visitCount != 1 {
				t.Errorf("%s: the monitor reads %d rows of %q with error %v, expected 1", name, visitCount, text, err)
			}
		}
	}
	for text, cause := range map[string]string{
		strings.Replace(corrected, `"order-1"`, "1", 1):             "not a JSON string",
		strings.Replace(corrected, `"beneficiary"`, `"payee"`, 1):   "lacks the columns",
		corrected + strings.Replace(corrected, "10.00", "11.00", 1): "different content",
	} {
		_, err := findMessage(text)
		assert.CheckErrorText(t, err, cause)
	}
}

func TestRowRefusedForItsDateKeyOrReplacesYieldsToItsCorrection(t *testing.T) {
	const header, corrected = "request_id,key_id,amount,currency,beneficiary,reference,pay_by,replaces\n", "order,key-1,10.00,EUR,B,,,\n"
	const otherRows = "first,key-1,10.00,EUR,B,,,\nlater,key-1,10.00,EUR,B,,,\n"
	f := newReaderFixture(t)
	f.log.AddEntries(f.ApproveProposal(governance.WithdrawKeys(logtest.SubmitterID, []string{"key-2"}))...)
	f.log.AddRequest("key-0", "other-key")
	loggedAt := time.UnixMilli(logtest.TimestampMS).Add(time.Hour)
	message := `{"amount":"10.00","beneficiary":"B","currency":"EUR","key_id":"key-1","reference":"","request_id":"order","type":"custody/payout/v1"}`
	setTime := func(entry *receipt.RequestEntry) { entry.TimestampMS = uint64(loggedAt.UnixMilli()) }
	indexes := []uint64{f.addPayout("first"), f.log.AddMessage("key-1", "order", []byte(message), setTime)}
	indexes = append(indexes, f.log.AddMessage("key-1", "later", []byte(strings.Replace(message, "order", "later", 1)), setTime))
	receiptsFile := f.publishReceipts(indexes...)
	checkFiles := func(reconcileCode, monitorCode int, texts ...string) {
		t.Helper()
		var options []string
		for _, text := range texts {
			options = append(options, "--expected", f.writeInput("rows.csv", header+otherRows+text))
		}
		f.checkExitCodes(reconcileCode, monitorCode, receiptsFile, options...)
	}
	formatRow := func(keyID string, payBy time.Time, replaces string) string {
		return fmt.Sprintf("order,%s,10.00,EUR,B,,%s,%s\n", keyID, payBy.UTC().Format(time.DateOnly), replaces)
	}
	expired := formatRow("key-1", loggedAt.AddDate(0, 0, -1), "")
	for _, refused := range []string{
		expired, formatRow("no-such-key", loggedAt, ""), formatRow("key-2", loggedAt, ""),
		formatRow("key-1", loggedAt, "never-logged"), formatRow("key-1", loggedAt, "later"), formatRow("key-1", loggedAt, "other-key"),
	} {
		t.Log("refused:", refused)
		checkFiles(0, 0, refused+corrected)
		checkFiles(0, 0, corrected, refused)
	}
	// Each of these could have been signed instead.
	for _, valid := range []string{formatRow("key-1", loggedAt, ""), formatRow("key-0", loggedAt, ""), formatRow("key-1", loggedAt, "first")} {
		t.Log("valid:", valid)
		checkFiles(1, 1, expired+valid+corrected)
		checkFiles(1, 1, corrected, valid)
	}
	t.Log("no row is the logged one")
	checkFiles(2, 1, expired+formatRow("no-such-key", loggedAt, ""))
	checkFiles(2, 1, expired, formatRow("no-such-key", loggedAt, ""))
	checkFiles(2, 1, expired+strings.Replace(corrected, "10.00", "11.00", 1))
	t.Log("the ID is not logged")
	checkFiles(0, 0, corrected+strings.ReplaceAll(expired+corrected, "order", "unlogged"))

	t.Log("a later withdrawal shows nothing about the time of the entry")
	withdrawal := f.ApproveProposal(governance.WithdrawKeys(logtest.SubmitterID, []string{"key-0"}))
	for _, entry := range withdrawal {
		binary.BigEndian.PutUint64(entry[1:], uint64(loggedAt.UnixMilli()))
	}
	f.log.AddEntries(withdrawal...)
	receiptsFile = f.publishReceipts(indexes...)
	checkFiles(1, 1, formatRow("key-0", loggedAt, "")+corrected)
}

func isInvalidRowError(err error) bool { return errors.As(err, new(*reconcile.InvalidRowError)) }
