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

const defaultSequenceWait = 100 * time.Millisecond

// approverTable gets payouts approved by approval services. A nil table has none.
//
// Only the parties refuse a payout. The gateway asks the services first if the amount is above a configured bound, and
// then sends the payout whatever they have answered, because it may be logged or need no approval. If the parties answer
// approval_required, it collects the remaining answers, and sends the payout once more if it has a new approval.
// It also asks first about a payout that is part of a sequence, because a second attempt would add a round to that.
type approverTable struct {
	rules []*approverRule
	// sequenceWait bounds the wait for the answers about payouts that may need no approval.
	sequenceWait time.Duration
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
		sequenceWait: defaultSequenceWait,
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
	rule   *approverRule
	payout approver.Payout
	// isUrgent means that the payout is first sent only once it has a quorum of approvals, or can get no further answer.
	isUrgent bool
	// sentCount is the number of approvals with which the payout was last sent. isRepeated means that it is being sent again.
	sentCount  int
	isRepeated bool
	// answers is nil until the services are asked. They have until deadline.
	answers   chan service.Answer
	deadline  time.Time
	approvals []*client.Approval
	refusals  []*service.Refusal
}

// newInquiry returns nil for a request that no service could approve.
func (t *approverTable) newInquiry(request *privatePayout) *inquiry {
	index := slices.IndexFunc(t.rules, func(rule *approverRule) bool { return rule.keys.ContainsKey(request.KeyID) })
	if index < 0 || request.instruction == nil && receipt.IsPrivate(request.Message) {
		return nil
	}
	amount, isPayout, _ := receipt.CheckMessage(request.Message, []byte(request.RequestID), []byte(request.KeyID))
	if !isPayout || len(request.Message) > client.MaxMessageSize {
		return nil
	}
	q := &inquiry{rule: t.rules[index], payout: approver.Payout{Message: request.Message, Instruction: request.instruction, InstructionSalt: request.salt}}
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

func (q *inquiry) hasAllAnswers() bool {
	return len(q.approvals)+len(q.refusals) >= len(q.rule.services)
}

// isSettled reports whether the parties' next answer is the payout's final result.
func (q *inquiry) isSettled() bool {
	return q == nil || q.hasAllAnswers() && !slices.ContainsFunc(q.refusals, func(refusal *service.Refusal) bool { return refusal.IsTemporary })
}

// collectAnswers returns once q has approvalCount approvals, or can get no further answer.
func (t *approverTable) collectAnswers(ctx context.Context, q *inquiry, approvalCount int) {
	for len(q.approvals) < approvalCount && !q.hasAllAnswers() {
		answer, hasAnswer := service.WaitForAnswer(ctx, q.answers, q.deadline)
		if !hasAnswer {
			answer.Refusal = &service.Refusal{Reason: fmt.Sprintf("an approval service has not answered within %s", q.rule.services[0].Timeout), IsTemporary: true}
		}
		t.recordAnswer(q, answer)
	}
}

// receiveAnswers takes the answers that come before deadline. The services can still give the others.
func (t *approverTable) receiveAnswers(ctx context.Context, payouts []*privatePayout, deadline time.Time) {
	for _, p := range payouts {
		for q := p.inquiry; q != nil && q.answers != nil && !q.hasAllAnswers() && p.isUnanswered(); {
			answer, hasAnswer := service.WaitForAnswer(ctx, q.answers, deadline)
			if !hasAnswer {
				break
			}
			t.recordAnswer(q, answer)
		}
	}
}

func (t *approverTable) recordAnswer(q *inquiry, answer service.Answer) {
	outcome := "approved"
	if answer.Refusal == nil {
		q.approvals = append(q.approvals, answer.Approval)
	} else if q.refusals, outcome = append(q.refusals, answer.Refusal), "refused"; answer.Refusal.IsTemporary {
		outcome = "undecided"
	}
	t.answers.WithLabelValues(outcome).Inc()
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

// openInquiries gives an inquiry to each of a call's payouts that a service could approve, and reports whether there is one.
func (t *approverTable) openInquiries(ctx context.Context, payouts []*privatePayout) (hasInquiry bool) {
	if t == nil {
		return false
	}
	for _, p := range selectPayouts(payouts, (*privatePayout).isUnanswered) {
		p.inquiry = t.newInquiry(p)
		hasInquiry = hasInquiry || p.inquiry != nil
	}
	if hasInquiry {
		early := selectSequences(payouts)
		t.askServices(listInquiries(early, func(*privatePayout) bool { return true }))
		t.askServices(listInquiries(payouts, func(p *privatePayout) bool { return p.inquiry.isUrgent && !p.needsLookup() }))
		// The answers about a payout that needs a lookup arrive during that.
		t.receiveAnswers(ctx, slices.DeleteFunc(early, (*privatePayout).needsLookup), time.Now().Add(t.sequenceWait))
	}
	return hasInquiry
}

func listInquiries(payouts []*privatePayout, isSelected func(*privatePayout) bool) (inquiries []*inquiry) {
	for _, p := range payouts {
		if p.inquiry != nil && isSelected(p) {
			inquiries = append(inquiries, p.inquiry)
		}
	}
	return inquiries
}

// signBatch is signer.SignBatch with the services' approvals.
func (t *approverTable) signBatch(ctx context.Context, signer Signer, requests []client.Request) ([]client.Result, error) {
	if t == nil {
		return signer.SignBatch(ctx, requests)
	}
	ctx, cancel := context.WithTimeout(ctx, client.CallTimeout)
	defer cancel()
	payouts := make([]*privatePayout, len(requests))
	for i, request := range requests {
		payouts[i] = &privatePayout{Request: request}
	}
	if !t.openInquiries(ctx, payouts) {
		return signer.SignBatch(ctx, requests)
	}
	for isFirst := true; slices.ContainsFunc(payouts, (*privatePayout).isUnanswered); isFirst = false {
		t.receiveAnswers(ctx, payouts, time.Time{})
		ready, _ := selectPayoutRound(payouts)
		if err := t.signRound(ctx, signer, ready, isFirst); err != nil {
			return nil, err
		}
	}
	return listResults(payouts), nil
}

// signRound sends payouts once. It gives each a result, except those that are to be sent again with a further approval.
// Only the first round of a call returns an error, which means that the call sent nothing.
func (t *approverTable) signRound(ctx context.Context, signer Signer, payouts []*privatePayout, isFirst bool) error {
	if len(payouts) == 0 {
		return nil
	}
	results, err := signer.SignBatch(ctx, t.approveInAdvance(ctx, payouts))
	if err != nil && isFirst {
		return err
	}
	setResults(payouts, results, err, "a later attempt of this call")
	if t != nil {
		t.reviewRefusals(ctx, payouts)
	}
	return nil
}

// approveInAdvance returns the requests of payouts with the approvals that have arrived, and with a quorum for each urgent one that can get it.
func (t *approverTable) approveInAdvance(ctx context.Context, payouts []*privatePayout) []client.Request {
	if urgent := listInquiries(payouts, func(p *privatePayout) bool { return p.inquiry.isUrgent && !p.inquiry.isRepeated }); len(urgent) > 0 {
		startedAt := time.Now()
		t.askServices(urgent)
		for _, q := range urgent {
			t.collectAnswers(ctx, q, q.rule.quorum)
		}
		t.waitSeconds.Observe(time.Since(startedAt).Seconds())
	}
	requests := listRequests(payouts)
	for i, p := range payouts {
		if q := p.inquiry; q != nil && len(q.approvals) > 0 {
			requests[i], q.sentCount = q.addApprovals(p.Request), len(q.approvals)
		}
	}
	return requests
}

// reviewRefusals clears each result approval_required for which the services give a further approval, and explains the others.
func (t *approverTable) reviewRefusals(ctx context.Context, payouts []*privatePayout) {
	t.askServices(listInquiries(payouts, func(p *privatePayout) bool { return needsApproval(p.result) }))
	for _, p := range payouts {
		switch q, problem := p.inquiry, p.result.Err; {
		case q == nil || problem == nil:
		case q.isRepeated && problem.Code == client.CodeOverloaded:
			p.result = newRetryResult("the attempt with an approval", problem)
		case needsApproval(p.result):
			// A payout that has not had a quorum need not wait for a service that hangs.
			neededCount := q.rule.quorum
			if q.sentCount >= neededCount {
				neededCount = len(q.rule.services)
			}
			t.collectAnswers(ctx, q, neededCount)
			if len(q.approvals) > q.sentCount {
				p.result, q.isRepeated = client.Result{}, true
				t.secondRounds.Inc()
			} else {
				p.result.Err = q.explainRefusal(problem)
			}
		}
	}
}
