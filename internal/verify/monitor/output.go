package monitor

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"
)

// Printer writes reports and key entries as text or as JSON Lines.
type Printer struct {
	Output  io.Writer
	UseJSON bool
	// lastStatus is the text of the last report without its first line.
	lastStatus string
	lastSize   uint64
	hasPrinted bool
}

// PrintEntry writes one entry of the followed key.
func (p *Printer) PrintEntry(entry *KeyEntry) {
	if p.UseJSON {
		_ = json.NewEncoder(p.Output).Encode(struct {
			Type string `json:"type"`
			*KeyEntry
		}{"entry", entry})
		return
	}
	marker := ""
	if entry.IsUnknown {
		marker = " UNKNOWN"
	}
	fmt.Fprintf(p.Output, "entry %d %s key=%s submitter=%q request=%q%s\n",
		entry.Index, entry.Time.Format(time.RFC3339), entry.KeyID, entry.SubmitterID, entry.RequestID, marker)
}

// PrintReport writes report. The text form omits a report that differs from the
// previous one only in time.
func (p *Printer) PrintReport(report *Report) {
	if p.UseJSON {
		_ = json.NewEncoder(p.Output).Encode(struct {
			Type string `json:"type"`
			*Report
		}{"report", report})
		return
	}
	var status strings.Builder
	currentCount := 0
	for _, party := range report.Parties {
		switch {
		case party.State == PartyCurrent:
			currentCount++
		case party.Detail != "":
			fmt.Fprintf(&status, "  %s is %s: %s\n", party.Name, party.State, indentLines(party.Detail))
		default:
			fmt.Fprintf(&status, "  %s is %s at size %d\n", party.Name, party.State, party.Size)
		}
	}
	if key := report.Key; key != nil {
		fmt.Fprintf(&status, "  key %s has %d entries below size %d\n", key.ID, key.EntryCount, key.CompleteSize)
	}
	for _, alert := range report.Alerts {
		fmt.Fprintf(&status, "  ALERT %s: %s\n", alert.Kind, indentLines(alert.Detail))
		if alert.EvidenceFile != "" {
			fmt.Fprintf(&status, "    evidence: %s\n", alert.EvidenceFile)
		}
	}
	if p.hasPrinted && p.lastSize == report.Size && p.lastStatus == status.String() {
		return
	}
	p.hasPrinted, p.lastSize, p.lastStatus = true, report.Size, status.String()
	result := "ok"
	if len(report.Alerts) > 0 {
		result = string(report.Alerts[0].Kind)
	}
	fmt.Fprintf(p.Output, "%s %s: %s at size %d, %d of %d parties current\n%s",
		report.Time.Format(time.RFC3339), result, report.Origin, report.Size, currentCount, len(report.Parties), p.lastStatus)
}

func indentLines(text string) string { return strings.ReplaceAll(text, "\n", "\n    ") }
