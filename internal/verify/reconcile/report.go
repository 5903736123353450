package reconcile

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
)

const (
	kindMissing = "entry_without_receipt"
	kindOutside = "receipt_outside_range"
	kindInvalid = "invalid_receipt"
	kindVoid    = "void_payout"
	// The remaining kinds need the intended payouts.
	kindUnexpected = "unexpected_payout"
	kindDifferent  = "different_payout"
	kindInvalidRow = "payout_with_invalid_row"
	// kindUncomparedVoid is a void entry with an intended ID and without a receipt.
	kindUncomparedVoid = "uncompared_void_payout"

	// maxTableDifferences bounds the differences of each kind that a table lists.
	maxTableDifferences = 20
)

// Difference is one finding, of one of the kinds above.
type Difference struct {
	Kind        string `json:"kind"`
	Index       uint64 `json:"index,omitzero"` // Entry 0 is the genesis.
	Time        string `json:"time,omitzero"`
	KeyID       string `json:"key_id,omitzero"`
	RequestID   string `json:"request_id,omitzero"`
	SubmitterID string `json:"submitter_id,omitzero"`
	Currency    string `json:"currency,omitzero"`
	Amount      string `json:"amount,omitzero"`
	Detail      string `json:"detail,omitzero"`
}

// Total covers the distinct receipts in the range with one key and one currency.
// For opaque messages, Currency and Amount are empty.
type Total struct {
	KeyID    string `json:"key_id"`
	Currency string `json:"currency"`
	Count    uint64 `json:"count"`
	Amount   string `json:"amount"`
}

// Summary is the result of a comparison.
type Summary struct {
	Range
	RequestCount uint64 `json:"request_count"`
	// CancellationCount is nil with Options.FollowsChains, because no chain has a cancellation.
	CancellationCount *uint64 `json:"cancellation_count"`
	MissingCount      uint64  `json:"entries_without_receipt"`
	OutsideCount      uint64  `json:"receipts_outside_range"`
	InvalidCount      uint64  `json:"invalid_receipts"`
	RepeatedCount     uint64  `json:"repeated_receipts"`
	// HasExpected is true if the log was compared with the intended payouts.
	HasExpected     bool   `json:"has_expected"`
	UnexpectedCount uint64 `json:"unexpected_payouts"`
	DifferentCount  uint64 `json:"different_payouts"`
	InvalidRowCount uint64 `json:"payouts_with_invalid_row"`
	VoidCount       uint64 `json:"void_payouts"`
	// ExcludedCount counts the receipts of keys and submitters that were not selected.
	ExcludedCount uint64  `json:"excluded_receipts"`
	Totals        []Total `json:"totals"`
}

// CountDifferences returns 0 if the receipts match the log.
func (s *Summary) CountDifferences() uint64 {
	return s.MissingCount + s.OutsideCount + s.InvalidCount + s.UnexpectedCount + s.DifferentCount + s.InvalidRowCount + s.VoidCount
}

// Report writes each difference as it is found, and then the summary.
type Report interface {
	writeDifference(*Difference) error
	writeSummary(*Summary) error
}

// NewReport returns a report in the format csv, json or, for any other, table.
func NewReport(format string, output io.Writer) Report {
	switch format {
	case "csv":
		report := &csvReport{csv.NewWriter(output)}
		_ = report.writeRecord("record", "key_id", "currency", "count", "amount", "index", "time", "request_id", "submitter_id", "detail") // It is buffered.
		return report
	case "json":
		report := &jsonReport{output: bufio.NewWriter(output)}
		fmt.Fprint(report.output, `{"differences":[`)
		return report
	}
	return &tableReport{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0), map[string]int{}}
}

type csvReport struct{ output *csv.Writer }

// writeRecord marks a cell that a spreadsheet would evaluate with an apostrophe.
func (r *csvReport) writeRecord(cells ...string) error {
	for i, cell := range cells {
		if cell != "" && strings.ContainsRune("=+-@'\t\r", rune(cell[0])) {
			cells[i] = "'" + cell
		}
	}
	return r.output.Write(cells)
}

func (r *csvReport) writeDifference(d *Difference) error {
	index := ""
	if d.Index > 0 {
		index = strconv.FormatUint(d.Index, 10)
	}
	return r.writeRecord(d.Kind, d.KeyID, d.Currency, "", d.Amount, index, d.Time, d.RequestID, d.SubmitterID, d.Detail)
}

func (r *csvReport) writeSummary(s *Summary) error {
	for _, total := range s.Totals {
		if err := r.writeRecord("total", total.KeyID, total.Currency, strconv.FormatUint(total.Count, 10), total.Amount, "", "", "", "", ""); err != nil {
			return err
		}
	}
	r.output.Flush()
	return r.output.Error()
}

type jsonReport struct {
	output    *bufio.Writer
	separator string
}

func (r *jsonReport) writeDifference(d *Difference) error {
	encoded, err := json.Marshal(d)
	if err == nil {
		_, err = fmt.Fprintf(r.output, "%s\n%s", r.separator, encoded)
	}
	r.separator = ","
	return err
}

func (r *jsonReport) writeSummary(s *Summary) error {
	encoded, err := json.Marshal(s)
	if err != nil {
		return err
	}
	fmt.Fprintf(r.output, "],\n\"summary\":%s}\n", encoded)
	return r.output.Flush()
}

type tableReport struct {
	output      *tabwriter.Writer
	countByKind map[string]int
}

func (r *tableReport) writeDifference(d *Difference) (err error) {
	// A thief's payout would seem to be the user's own if it were listed without the difference that identifies it.
	if (d.Kind == kindVoid || d.Kind == kindMissing) && max(r.countByKind[kindUnexpected], r.countByKind[kindDifferent], r.countByKind[kindInvalidRow]) > maxTableDifferences {
		r.countByKind[d.Kind] = max(r.countByKind[d.Kind], maxTableDifferences)
	}
	r.countByKind[d.Kind]++
	switch label := strings.ReplaceAll(d.Kind, "_", " "); {
	case r.countByKind[d.Kind] > maxTableDifferences+1:
	case r.countByKind[d.Kind] > maxTableDifferences:
		_, err = fmt.Fprintf(r.output, "%s: and more; --format csv or json lists all\n", label)
	case d.Kind == kindInvalid:
		_, err = fmt.Fprintf(r.output, "%s: %s\n", label, d.Detail)
	default:
		_, err = fmt.Fprintf(r.output, "%s: index %d, %s, key %s, submitter %s, request_id %q%s\n",
			label, d.Index, d.Time, d.KeyID, d.SubmitterID, d.RequestID, strings.TrimSuffix(": "+d.Detail, ": "))
	}
	return err
}

func (r *tableReport) writeSummary(s *Summary) error {
	var text strings.Builder
	text.WriteString("Key\tCurrency\tReceipts\tSum\n")
	for _, total := range s.Totals {
		fmt.Fprintf(&text, "%s\t%s\t%d\t%s\n", total.KeyID, cmp.Or(total.Currency, "no payout"), total.Count, total.Amount)
	}
	fmt.Fprintf(&text, "\nLog\t%s\nIndexes\tfrom %d, before %d\n", s.Origin, s.From, s.To)
	fmt.Fprintf(&text, "Logged requests\t%d\n", s.RequestCount)
	if s.CancellationCount != nil {
		fmt.Fprintf(&text, "Logged cancellations\t%d\n", *s.CancellationCount)
	}
	fmt.Fprintf(&text, "Entries without a receipt\t%d\n", s.MissingCount)
	fmt.Fprintf(&text, "Receipts outside the range\t%d\nInvalid receipts\t%d\n", s.OutsideCount, s.InvalidCount)
	fmt.Fprintf(&text, "Repeated receipts, counted once\t%d\nReceipts of other keys or submitters\t%d\n", s.RepeatedCount, s.ExcludedCount)
	if s.HasExpected {
		fmt.Fprintf(&text, "Unexpected payouts\t%d\nPayouts with another message\t%d\n", s.UnexpectedCount, s.DifferentCount)
		if s.InvalidRowCount > 0 {
			fmt.Fprintf(&text, "Payouts with an invalid row\t%d\n", s.InvalidRowCount)
		}
	}
	fmt.Fprintf(&text, "Void payouts\t%d\n", s.VoidCount)
	if !s.HasExpected {
		text.WriteString("\nA receipt exists for every logged payout, a thief's too. Pass --expected to compare the log with the payouts that you intended.\n")
	}
	if !s.IsFinal {
		text.WriteString("\nThe range ends at the end of the log, so later entries can still belong to it.\n")
	}
	_, err := io.WriteString(r.output, text.String())
	return cmp.Or(err, r.output.Flush())
}
