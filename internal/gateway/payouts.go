package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/receipt"
)

// maxConcurrentLookups bounds the goroutines of one call. The SDK merges their lookups.
const maxConcurrentLookups = 2048

// errNoBlindingSecret leaves the outcome unknown, since another gateway may have signed the payouts.
var errNoBlindingSecret = client.Errorf(client.CodeUnavailable,
	"this gateway has no blinding secret, so it builds no private payout and this call sent nothing; give it the platform's %s, which `custody setup blinding-secret` creates", config.BlindingFileName)

// privatePayout is one element of a call to POST /v1/payouts. Only Request reaches the SDK.
type privatePayout struct {
	client.Request
	instruction, salt []byte
	replacesID        string
	// objection says why no bank could pay the payout. It does not refuse one that is logged.
	objection error
	replaced  *receipt.Receipt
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
	return p.isUnanswered() && (p.objection != nil || p.replacesID != "")
}

func (p *privatePayout) hasConflict() bool {
	return p.result.Err != nil && p.result.Err.Code == client.CodeRequestIDConflict && p.result.Err.LoggedRequestID == ""
}

func selectPayouts(payouts []*privatePayout, isSelected func(*privatePayout) bool) (selected []*privatePayout) {
	for _, p := range payouts {
		if isSelected(p) {
			selected = append(selected, p)
		}
	}
	return selected
}

// visitConcurrently calls visit with each selected payout.
func visitConcurrently(payouts []*privatePayout, isSelected func(*privatePayout) bool, visit func(*privatePayout)) {
	if payouts = selectPayouts(payouts, isSelected); len(payouts) == 0 {
		return
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentLookups)
	for _, p := range payouts {
		group.Go(func() error {
			visit(p)
			return nil
		})
	}
	_ = group.Wait()
}

// admitPayouts decodes the body, and builds each message with the first of secrets.
func (h *Handler) admitPayouts(c *call) (payouts []*privatePayout, secrets []config.BlindingSecret, err error) {
	if secrets = *h.blindingSecrets.Load(); len(secrets) == 0 {
		return nil, nil, c.admitCall(0, errNoBlindingSecret)
	}
	payouts, err = decodePayouts(c, &secrets[0], time.Now())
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
	if err == nil {
		// A lookup has a goroutine, and may return a second receipt.
		lookupCount := len(selectPayouts(payouts, (*privatePayout).needsLookup))
		err = c.reserveBytes(int64(lookupCount*resultSize + min(lookupCount, maxConcurrentLookups)*lookupSize))
	}
	return payouts, secrets, c.admitCall(len(payouts), err)
}

func (h *Handler) servePayouts(c *call) error {
	payouts, secrets, err := h.admitPayouts(c)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), client.CallTimeout)
	defer cancel()
	firstMessages := findFirstMessages(payouts)
	visitConcurrently(payouts, (*privatePayout).needsLookup, func(p *privatePayout) { c.checkPayout(ctx, p, firstMessages[p.replacesID]) })
	if unanswered := selectPayouts(payouts, (*privatePayout).isUnanswered); len(unanswered) > 0 {
		signed, err := c.signer.signPrivate(ctx, unanswered)
		if err != nil {
			return err
		}
		setResults(unanswered, signed)
		c.recordLatency(len(unanswered))
		c.resolveConflicts(ctx, unanswered, secrets[1:])
	}
	// The first payout of these was in the same call.
	visitConcurrently(payouts, func(p *privatePayout) bool { return p.result.Receipt != nil && p.replacesID != "" && p.replaced == nil },
		func(p *privatePayout) { c.findReplaced(ctx, p) })
	results := make([]client.Result, len(payouts))
	for i, p := range payouts {
		if results[i] = p.result; p.result.Receipt != nil {
			// The SDK may give equal requests one receipt.
			whole := *p.result.Receipt
			whole.Instruction, whole.InstructionSalt, whole.Replaced = p.instruction, p.salt, p.replaced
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

// findReplaced sets p.replaced if a party supplies the first payout. It leaves an absent one to the replicas.
func (c *call) findReplaced(ctx context.Context, p *privatePayout) {
	first, err := c.signer.GetReceipt(ctx, p.replacesID)
	switch {
	case err == nil:
		p.replaced = first
	case client.AsError(err).IsRetryable():
		p.result = newRetryResult("the lookup of the payout in replaces", err)
	}
}

// findFirstMessages maps each ID in a replaces to the first message of payouts with that ID, or to nil.
func findFirstMessages(payouts []*privatePayout) map[string][]byte {
	messages := map[string][]byte{}
	for _, p := range payouts {
		if p.replacesID != "" {
			messages[p.replacesID] = nil
		}
	}
	for _, p := range payouts {
		if message, isReplaced := messages[p.RequestID]; isReplaced && message == nil {
			messages[p.RequestID] = p.Message
		}
	}
	return messages
}

// checkPayout refuses a payout that no bank could pay, before it uses up its request ID. A logged
// one is sent as any other, since a backend may reissue a refused payout. firstMessage is that of
// the payout in replaces if the same call has it. A logged message takes precedence.
func (c *call) checkPayout(ctx context.Context, p *privatePayout, firstMessage []byte) {
	if p.replacesID != "" {
		c.findReplaced(ctx, p)
	}
	if p.replaced != nil {
		firstMessage = p.replaced.Message
	}
	if firstMessage != nil && p.objection == nil {
		if err := p.parseMessage().CheckReplacesMessage(firstMessage); err != nil {
			p.objection = fmt.Errorf("replaces: %w", err)
		}
	}
	if p.objection == nil || !p.isUnanswered() {
		return
	}
	_, err := c.signer.GetReceipt(ctx, p.RequestID)
	switch problem := client.AsError(err); {
	case err == nil, problem.Code == client.CodeArchived:
	case problem.Code == client.CodeNotFound:
		p.result.Err = client.Errorf(client.CodeInvalidRequest, "%v", p.objection)
	case problem.IsRetryable():
		p.result = newRetryResult(fmt.Sprintf("%v; the lookup of an earlier attempt", p.objection), err)
	default:
		p.result.Err = problem
	}
}

func listRequests(payouts []*privatePayout) []client.Request {
	requests := make([]client.Request, len(payouts))
	for i, p := range payouts {
		requests[i] = p.Request
	}
	return requests
}

// setResults takes no result or one for each payout.
func setResults(payouts []*privatePayout, results []client.Result) {
	for i := range results {
		payouts[i].result = results[i]
	}
}

// resolveConflicts sends each conflicting payout under each earlier secret. Its ID is logged,
// so that logs nothing, and it also works for a payout that no party can supply any more.
func (c *call) resolveConflicts(ctx context.Context, payouts []*privatePayout, earlierSecrets []config.BlindingSecret) {
	payouts = selectPayouts(payouts, (*privatePayout).hasConflict)
	for i := 0; i < len(earlierSecrets) && len(payouts) > 0; i++ {
		for _, p := range payouts {
			_ = p.buildMessage(p.parseMessage(), &earlierSecrets[i]) // Only the hash and the secret's ID change.
		}
		results, err := c.signer.SignBatch(ctx, listRequests(payouts))
		setResults(payouts, results)
		for _, p := range payouts {
			if problem := cmp.Or(client.AsError(err), p.result.Err); problem != nil && (err != nil || problem.IsRetryable()) {
				p.result = newRetryResult("the attempt with an earlier blinding secret", problem)
			}
		}
		payouts = selectPayouts(payouts, (*privatePayout).hasConflict)
	}
	for _, p := range payouts {
		p.result.Err = client.Errorf(client.CodeRequestIDConflict, "%s; that may be the same payment in another form, or under a blinding secret "+
			"that this gateway lacks, so this refusal permits no new request_id", p.result.Err.Detail)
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
