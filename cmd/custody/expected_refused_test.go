package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/verify/reconcile"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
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
			err := newExpectedReader(payoutfile.ReadOptions{})(t.Context(), strings.NewReader(text), func(_ string, _ [sha256.Size]byte, isRefusable bool) {
				if visitCount++; isRefusable != expectsRefusable {
					t.Errorf("%s: isRefusable is %t for %q", name, isRefusable, text)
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
	const corrected = `{"request_id":"order-1","key_id":"key-0","amount":"10.00","currency":"EUR","executing_bank":"BANKDEFF",` +
		`"beneficiary":"Example Ltd","account":"DE89370400440532013000","pay_by":"2999-01-15"}` + "\n"
	for name, refused := range map[string]string{
		"past pay_by":     strings.Replace(corrected, "2999", "2020", 1),
		"unknown key":     strings.Replace(corrected, "key-0", "no-such-key", 1),
		"absent replaces": strings.Replace(corrected, "}", `,"replaces":"never-logged"}`, 1),
	} {
		t.Run(name, func(t *testing.T) {
			readRows := func(text string) error {
				return newExpectedReader(payoutfile.ReadOptions{})(t.Context(), strings.NewReader(text), func(string, [sha256.Size]byte, bool) {})
			}
			assert.RequireNoError(t, errors.Join(readRows(refused), readRows(corrected)))
			suite.ExpectFailure(t, suite.KnownBug{Name: "refused-row-conflicts-with-correction"}, func() error {
				err := readRows(refused + corrected)
				if err != nil {
					assert.CheckErrorText(t, err, "different content")
				}
				return err
			})
		})
	}
}

func isInvalidRowError(err error) bool { return errors.As(err, new(*reconcile.InvalidRowError)) }
