package service

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/purlane/custody/internal/approver"
	"github.com/purlane/custody/internal/config"
)

// maxServiceCalls exceeds the calls that wait at a service while its endpoint hangs, so the allowlist's answers still come at once.
const maxServiceCalls = 4096

// NewServiceCaller returns a gateway's Caller of the approval service with the base URL in server.
func NewServiceCaller(server config.RemoteServer, timeout time.Duration, logger *slog.Logger) (*Caller, error) {
	server.URL = strings.TrimRight(server.URL, "/") + approvePath
	caller, err := newCaller("approval service", server, timeout, maxServiceCalls, logger)
	if err == nil {
		caller.exchangeBatch = askService
	}
	return caller, err
}

// askService leaves the check of each approval to the parties.
func askService(ctx context.Context, caller *Caller, batch []Question) error {
	request := approveRequest{make([]*approver.Payout, len(batch))}
	for position := range batch {
		request.Payouts[position] = batch[position].Payout
	}
	body, err := json.Marshal(&request)
	if err != nil {
		return err
	}
	return caller.postBody(ctx, body, func(response io.Reader) error { return readDecisions(response, caller.Name, batch) })
}

func readDecisions(response io.Reader, serviceName string, batch []Question) error {
	lines := bufio.NewScanner(response)
	lines.Buffer(nil, maxResponseSize)
	for lines.Scan() {
		var next decision
		if err := json.Unmarshal(lines.Bytes(), &next); err != nil {
			return err
		}
		for _, position := range next.Approved {
			if position < 0 || position >= len(batch) || next.Approval == nil {
				return fmt.Errorf("it approves position %d of %d payouts, or without an approval", position, len(batch))
			}
			batch[position].sendAnswer(Answer{Approval: next.Approval})
		}
		for _, refusal := range next.Refusals {
			if refusal.Position < 0 || refusal.Position >= len(batch) {
				return fmt.Errorf("it refuses position %d of %d payouts", refusal.Position, len(batch))
			}
			reason := fmt.Sprintf("the %s says %.*q", serviceName, 2*maxReasonLength, refusal.Reason)
			batch[refusal.Position].sendAnswer(Answer{Refusal: &Refusal{reason, refusal.IsTemporary}})
		}
	}
	if slices.ContainsFunc(batch, func(question Question) bool { return !question.isAnswered }) {
		return errors.Join(errors.New("its response omits a payout"), lines.Err())
	}
	return nil
}
