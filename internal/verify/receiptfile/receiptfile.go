// Package receiptfile verifies files of receipts and cancellations in JSON Lines format.
package receiptfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/purlane/custody/internal/platform/parallel"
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
	return ScanLinesWithEnds(input, func(lineNumber int, line []byte, _ bool) error { return visit(lineNumber, line) })
}

// ScanLinesWithEnds is like ScanLines. hasLineEnd is false for a last line that neither CR nor LF ends.
func ScanLinesWithEnds(input io.Reader, visit func(lineNumber int, line []byte, hasLineEnd bool) error) error {
	scanner := bufio.NewScanner(transform.NewReader(bufio.NewReaderSize(input, batchSize), unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxLineSize)
	hasLineEnd := false
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		advance, line, err := bufio.ScanLines(data, atEOF)
		hasLineEnd = advance > len(line)
		return advance, line, err
	})
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if line := bytes.TrimSpace(scanner.Bytes()); len(line) > 0 {
			if err := visit(lineNumber, line, hasLineEnd); err != nil {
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
	// If Err is nil, then Cancellation is authentic or, if that is nil, Receipt is.
	Receipt      receipt.Receipt
	Cancellation *receipt.Cancellation
	Err          error
	text         []byte
}

type batch[Inspection any] struct {
	lines       []Line
	inspections []Inspection
	byteCount   int
}

// resultSyntax matches a response of POST /v1/cancel.
var resultSyntax = regexp.MustCompile(`^\{\s*"(cancellation|receipt)"\s*:(.*)\}$`)

// parseText sets Receipt or Cancellation.
func (l *Line) parseText() error {
	err := l.Receipt.UnmarshalJSON(l.text)
	if err == nil {
		return nil
	}
	cancellation := new(receipt.Cancellation)
	switch match := resultSyntax.FindSubmatch(l.text); {
	case match == nil:
		if cancellation.UnmarshalJSON(l.text) != nil {
			return err
		}
	case string(match[1]) == "receipt":
		if err := l.Receipt.UnmarshalJSON(match[2]); err != nil {
			return fmt.Errorf("member receipt holds no receipt: %w", err)
		}
		return nil
	default:
		if err := cancellation.UnmarshalJSON(match[2]); err != nil {
			return fmt.Errorf("member cancellation holds no cancellation: %w", err)
		}
	}
	l.Cancellation = cancellation
	return nil
}

func (b *batch[Inspection]) verifyLines(verifier *receipt.Verifier, inspect func(*Line) Inspection) {
	var lines []*Line
	var receipts []*receipt.Receipt
	for i := range b.lines {
		line := &b.lines[i]
		line.Err = line.parseText()
		if line.Cancellation != nil {
			line.Err = verifier.VerifyCancellation(line.Cancellation)
		} else if line.Err == nil {
			lines, receipts = append(lines, line), append(receipts, &line.Receipt)
		}
	}
	for i, err := range verifier.VerifyBatch(receipts) {
		lines[i].Err = err
	}
	b.inspections = make([]Inspection, len(b.lines))
	for i := range b.lines {
		b.inspections[i] = inspect(&b.lines[i])
	}
}

// VerifyLines verifies the receipts of input on all cores, in bounded memory,
// and calls visit for each in input order. It returns only errors of reading and
// of visit.
func VerifyLines(ctx context.Context, verifier *receipt.Verifier, input io.Reader, visit func(*Line) error) error {
	return InspectLines(ctx, verifier, input, func(*Line) struct{} { return struct{}{} }, func(line *Line, _ *struct{}) error { return visit(line) })
}

// InspectLines is VerifyLines, and also calls inspect for each line, on all cores.
func InspectLines[Inspection any](ctx context.Context, verifier *receipt.Verifier, input io.Reader,
	inspect func(*Line) Inspection, visit func(*Line, *Inspection) error,
) error {
	// lineOverhead bounds the number of short lines in a batch.
	const lineOverhead = 512
	tasks := parallel.NewOrdered(func(verified *batch[Inspection]) error {
		for i := range verified.lines {
			if err := visit(&verified.lines[i], &verified.inspections[i]); err != nil {
				return err
			}
		}
		return nil
	})
	current := new(batch[Inspection])
	startCurrent := func() error {
		started := current
		current = new(batch[Inspection])
		return tasks.StartTask(func() *batch[Inspection] {
			started.verifyLines(verifier, inspect)
			return started
		})
	}
	err := ScanLines(input, func(lineNumber int, text []byte) error {
		current.lines = append(current.lines, Line{Number: lineNumber, text: bytes.Clone(text)})
		current.byteCount += len(text) + lineOverhead
		if current.byteCount < batchSize {
			return nil
		}
		return cmp.Or(startCurrent(), ctx.Err())
	})
	return cmp.Or(err, startCurrent(), tasks.Wait(), ctx.Err())
}
