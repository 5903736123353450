package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/receipt"
)

// maxPayoutSteps bounds the work for a call whose payouts wait for each other. A first payout and its replacement take three steps,
// of which two ask the parties. Each approval that comes late adds one.
const maxPayoutSteps = 16

// errNoBlindingSecret leaves the outcome unknown, since another gateway may have signed the payouts.
var errNoBlindingSecret = client.Errorf(client.CodeUnavailable,
	"this gateway has no blinding secret, so it builds no private payout and this call sent nothing; give it the platform's %s, which `custody setup blinding-secret` creates", config.BlindingFileName)

// privatePayout is one element of a call to POST /v1/payouts. Only Request reaches the SDK.
// A request of another route has no instruction, and passes as one through the rounds for approvals and objections.
type privatePayout struct {
	client.Request
	instruction, salt []byte
	replacesID        string
	// precedingID is replaces in a message that the caller has built. The parties check it, so the payout only must not overtake that ID.
	precedingID string
	// objection says why no bank could pay the payout. It does not refuse one that is logged.
	objection error
	// inquiry is nil unless an approval service can approve the payout.
	inquiry *inquiry
	// isChecked is set by checkPayout.
	isChecked bool
	// isDeferred is set by deferRefusals.
	isDeferred bool
	// awaitsResolution means that only the resolution of a conflict can supply the first payout.
	awaitsResolution bool
	// isArchived means that the ID conflicts with a message that no party supplies.
	isArchived bool
	// first is the receipt of the payout in replaces, or why this call cannot know it. It has neither field before a lookup.
	first client.Result
	// result has neither field while the payout is yet to be sent.
	result client.Result
}

// buildMessage requires p.instruction to be that of payout.
func (p *privatePayout) buildMessage(payout *receipt.Payout, secret *config.BlindingSecret) (err error) {
	p.salt = secret.DeriveSalt(payout.RequestID, p.instruction)
	payout.BlindingID, payout.InstructionHash = secret.ID, receipt.HashInstruction(p.salt, p.instruction)
	p.Message, err = payout.BuildMessage()
	return err
}

func (p *privatePayout) parseMessage() *receipt.Payout {
	payout, _ := receipt.ParsePayout(p.Message) // buildMessage has checked it.
	return &payout
}

func (p *privatePayout) isUnanswered() bool { return p.result == client.Result{} }

func (p *privatePayout) needsLookup() bool {
	return p.isUnanswered() && !p.isChecked && (p.objection != nil || p.replacesID != "")
}

func selectPayouts(payouts []*privatePayout, isSelected func(*privatePayout) bool) (selected []*privatePayout) {
	for _, p := range payouts {
		if isSelected(p) {
			selected = append(selected, p)
		}
	}
	return selected
}

// reserveChecks reserves the memory for the lookups of signPayouts.
func (c *call) reserveChecks(payouts []*privatePayout) error {
	checkCount := len(selectPayouts(payouts, (*privatePayout).needsLookup))
	return c.reserveBytes(estimateLookupSize(checkCount) + estimateLookupSize(2*min(checkCount, maxPrefetchedPayouts)))
}

// admitPayouts decodes the body, and builds each message with the first of secrets.
func (h *Handler) admitPayouts(c *call) (payouts []*privatePayout, secrets []config.BlindingSecret, err error) {
	if secrets = *h.blindingSecrets.Load(); len(secrets) == 0 {
		return nil, nil, c.admitCall(0, errNoBlindingSecret)
	}
	payouts, err = decodePayouts(c, &secrets[0], time.Now())
	if err == nil {
		err = c.reserveChecks(payouts)
	}
	if err := c.admitCall(len(payouts), err); err != nil {
		return nil, nil, err
	}
	for _, p := range selectPayouts(payouts, (*privatePayout).isUnanswered) {
		// A prepared message reaches no Signer, and a lookup precedes some of the others.
		p.result.Err = c.signer.checkRequest(&p.Request)
		if p.result.Err == nil && p.replacesID != "" {
			p.result.Err = c.signer.checkReading("the receipt of a replacement contains that of the payout in replaces")
		}
		if p.result.Err != nil {
			p.objection, p.Message = nil, nil
		}
	}
	return payouts, secrets, nil
}

func (h *Handler) servePayouts(c *call) error {
	payouts, secrets, err := h.admitPayouts(c)
	if err != nil {
		return err
	}
	if err := c.signPayouts(payouts, secrets); err != nil {
		return err
	}
	results := make([]client.Result, len(payouts))
	for i, p := range payouts {
		if results[i] = p.result; p.result.Receipt != nil {
			// The SDK may give equal requests one receipt.
			whole := *p.result.Receipt
			whole.Instruction, whole.InstructionSalt, whole.Replaced = p.instruction, p.salt, p.first.Receipt
			results[i].Receipt = &whole
		}
	}
	writeResults(c.startResponse(), results)
	return nil
}

// newRetryResult is never overloaded, which would claim that the call sent nothing.
func newRetryResult(action string, cause error) client.Result {
	return client.Result{Err: client.Errorf(client.CodeUnavailable, "%s failed with %s; retry with the same request_id", action, client.AsError(cause).Code)}
}

// signPayouts gives each payout a result, unless it returns an error, which means that it sent nothing.
// secrets is empty if the caller has built the messages, whose conflicts are then final.
//
// It takes two rounds with the parties. The first sends the payouts that depend on nothing, and makes the lookups
// that the others may need. The second sends the others, and resolves the conflicts of the first.
func (c *call) signPayouts(payouts []*privatePayout, secrets []config.BlindingSecret) error {
	ctx, cancel := context.WithTimeout(c.request.Context(), client.CallTimeout)
	defer cancel()
	c.lookups = newLookupCache(c.signer.unscoped, &c.reservation)
	defer c.lookups.prefetchReceipts(ctx, selectPayouts(payouts, (*privatePayout).needsLookup))()
	c.signer.approvers.openInquiries(ctx, payouts)
	var resolutions resolutionSet
	hasSent := false
	for step := 0; step < maxPayoutSteps && slices.ContainsFunc(payouts, (*privatePayout).isUnanswered); step++ {
		c.signer.approvers.receiveAnswers(ctx, payouts, time.Time{})
		ready, unchecked := selectPayoutRound(payouts)
		if len(ready)+len(unchecked) == 0 {
			resolutions.finishResolutions(payouts)
		}
		if step > 0 && len(unchecked) > 0 {
			// Their lookups began with the call, so these payouts can share the next round with the ready ones.
			ready = nil
		}
		checks := c.lookups.startLookups(ctx, unchecked, c.checkPayout)
		if len(ready) > 0 {
			if err := c.signer.signRound(ctx, ready, !hasSent); err != nil {
				checks.stopLookups()
				return err
			}
			hasSent = true
			conflicting := selectPayouts(ready, (*privatePayout).hasConflict)
			if len(conflicting) > 0 || len(ready) < len(payouts) {
				c.lookups.recordResults(ready)
			}
			if len(conflicting) > 0 && len(secrets) > 0 {
				resolutions = append(resolutions, c.startResolution(ctx, conflicting, secrets, len(payouts)))
			}
		}
		checks.waitForLookups(hasSent)
		resolutions.postponeReplacements(unchecked)
		deferRefusals(payouts, unchecked)
	}
	resolutions.finishResolutions(payouts)
	for _, p := range selectPayouts(payouts, (*privatePayout).isUnanswered) {
		p.result.Err = client.Errorf(client.CodeUnavailable, "the payout depends on too many others of this call; retry it without those that have a final result")
	}
	return nil
}

// selectPayoutRound returns the payouts to send and those to check. It fails a payout that could overtake an undecided one with its ID.
// A payout with an unsettled inquiry may be sent again with an approval, so a later one with its ID waits for its result.
func selectPayoutRound(payouts []*privatePayout) (ready, unchecked []*privatePayout) {
	order := requestOrder{}
	for _, p := range payouts {
		switch state := order.getState(p.RequestID); {
		case !p.isUnanswered():
			order.recordResult(p.RequestID, p.result)
		case state == idUndecided:
			p.result.Err = errEarlierUndecided
		case p.needsLookup():
			if !p.awaitsResolution && (!p.isDeferred || state != idAwaited) {
				unchecked = append(unchecked, p)
			}
			order.raiseState(p.RequestID, idAwaited)
		case p.precedingID != "" && order.getState(p.precedingID) == idAwaited:
			order.raiseState(p.RequestID, idAwaited)
		case state != idAwaited:
			ready = append(ready, p)
			if !p.inquiry.isSettled() {
				order.raiseState(p.RequestID, idAwaited)
			}
		}
	}
	if len(unchecked) == 0 {
		return ready, nil
	}
	// A check waits for the payouts of the call that can change what its lookups find.
	isReady, isUnanswered, results := map[string]bool{}, map[string]bool{}, map[string]client.Result{}
	for _, p := range ready {
		isReady[p.RequestID] = true
	}
	followsFirst := map[*privatePayout]bool{}
	for _, p := range payouts {
		if p.isUnanswered() {
			if isUnanswered[p.replacesID] {
				followsFirst[p] = true
			}
			isUnanswered[p.RequestID] = true
		} else if results[p.RequestID].Receipt == nil && (p.result.Err == nil || p.result.Err.IsRetryable()) {
			results[p.RequestID] = p.result
		}
	}
	for _, p := range unchecked {
		p.first = results[p.replacesID]
	}
	independent := selectPayouts(unchecked, func(p *privatePayout) bool {
		return !isReady[p.RequestID] && (p.first.Receipt != nil || !isUnanswered[p.replacesID])
	})
	if len(ready)+len(independent) == 0 {
		// They wait for each other, so each now waits only for those before it, as in separate calls.
		return nil, selectPayouts(unchecked, func(p *privatePayout) bool { return !followsFirst[p] })
	}
	return ready, independent
}

// deferRefusals withdraws the refusal of each of checked whose ID an earlier one of payouts may yet log. It is checked again after that one's result.
// Payouts with one ID are still checked together, so that those without an objection share a round. checked must have the order of payouts.
func deferRefusals(payouts, checked []*privatePayout) {
	isUnanswered := map[string]bool{}
	for i := 0; len(checked) > 0; i++ {
		p := payouts[i]
		if p == checked[0] {
			checked = checked[1:]
			if p.result.Err != nil && p.result.Err.Code == client.CodeInvalidRequest && isUnanswered[p.RequestID] && !p.isDeferred {
				p.result, p.isChecked, p.isDeferred = client.Result{}, false, true
			}
		}
		if p.isUnanswered() {
			isUnanswered[p.RequestID] = true
		}
	}
}

// checkPayout refuses a payout that no bank could pay, before it uses up its request ID. A logged
// one is sent as any other, since a backend may reissue a refused payout.
func (c *call) checkPayout(ctx context.Context, p *privatePayout) {
	p.isChecked = true
	if p.replacesID != "" {
		objection := c.checkReplacement(ctx, p)
		p.objection = cmp.Or(p.objection, objection)
	}
	if p.objection == nil || !p.isUnanswered() {
		return
	}
	_, err := c.signer.restrictLookup(c.lookups.getReceipt(ctx, p.RequestID))
	p.result = resolveObjection(p.objection, err)
	if p.isUnanswered() && p.first.Err != nil && p.first.Err.Code == client.CodeNotFound {
		// Another call may have logged both payouts since the first lookup.
		first, err := c.signer.GetReceipt(ctx, p.replacesID)
		p.first = client.Result{Receipt: first, Err: client.AsError(err)}
		_ = c.checkReplacement(ctx, p)
	}
}

// checkReplacement sets p.first, and returns an objection to p or nil. It leaves to the parties a first payout
// that is logged but unreadable. One that is not logged could be by the time that they see p, and they compare only its key.
func (c *call) checkReplacement(ctx context.Context, p *privatePayout) error {
	if p.first == (client.Result{}) {
		first, err := c.signer.restrictLookup(c.lookups.getReceipt(ctx, p.replacesID))
		p.first = client.Result{Receipt: first, Err: client.AsError(err)}
	}
	switch problem := p.first.Err; {
	case problem == nil:
		if err := p.parseMessage().CheckReplacesMessage(p.first.Receipt.Message); err != nil {
			return fmt.Errorf("replaces: %w", err)
		}
	case problem.IsRetryable():
		p.result = newRetryResult("the request for the payout in replaces", problem)
	case problem.Code == client.CodeNotFound:
		return fmt.Errorf("replaces is %q, which is not in the log; send the replacement again once its first payout has a receipt", p.replacesID)
	}
	return nil
}

func listRequests(payouts []*privatePayout) []client.Request {
	requests := make([]client.Request, len(payouts))
	for i, p := range payouts {
		requests[i] = p.Request
	}
	return requests
}

func listResults(payouts []*privatePayout) []client.Result {
	results := make([]client.Result, len(payouts))
	for i, p := range payouts {
		results[i] = p.result
	}
	return results
}

// setResults takes the return values of the SignBatch that is named by action.
func setResults(payouts []*privatePayout, results []client.Result, err error, action string) {
	for i, p := range payouts {
		if err != nil {
			p.result = newRetryResult(action, err)
		} else {
			p.result = results[i]
		}
	}
}

// preparedPayout is a result of POST /v1/payouts/prepare.
type preparedPayout struct {
	client.Request
	Instruction     []byte `json:"instruction"`
	InstructionSalt []byte `json:"instruction_salt"`
}

// servePreparation asks no party, so it also refuses a logged payout that has an objection.
func (h *Handler) servePreparation(c *call) error {
	payouts, _, err := h.admitPayouts(c)
	if err != nil {
		return err
	}
	type result struct {
		Payout *preparedPayout `json:"payout,omitempty"`
		Err    *client.Error   `json:"error,omitempty"`
	}
	streamResults(c.startResponse(), len(payouts), func(output []byte, position int) []byte {
		p := payouts[position]
		next := result{Err: p.result.Err}
		if p.objection != nil {
			next.Err = client.Errorf(client.CodeInvalidRequest, "%v", p.objection)
		} else if next.Err == nil {
			next.Payout = &preparedPayout{client.Request{RequestID: p.RequestID, KeyID: p.KeyID, Message: p.Message}, p.instruction, p.salt}
		}
		encoded, _ := json.Marshal(next) // Strings and byte slices always encode.
		return append(output, encoded...)
	})
	return nil
}
