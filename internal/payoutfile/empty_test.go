package payoutfile

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestOnlySigningRefusesFileWithoutRows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "payouts.csv")
	assert.RequireNoError(t, os.WriteFile(path, []byte("request_id,key_id,amount,currency,beneficiary,reference\n"), 0o600))
	file, err := OpenFile(t.Context(), path, ReadOptions{})
	assert.RequireNoError(t, err)
	file.Close()
	_, err = PrintMessages(t.Context(), path, ReadOptions{}, io.Discard)
	assert.CheckErrorText(t, err, "no payout rows")
}
