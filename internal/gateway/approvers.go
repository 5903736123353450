package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/approver"
	"github.com/purlane/custody/internal/approver/service"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
)

// approverTable gets payouts approved by approval services. A nil table has none.
//
// Only the parties refuse a payout. The gateway asks the services first if the amount is above a configured bound, and
// then sends the payout whatever they have answered, because it may be logged or need no approval. If the parties answer
// approval_required, it collects the remaining answers, and sends the payout once more if it has a new approval.
type approverTable struct {
	rules        []*approverRule
	answers      *prometheus.CounterVec
	waitSeconds  prometheus.Histogram
	secondRounds prometheus.Counter
}

type approverRule struct {
	keys governance.KeySet
	// askAbove is in minor units.
	askAbove map[receipt.Currency]uint64
	quorum   int
	services []*service.Caller
}

func newApproverTable(rules []config.ApproverRule, metrics prometheus.Registerer, logger *slog.Logger) (*approverTable, error) {
	if len(rules) == 0 {
		return nil, nil
	}
	factory := promauto.With(metrics)
	t := &approverTable{
		answers: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "custody_gateway_approver_answers_total", Help: "Answers of approval services that a payout waited for, by outcome: approved, refused or undecided.",
		}, []string{"outcome"}),
		waitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "custody_gateway_approver_wait_seconds", Help: "Time that a call waited for approval services before it was first sent.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
		secondRounds: factory.NewCounter(prometheus.CounterOpts{
			Name: "custody_gateway_approver_second_rounds_total", Help: "Payouts that were sent twice, because they needed an approval that the gateway had not waited for.",
		}),
	}
	// An alert needs the series to exist before its first event.
	t.answers.WithLabelValues("undecided")
	for index, configured := range rules {
		rule, err := parseApproverRule(configured, logger)
		if err != nil {
			return nil, fmt.Errorf("approvers[%d]: %w", index, err)
		}
		t.rules = append(t.rules, rule)
	}
	return t, nil
}

func parseApproverRule(configured config.ApproverRule, logger *slog.Logger) (rule *approverRule, err error) {
	rule = &approverRule{askAbove: map[receipt.Currency]uint64{}, quorum: configured.Quorum}
	if rule.keys, err = governance.ParseKeySet(configured.Keys); err != nil {
		return nil, fmt.Errorf("keys: %w", err)
	}
	for code, decimal := range configured.AskAbove {
		var amount receipt.Amount
		if amount.Currency, err = receipt.ParseCurrency(code); err == nil {
			amount, err = receipt.ParseAmount(decimal, amount.Currency)
		}
		if err != nil {
			return nil, fmt.Errorf("ask_above: %w", err)
		}
		rule.askAbove[amount.Currency] = amount.MinorUnits
	}
	if len(configured.Services) > client.MaxApprovals {
		return nil, fmt.Errorf("services has %d elements, the limit is %d", len(configured.Services), client.MaxApprovals)
	}
	for _, server := range configured.Services {
		caller, err := service.NewServiceCaller(server, configured.Timeout, logger)
		if err != nil {
			return nil, err
		}
		rule.services = append(rule.services, caller)
	}
	return rule, nil
}

// loadTokens reads the token of each service. They are in use once each function in useTokens is called.
func (t *approverTable) loadTokens() (useTokens []func(), err error) {
	if t == nil {
		return nil, nil
	}
	for _, rule := range t.rules {
		for _, caller := range rule.services {
			useToken, err := caller.LoadToken()
			if err != nil {
				return nil, err
			}
			useTokens = append(useTokens, useToken)
		}
	}
	return useTokens, nil
}

// inquiry is the state of one payout that its rule's services can approve.
type inquiry struct {
	// position is the payout's index in its round.
	position int
	rule     *approverRule
	payout   approver.Payout
	// isUrgent means that the services are asked before the payout is first sent.
	isUrgent bool
	// answers is nil until the services are asked. They have until deadline.
	answers   chan service.Answer
	deadline  time.Time
	approvals []*client.Approval
	refusals  []*service.Refusal
}

// newInquiry returns nil for a request that no service could approve. private is nil for a request without an instruction.
func (t *approverTable) newInquiry(request *client.Request, private *privatePayout) *inquiry {
	index := slices.IndexFunc(t.rules, func(rule *approverRule) bool { return rule.keys.ContainsKey(request.KeyID) })
	if index < 0 || private == nil && receipt.IsPrivate(request.Message) {
		return nil
	}
	amount, isPayout, _ := receipt.CheckMessage(request.Message, []byte(request.RequestID), []byte(request.KeyID))
	if !isPayout || len(request.Message) > client.MaxMessageSize {
		return nil
	}
	q := &inquiry{rule: t.rules[index], payout: approver.Payout{Message: request.Message}}
	if private != nil {
		q.payout.Instruction, q.payout.InstructionSalt = private.instruction, private.salt
	}
	bound, hasBound := q.rule.askAbove[amount.Currency]
	// The caller's own approvals are likely to suffice.
	q.isUrgent = hasBound && amount.MinorUnits > bound && !slices.ContainsFunc(request.Approvals, q.isCoveredBy)
	return q
}

func (q *inquiry) isCoveredBy(candidate *client.Approval) bool {
	return candidate.CoversMessage(q.payout.Message)
}

// askServices asks about those of inquiries that it has not asked about.
func (t *approverTable) askServices(inquiries []*inquiry) {
	for _, rule := range t.rules {
		var questions []service.Question
		deadline := time.Now().Add(rule.services[0].Timeout)
		for _, q := range inquiries {
			if q.rule == rule && q.answers == nil {
				q.answers, q.deadline = make(chan service.Answer, len(rule.services)), deadline
				questions = append(questions, service.Question{Payout: &q.payout, Answers: q.answers})
			}
		}
		if len(questions) > 0 {
			for _, caller := range rule.services {
				caller.AskQuestions(questions)
			}
		}
	}
}

// collectAnswers returns once q has approvalCount approvals, or can get no further answer.
func (t *approverTable) collectAnswers(ctx context.Context, q *inquiry, approvalCount int) {
	for len(q.approvals) < approvalCount && len(q.approvals)+len(q.refusals) < len(q.rule.services) {
		answer, hasAnswer := service.WaitForAnswer(ctx, q.answers, q.deadline)
		if !hasAnswer {
			answer.Refusal = &service.Refusal{Reason: fmt.Sprintf("an approval service has not answered within %s", q.rule.services[0].Timeout), IsTemporary: true}
		}
		outcome := "approved"
		if answer.Refusal == nil {
			q.approvals = append(q.approvals, answer.Approval)
		} else if q.refusals, outcome = append(q.refusals, answer.Refusal), "refused"; answer.Refusal.IsTemporary {
			outcome = "undecided"
		}
		t.answers.WithLabelValues(outcome).Inc()
	}
}

// addApprovals returns request with the services' approvals and those of its own that cover it. If they exceed
// client.MaxApprovals, it omits its own that expire first.
func (q *inquiry) addApprovals(request client.Request) client.Request {
	own := slices.DeleteFunc(slices.Clone(request.Approvals), func(candidate *client.Approval) bool { return !q.isCoveredBy(candidate) })
	slices.SortStableFunc(own, func(a, b *client.Approval) int { return b.GetExpiry().Compare(a.GetExpiry()) })
	request.Approvals = slices.Concat(q.approvals, own[:min(len(own), client.MaxApprovals-len(q.approvals))])
	return request
}

// explainRefusal adds the services' reasons to the parties' approval_required. The result is retryable if the services
// that have not decided could complete the quorum.
func (q *inquiry) explainRefusal(problem *client.Error) *client.Error {
	reasons, undecidedCount := []string{problem.Detail}, 0
	for _, refusal := range q.refusals {
		if reasons = append(reasons, refusal.Reason); refusal.IsTemporary {
			undecidedCount++
		}
	}
	if undecidedCount > 0 && len(q.approvals)+undecidedCount >= q.rule.quorum {
		return client.Errorf(client.CodeUnavailable, "%s; retry with the same request_id", strings.Join(reasons, "; "))
	}
	return client.Errorf(problem.Code, "%s", strings.Join(reasons, "; "))
}

func needsApproval(result client.Result) bool {
	return result.Err != nil && result.Err.Code == client.CodeApprovalRequired
}

// signBatch is signer.SignBatch with the services' approvals. private is nil, or has the instruction of each request.
func (t *approverTable) signBatch(ctx context.Context, signer Signer, requests []client.Request, private []*privatePayout) ([]client.Result, error) {
	if t == nil {
		return signer.SignBatch(ctx, requests)
	}
	inquiries := make([]*inquiry, len(requests))
	for position := range requests {
		var own *privatePayout
		if private != nil {
			own = private[position]
		}
		inquiries[position] = t.newInquiry(&requests[position], own)
	}
	if !slices.ContainsFunc(inquiries, func(q *inquiry) bool { return q != nil }) {
		return signer.SignBatch(ctx, requests)
	}
	ctx, cancel := context.WithTimeout(ctx, client.CallTimeout)
	defer cancel()
	results := make([]client.Result, len(requests))
	for isFirst := true; slices.Contains(results, client.Result{}); isFirst = false {
		positions := selectRound(requests, inquiries, results)
		if len(positions) == 0 {
			break
		}
		round, roundInquiries := make([]client.Request, len(positions)), []*inquiry(nil)
		for i, position := range positions {
			round[i] = requests[position]
			if q := inquiries[position]; q != nil {
				q.position, roundInquiries = i, append(roundInquiries, q)
			}
		}
		answers, err := t.signRound(ctx, signer, round, roundInquiries)
		if err != nil && isFirst {
			return nil, err
		}
		for i, position := range positions {
			if err != nil {
				results[position] = newRetryResult("the attempt after an earlier request with the same request_id", err)
			} else {
				results[position] = answers[i]
			}
		}
	}
	return results, nil
}

// selectRound returns the positions without a result that can be sent now. A request with an inquiry may be sent again
// with an approval, so a later one with its ID waits for its result. If that is retryable, selectRound fails the later one.
func selectRound(requests []client.Request, inquiries []*inquiry, results []client.Result) (positions []int) {
	order := requestOrder{}
	for position := range requests {
		requestID := requests[position].RequestID
		switch state := order.getState(requestID); {
		case results[position] != client.Result{}:
			order.recordResult(requestID, results[position])
		case state == idUndecided:
			results[position].Err = errEarlierUndecided
		case state != idAwaited:
			positions = append(positions, position)
			if inquiries[position] != nil && position < len(requests)-1 {
				order.raiseState(requestID, idAwaited)
			}
		}
	}
	return positions
}

// signRound sends requests, and again those of inquiries that need a further approval.
func (t *approverTable) signRound(ctx context.Context, signer Signer, requests []client.Request, inquiries []*inquiry) ([]client.Result, error) {
	urgent := slices.DeleteFunc(slices.Clone(inquiries), func(q *inquiry) bool { return !q.isUrgent })
	results, err := signer.SignBatch(ctx, t.approveInAdvance(ctx, requests, urgent))
	if err != nil {
		return nil, err
	}
	inquiries = slices.DeleteFunc(inquiries, func(q *inquiry) bool { return !needsApproval(results[q.position]) })
	if len(inquiries) > 0 {
		t.signAgain(ctx, signer, requests, inquiries, results)
	}
	return results, nil
}

// approveInAdvance returns requests with a quorum of approvals for each of urgent that can get one.
func (t *approverTable) approveInAdvance(ctx context.Context, requests []client.Request, urgent []*inquiry) []client.Request {
	if len(urgent) == 0 {
		return requests
	}
	startedAt, approved := time.Now(), slices.Clone(requests)
	t.askServices(urgent)
	for _, q := range urgent {
		t.collectAnswers(ctx, q, q.rule.quorum)
		approved[q.position] = q.addApprovals(requests[q.position])
	}
	t.waitSeconds.Observe(time.Since(startedAt).Seconds())
	return approved
}

// signAgain replaces the results of inquiries, for which the parties have answered approval_required.
func (t *approverTable) signAgain(ctx context.Context, signer Signer, requests []client.Request, inquiries []*inquiry, results []client.Result) {
	t.askServices(inquiries)
	// The first pass is for the payouts that have not had a quorum, which need not wait for a service that hangs.
	for _, waitsForAll := range []bool{false, true} {
		var repeated []client.Request
		var positions []int
		for _, q := range inquiries {
			if !needsApproval(results[q.position]) {
				continue
			}
			sentCount, neededCount := len(q.approvals), q.rule.quorum
			if waitsForAll {
				neededCount = len(q.rule.services)
			}
			if t.collectAnswers(ctx, q, neededCount); len(q.approvals) > sentCount {
				repeated, positions = append(repeated, q.addApprovals(requests[q.position])), append(positions, q.position)
			}
		}
		if len(repeated) == 0 {
			continue
		}
		t.secondRounds.Add(float64(len(repeated)))
		answers, err := signer.SignBatch(ctx, repeated)
		for i, position := range positions {
			if err != nil {
				results[position] = newRetryResult("the attempt with an approval", err)
			} else if problem := answers[i].Err; problem != nil && problem.Code == client.CodeOverloaded {
				results[position] = newRetryResult("the attempt with an approval", problem)
			} else {
				results[position] = answers[i]
			}
		}
	}
	for _, q := range inquiries {
		if result := &results[q.position]; needsApproval(*result) {
			result.Err = q.explainRefusal(result.Err)
		}
	}
}
