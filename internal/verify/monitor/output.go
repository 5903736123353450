package monitor

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"
)

// Printer writes reports and key entries as text or as JSON Lines.
type Printer struct {
	Output  io.Writer
	UseJSON bool

	mutex sync.Mutex // serializes writes to Output
	// lastStatus is the text of the last report without its first line.
	lastStatus string
	lastSize   uint64
	hasPrinted bool
}

// maxPrintedKeys is the number of keys above which a text report has only their total.
const maxPrintedKeys = 10

func (p *Printer) writeOutput(text []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, err := p.Output.Write(text); err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	return nil
}

// PrintEntries writes entries of the followed keys. It may be called during PrintReport.
func (p *Printer) PrintEntries(entries []*KeyEntry) error {
	var text bytes.Buffer
	for _, entry := range entries {
		if p.UseJSON {
			if err := json.NewEncoder(&text).Encode(struct {
				Type string `json:"type"`
				*KeyEntry
			}{"entry", entry}); err != nil {
				return err
			}
			continue
		}
		marker := ""
		if entry.IsUnknown {
			marker = " UNKNOWN"
		}
		fmt.Fprintf(&text, "entry %d %s key=%s submitter=%q request=%q%s\n",
			entry.Index, entry.Time.Format(time.RFC3339), entry.KeyID, entry.SubmitterID, entry.RequestID, marker)
	}
	return p.writeOutput(text.Bytes())
}

// PrintChanges writes changes that concern the followed keys. It may be called during PrintReport.
func (p *Printer) PrintChanges(changes []Change) error {
	var text bytes.Buffer
	for i := range changes {
		if !p.UseJSON {
			fmt.Fprintln(&text, &changes[i])
		} else if err := json.NewEncoder(&text).Encode(struct {
			Type string `json:"type"`
			*Change
		}{"change", &changes[i]}); err != nil {
			return err
		}
	}
	return p.writeOutput(text.Bytes())
}

// PrintMembershipChange writes the start of an epoch.
func (p *Printer) PrintMembershipChange(change *MembershipChange) error {
	if !p.UseJSON {
		return p.writeOutput(fmt.Appendln(nil, change))
	}
	line, err := json.Marshal(struct {
		Type string `json:"type"`
		*MembershipChange
	}{"membership", change})
	if err != nil {
		return err
	}
	return p.writeOutput(append(line, '\n'))
}

// PrintReport writes report. The text form omits a report that differs from the
// previous one only in time.
func (p *Printer) PrintReport(report *Report) error {
	if p.UseJSON {
		line, err := json.Marshal(struct {
			Type string `json:"type"`
			*Report
		}{"report", report})
		if err != nil {
			return err
		}
		return p.writeOutput(append(line, '\n'))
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
	var entryCount uint64
	completeSize := report.Size
	for _, key := range report.Keys {
		entryCount, completeSize = entryCount+key.EntryCount, min(completeSize, key.CompleteSize)
		if len(report.Keys) <= maxPrintedKeys {
			fmt.Fprintf(&status, "  key %s has %d entries below size %d\n", key.ID, key.EntryCount, key.CompleteSize)
		}
	}
	if len(report.Keys) > maxPrintedKeys {
		fmt.Fprintf(&status, "  %d keys have %d entries below size %d\n", len(report.Keys), entryCount, completeSize)
	}
	for _, alert := range report.Alerts {
		fmt.Fprintf(&status, "  ALERT %s: %s\n", alert.Kind, indentLines(alert.Detail))
		if alert.EvidenceFile != "" {
			fmt.Fprintf(&status, "    evidence: %s\n", alert.EvidenceFile)
		}
		if alert.Evidence != nil {
			line, _ := json.Marshal(alert.Evidence) // No field can fail.
			fmt.Fprintf(&status, "    evidence, not stored: %s\n", line)
		}
		if alert.Checkpoint != "" {
			fmt.Fprintf(&status, "    checkpoint, not stored: %q\n", alert.Checkpoint)
		}
	}
	if p.hasPrinted && p.lastSize == report.Size && p.lastStatus == status.String() {
		return nil
	}
	p.hasPrinted, p.lastSize, p.lastStatus = true, report.Size, status.String()
	result := "ok"
	if len(report.Alerts) > 0 {
		result = string(report.Alerts[0].Kind)
	}
	return p.writeOutput(fmt.Appendf(nil, "%s %s: %s at size %d, %d of %d parties current\n%s",
		report.Time.Format(time.RFC3339), result, report.Origin, report.Size, currentCount, len(report.Parties), p.lastStatus))
}

func indentLines(text string) string { return strings.ReplaceAll(text, "\n", "\n    ") }
