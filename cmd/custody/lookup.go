package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// The values of lookupResult.Status.
const (
	statusLogged    = "logged"
	statusCancelled = "cancelled"
	statusVoid      = "void"
	statusAbsent    = "absent"
)

type lookupCommand struct {
	Policy    string `required:"" help:"The cluster's trust policy, policy.txt." placeholder:"FILE"`
	JSON      bool   `help:"Print one JSON object, with the entry and its proof."`
	RequestID string `arg:"" help:"Request ID."`
}

func (*lookupCommand) Help() string {
	return "Prints logged, cancelled, void or absent, and then the details. The exit code is 0 for logged, 2 for the other three, " +
		"and 1 if the parties prove none. An absent ID can still be logged later: only a cancellation permits a reissue."
}

// lookupResult is the output of lookupCommand.
type lookupResult struct {
	Status    string `json:"status"`
	RequestID string `json:"request_id"`
	// Size is that of a tree which had every receipt's entry when the command started.
	Size uint64 `json:"size"`
	// AbsentAt names the parties that have signed that this tree lacks the ID.
	AbsentAt []string `json:"absent_at,omitempty"`
	*loggedID
}

// loggedID describes the entry that owns a request ID.
type loggedID struct {
	// LoggedRequestID is set if the entry has another spelling of the UUID.
	LoggedRequestID string        `json:"logged_request_id,omitempty"`
	Time            time.Time     `json:"time"`
	KeyID           string        `json:"key_id"`
	SubmitterID     string        `json:"submitter_id"`
	Void            string        `json:"void,omitempty"`
	Entry           []byte        `json:"entry"`
	Proof           receipt.Proof `json:"proof"`
}

func (c *lookupCommand) Run(ctx context.Context) error {
	if err := protocol.ValidateRequestID(c.RequestID); err != nil {
		return err
	}
	policy, err := receipt.LoadPolicy(c.Policy)
	if err != nil {
		return err
	}
	result, err := lookUpRequestID(ctx, policy, c.RequestID)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		_, err = io.WriteString(os.Stdout, result.String())
	}
	if err == nil && result.Status != statusLogged {
		return negativeResult(fmt.Sprintf("request_id %q is %s", c.RequestID, result.Status))
	}
	return err
}

func lookUpRequestID(ctx context.Context, policy *receipt.Policy, requestID string) (*lookupResult, error) {
	state, err := fetchCurrentState(ctx, policy)
	if err != nil {
		return nil, err
	}
	log, err := logclient.New(state.Policy, logclient.Options{})
	if err != nil {
		return nil, err
	}
	defer log.Close()
	owner, absentAt, err := log.ProveRequestID(ctx, requestID, state.Checkpoint.Checkpoint)
	if err != nil {
		return nil, err
	}
	result := &lookupResult{Status: statusAbsent, RequestID: requestID, Size: state.Checkpoint.Size}
	if owner == nil {
		result.AbsentAt = state.Policy.ListNames(absentAt)
		return result, nil
	}
	if state.RulesVersion >= protocol.BlockVersion5 {
		if err := checkCoversAllSpellings(ctx, log, owner, state.Checkpoint.Checkpoint); err != nil {
			return nil, err
		}
	}
	result.Status, result.loggedID = statusLogged, &loggedID{Entry: owner.Entry, Proof: owner.Proof}
	entry, err := receipt.ParseRequestEntry(owner.Entry)
	if err != nil {
		cancellation, _ := receipt.ParseCancellationEntry(owner.Entry) // An owner has one of the two types.
		result.Status = statusCancelled
		entry = receipt.RequestEntry{TimestampMS: cancellation.TimestampMS, KeyID: cancellation.KeyID, RequestID: cancellation.RequestID, SubmitterID: cancellation.SubmitterID}
	} else if void := state.Voids.FindVoid(&entry); void != nil {
		result.Status, result.Void = statusVoid, void.String()
	}
	result.Time, result.KeyID, result.SubmitterID = time.UnixMilli(int64(entry.TimestampMS)).UTC(), string(entry.KeyID), string(entry.SubmitterID)
	if string(entry.RequestID) != requestID {
		result.LoggedRequestID = string(entry.RequestID)
	}
	return result, nil
}

// checkCoversAllSpellings fails for a cancellation from before block version 5 that a request in the canonical spelling does not find.
func checkCoversAllSpellings(ctx context.Context, log *logclient.Client, owner *logclient.ProvenEntry, checkpoint receipt.Checkpoint) error {
	loggedID := string(receipt.ParseRequestID(owner.Entry))
	canonicalID := receipt.CanonicalizeRequestID(loggedID)
	if owner.Entry[0] != receipt.TypeCancellation || loggedID == canonicalID {
		return nil
	}
	canonicalOwner, _, err := log.ProveRequestID(ctx, canonicalID, checkpoint)
	if err == nil && (canonicalOwner == nil || canonicalOwner.Entry[0] != receipt.TypeCancellation) {
		return fmt.Errorf("entry %d cancels only the spelling %q, because it precedes block version 5; cancel %q too before you reissue the payout", owner.Proof.Index, loggedID, canonicalID)
	}
	return err
}

// String returns the status on one line, and then one detail a line.
func (r *lookupResult) String() string {
	if r.loggedID == nil {
		return fmt.Sprintf("%s\nThe first %d entries of the log lack this ID, as signed by %s.\nIt can still be logged later, so only a cancellation permits a reissue.\n",
			r.Status, r.Size, strings.Join(r.AbsentAt, ", "))
	}
	text := fmt.Sprintf("%s\nentry      %d\ntime       %s\nkey        %s\nsubmitter  %s\n", r.Status, r.Proof.Index, r.Time.Format(time.RFC3339), r.KeyID, r.SubmitterID)
	if r.LoggedRequestID != "" {
		text += fmt.Sprintf("spelling   %q\n", r.LoggedRequestID)
	}
	if r.Void != "" {
		text += fmt.Sprintf("void       %s\n", r.Void)
	}
	return text
}
