package monitor

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/receiptfile"
	"github.com/purlane/custody/receipt"
)

// expectations holds the payouts that a merchant knows. Its memory is
// proportional to the merchant's own files.
type expectations struct {
	policy        *receipt.Policy
	keyID         string
	receipts, ids watchedFile
	// unlistedReceipts maps the log index of each receipt of the key to its
	// request ID, until the key's chain reaches it.
	unlistedReceipts map[uint64]string
}

// watchedFile is a set of request IDs that is read from path, unless it is empty.
type watchedFile struct {
	path       string
	loadedInfo os.FileInfo
	requestIDs map[string]struct{}
}

func newExpectations(policy *receipt.Policy, config *KeyConfig) *expectations {
	return &expectations{
		policy: policy, keyID: config.ID, unlistedReceipts: map[uint64]string{},
		receipts: watchedFile{path: config.ReceiptsFile}, ids: watchedFile{path: config.ExpectedIDsFile},
	}
}

func (e *expectations) isExpected(requestID string) bool {
	_, hasReceipt := e.receipts.requestIDs[requestID]
	_, hasID := e.ids.requestIDs[requestID]
	return hasReceipt || hasID || e.receipts.path == "" && e.ids.path == ""
}

// reloadFiles reads the files that changed. The chain has been listed below
// listedSize, so only receipts from there on can be matched against it.
func (e *expectations) reloadFiles(ctx context.Context, listedSize uint64) error {
	err := e.ids.reloadFile(func(input io.Reader, requestIDs map[string]struct{}) error {
		return receiptfile.ScanLines(input, func(lineNumber int, line []byte) error {
			if err := protocol.ValidateRequestID(line); err != nil {
				return fmt.Errorf("line %d: %w", lineNumber, err)
			}
			requestIDs[string(line)] = struct{}{}
			return nil
		})
	})
	if err != nil {
		return err
	}
	return e.receipts.reloadFile(func(input io.Reader, requestIDs map[string]struct{}) error {
		return receiptfile.VerifyLines(ctx, receipt.NewVerifier(e.policy), input, func(line *receiptfile.Line) error {
			switch {
			case line.Err != nil:
				return fmt.Errorf("line %d: %w", line.Number, line.Err)
			case line.Err == nil && line.Receipt.KeyID == e.keyID:
				requestIDs[line.Receipt.RequestID] = struct{}{}
				if line.Receipt.Proof.Index >= listedSize {
					e.unlistedReceipts[line.Receipt.Proof.Index] = line.Receipt.RequestID
				}
			}
			return nil
		})
	})
}

func (w *watchedFile) reloadFile(parse func(io.Reader, map[string]struct{}) error) error {
	if w.path == "" {
		return nil
	}
	file, err := os.Open(w.path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if w.loadedInfo != nil && os.SameFile(info, w.loadedInfo) && info.Size() == w.loadedInfo.Size() && info.ModTime().Equal(w.loadedInfo.ModTime()) {
		return nil
	}
	requestIDs := map[string]struct{}{}
	if err := parse(file, requestIDs); err != nil {
		return fmt.Errorf("%s: %w", w.path, err)
	}
	w.loadedInfo, w.requestIDs = info, requestIDs
	return nil
}
