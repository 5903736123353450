// Package receiptfile verifies files of receipts in JSON Lines format.
package receiptfile

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/purlane/custody/receipt"
)

const (
	maxLineSize = 1 << 20
	// batchSize is the number of input bytes that one goroutine verifies.
	batchSize = 256 << 10
)

// ScanLines calls visit with each line of input that is not blank, without
// surrounding white space, and with its number, counted from 1. The input may
// have a byte-order mark and CRLF line endings. visit must not retain line.
func ScanLines(input io.Reader, visit func(lineNumber int, line []byte) error) error {
	scanner := bufio.NewScanner(transform.NewReader(bufio.NewReaderSize(input, batchSize), unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxLineSize)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if line := bytes.TrimSpace(scanner.Bytes()); len(line) > 0 {
			if err := visit(lineNumber, line); err != nil {
				return err
			}
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d exceeds the limit of %d bytes", lineNumber, maxLineSize)
	}
	return scanner.Err()
}

// Line is the outcome for one line of the input.
type Line struct {
	Number int
	// Receipt is authentic only if Err is nil.
	Receipt receipt.Receipt
	Err     error
	text    []byte
}

type batch struct {
	lines     []Line
	byteCount int
	done      chan struct{}
}

func (b *batch) verifyLines(verifier *receipt.Verifier) {
	defer close(b.done)
	for i := range b.lines {
		line := &b.lines[i]
		if line.Err = line.Receipt.UnmarshalJSON(line.text); line.Err == nil {
			line.Err = verifier.Verify(&line.Receipt)
		}
	}
}

// VerifyLines verifies the receipts of input on all cores, in bounded memory,
// and calls visit for each in input order. It returns only errors of reading.
func VerifyLines(ctx context.Context, verifier *receipt.Verifier, input io.Reader, visit func(*Line)) error {
	// lineOverhead bounds the number of short lines in a batch.
	const lineOverhead = 512
	var running []*batch
	finishOldest := func() {
		<-running[0].done
		for i := range running[0].lines {
			visit(&running[0].lines[i])
		}
		running[0], running = nil, running[1:]
	}
	current := &batch{}
	startCurrent := func() {
		if len(running) == 2*runtime.GOMAXPROCS(0) {
			finishOldest()
		}
		current.done = make(chan struct{})
		go current.verifyLines(verifier)
		running, current = append(running, current), &batch{}
	}
	err := ScanLines(input, func(lineNumber int, text []byte) error {
		current.lines = append(current.lines, Line{Number: lineNumber, text: bytes.Clone(text)})
		if current.byteCount += len(text) + lineOverhead; current.byteCount >= batchSize {
			startCurrent()
		}
		return ctx.Err()
	})
	for startCurrent(); len(running) > 0; {
		finishOldest()
	}
	return err
}

// VerifyFile verifies the receipts in the file at path, and writes one line to
// failures for each invalid one. The error is nil only if the file has at least
// one receipt and all are valid.
func VerifyFile(ctx context.Context, policy *receipt.Policy, path string, failures io.Writer) (validCount int, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	invalidCount := 0
	err = VerifyLines(ctx, receipt.NewVerifier(policy), file, func(line *Line) {
		if line.Err == nil {
			validCount++
			return
		}
		invalidCount++
		fmt.Fprintf(failures, "%s: line %d: %v\n", path, line.Number, line.Err)
	})
	switch {
	case err != nil:
		return validCount, fmt.Errorf("%s: %w", path, err)
	case invalidCount > 0:
		return validCount, fmt.Errorf("%s: %d of %d receipts are invalid", path, invalidCount, invalidCount+validCount)
	case validCount == 0:
		return 0, fmt.Errorf("%s contains no receipt", path)
	}
	return validCount, nil
}
