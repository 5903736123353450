package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/internal/verify/monitor"
	"github.com/purlane/custody/internal/verify/reconcile"
)

// The files of --expected are a user's own records, so they can have rows that a gateway has refused.
// Such a row matters only if its request ID is logged.

// expectedFile is one file of --expected.
type expectedFile struct {
	*payoutfile.File
	// invalidRows has, by request ID, the problem of a row that has no message.
	invalidRows map[string]error
	// isRefusedByLog is that of the file's ReadOptions.
	isRefusedByLog func(requestID, terms string) (bool, error)
}

func openExpectedFile(ctx context.Context, path string, options payoutfile.ReadOptions) (file expectedFile, err error) {
	file.invalidRows, file.isRefusedByLog = map[string]error{}, options.IsRefusedByLog
	options.IsExpected = true
	options.SkipInvalidRow = func(requestID string, problem *payoutfile.RowError) {
		file.invalidRows[requestID] = fmt.Errorf("%s: %w", path, problem)
	}
	file.File, err = payoutfile.OpenFile(ctx, path, options)
	return file, err
}

// expectedFiles holds the payouts that the platform intended.
type expectedFiles []expectedFile

func openExpectedFiles(ctx context.Context, paths []string, options payoutfile.ReadOptions) (files expectedFiles, err error) {
	for _, path := range paths {
		file, err := openExpectedFile(ctx, path, options)
		if err != nil {
			files.closeFiles()
			return nil, err
		}
		if len(file.invalidRows) > 0 {
			fmt.Fprintf(os.Stderr, "%s has invalid rows for %d request IDs. Each is a difference only if its ID is logged.\n", path, len(file.invalidRows))
		}
		files = append(files, file)
	}
	return files, nil
}

func (f expectedFiles) closeFiles() {
	for _, file := range f {
		file.Close()
	}
}

// findMessage prefers a valid row to a refusable one, and that to an invalid one. Each may correct the next.
func (f expectedFiles) findMessage(requestID string) (message []byte, err error) {
	var problem error
	var valid, refusable [][]byte
	for _, file := range f {
		request, err := file.FindRow(requestID)
		switch {
		case err != nil:
			return nil, err
		case request == nil && problem == nil:
			problem = file.invalidRows[requestID]
		case request == nil:
		case file.IsRefusable(requestID):
			refusable = append(refusable, request.Message)
		case !slices.ContainsFunc(valid, func(other []byte) bool { return bytes.Equal(other, request.Message) }):
			valid = append(valid, request.Message)
		}
	}
	switch refusable = slices.CompactFunc(refusable, bytes.Equal); {
	case len(valid) == 1:
		return valid[0], nil
	case len(valid) > 1:
		return f.resolveConflict(requestID, valid)
	case len(refusable) == 1:
		return refusable[0], nil
	case len(refusable) > 1:
		return nil, &reconcile.InvalidRowError{Cause: errors.New("two files of --expected have different rows that a gateway would refuse")}
	case problem != nil:
		return nil, &reconcile.InvalidRowError{Cause: problem}
	}
	return nil, nil
}

// resolveConflict returns the only one of messages that the log does not show to be refused.
func (f expectedFiles) resolveConflict(requestID string, messages [][]byte) (selected []byte, err error) {
	conflictErr := fmt.Errorf("two files of --expected have different payouts with request_id %q", requestID)
	if f[0].isRefusedByLog == nil {
		return nil, conflictErr
	}
	for _, message := range messages {
		switch isRefused, err := f[0].isRefusedByLog(requestID, payoutfile.FormatMessageTerms(message)); {
		case err != nil:
			return nil, fmt.Errorf("%w, and the log has not shown whether one was refused: %w", conflictErr, err)
		case isRefused:
		case selected != nil:
			return nil, conflictErr
		default:
			selected = message
		}
	}
	if selected == nil {
		return nil, &reconcile.InvalidRowError{Cause: fmt.Errorf("%w, and none could be signed", conflictErr)}
	}
	return selected, nil
}

// newExpectedReader returns a monitor.KeyConfig.ReadExpected. It prints the problem of each invalid row once. refusals may be nil.
func newExpectedReader(options payoutfile.ReadOptions, refusals *refusalChecker) func(context.Context, io.Reader, monitor.RowVisitor) error {
	const maxWarnings = 100
	options.IsExpected = true
	warnedIDs := map[string]bool{}
	return func(ctx context.Context, input io.Reader, visit monitor.RowVisitor) error {
		problems := map[string]error{}
		if refusals != nil {
			options.IsRefusedByLog = refusals.bindContext(ctx)
		}
		options.SkipInvalidRow = func(requestID string, problem *payoutfile.RowError) { problems[requestID] = problem }
		if err := payoutfile.VisitMessageHashes(ctx, input, options, func(requestID string, messageHash [sha256.Size]byte, isRefusable bool, terms string) {
			delete(problems, requestID)
			visit(requestID, messageHash, monitor.RowDetails{IsRefusable: isRefusable, Terms: terms})
		}); err != nil {
			return err
		}
		for requestID, problem := range problems {
			visit(requestID, monitor.InvalidRowHash, monitor.RowDetails{})
			if !warnedIDs[requestID] && len(warnedIDs) < maxWarnings {
				warnedIDs[requestID] = true
				fmt.Fprintf(os.Stderr, "An expected row is invalid, so a payout with request_id %q is unknown unless it has a valid row too: %v\n", requestID, problem)
			}
		}
		return nil
	}
}
