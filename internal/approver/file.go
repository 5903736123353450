package approver

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/platform/durable"
)

// fileMode is private, because a request has payees.
const fileMode = 0o600

// CreateOutput returns the file that will replace path. It refuses to replace any file for which
// isReplaceable is false, so that a mistyped option destroys no payout file, receipts or key.
func CreateOutput(path, kind string, isReplaceable func(io.Reader) bool) (*durable.PendingFile, error) {
	switch info, err := os.Lstat(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("refusing to replace %s, which is not a regular file", path)
	case info.Size() > 0:
		old, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer old.Close()
		if !isReplaceable(old) {
			return nil, fmt.Errorf("refusing to replace %s, which is not %s", path, kind)
		}
	}
	return durable.NewPendingFile(path, fileMode)
}

// ReadApproval reads an approval file.
func ReadApproval(input io.Reader) (*approval.Approval, error) {
	data, err := io.ReadAll(io.LimitReader(input, approval.MaxJSONSize))
	if err != nil {
		return nil, err
	}
	return approval.Parse(data)
}
