package gateway

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/receipt"
)

// secretSampleSize is the number of payouts that are tried under all earlier secrets, to find those of the others.
const secretSampleSize = 16

func (p *privatePayout) hasConflict() bool {
	return p.result.Err != nil && p.result.Err.Code == client.CodeRequestIDConflict && p.result.Err.LoggedRequestID == ""
}

// useSecret changes only the salt, the hash and the secret's ID, so the message stays valid.
func (p *privatePayout) useSecret(secret *config.BlindingSecret) {
	_ = p.buildMessage(p.parseMessage(), secret)
}

// resolution runs resolveConflicts on copies of payouts, so the call's later rounds keep seeing the conflicts.
type resolution struct {
	payouts, copies []*privatePayout
	resolver        sync.WaitGroup
}

func (c *call) startResolution(ctx context.Context, payouts []*privatePayout, secrets []config.BlindingSecret, payoutCount int) *resolution {
	r := &resolution{payouts: payouts, copies: make([]*privatePayout, len(payouts))}
	for i, p := range payouts {
		r.copies[i] = new(*p)
	}
	r.resolver.Go(func() { c.resolveConflicts(ctx, r.copies, secrets, payoutCount) })
	return r
}

// resolutionSet holds the unfinished resolutions of a call.
type resolutionSet []*resolution

// postponeReplacements withdraws the check of each of checked whose first payout is archived, if a resolution may yet get its receipt.
func (s *resolutionSet) postponeReplacements(checked []*privatePayout) {
	replacements := selectPayouts(checked, func(p *privatePayout) bool {
		return p.isUnanswered() && p.first.Err != nil && p.first.Err.Code == client.CodeArchived
	})
	if len(replacements) == 0 {
		return
	}
	isResolving := map[string]bool{}
	for _, r := range *s {
		for _, p := range r.payouts {
			isResolving[p.RequestID] = true
		}
	}
	for _, p := range replacements {
		if isResolving[p.replacesID] {
			p.isChecked, p.awaitsResolution = false, true
		}
	}
}

// finishResolutions waits for the resolutions, and updates payouts, which are all those of the call.
func (s *resolutionSet) finishResolutions(payouts []*privatePayout) {
	for _, r := range *s {
		r.resolver.Wait()
		for i, p := range r.payouts {
			*p = *r.copies[i]
		}
	}
	for _, p := range payouts {
		p.awaitsResolution = false
	}
	*s = nil
}

// resolveConflicts finds those of payouts that conflict only because they are logged under another secret than
// secrets[0]. Their call has payoutCount payouts in all.
func (c *call) resolveConflicts(ctx context.Context, payouts []*privatePayout, secrets []config.BlindingSecret, payoutCount int) {
	untried := secrets[1:]
	if len(payouts) > secretSampleSize && len(untried) > 0 {
		// One batch is several times as fast as a lookup for each of its payouts.
		var likely []config.BlindingSecret
		likely, untried = c.sampleSecrets(ctx, payouts, untried)
		c.searchSecrets(ctx, payouts, likely)
		payouts = selectPayouts(payouts, (*privatePayout).hasConflict)
	}
	if len(payouts) == 0 {
		return
	}
	if err := c.reserveBytes(estimateLookupSize(len(payouts))); err != nil {
		setResults(payouts, nil, err, "the lookup of the logged payout")
		return
	}
	compare := func(ctx context.Context, p *privatePayout) { c.compareLogged(ctx, p, secrets) }
	c.lookups.startLookups(ctx, payouts, compare).waitForLookups(len(payouts) < payoutCount)
	c.searchSecrets(ctx, selectPayouts(payouts, func(p *privatePayout) bool { return p.isArchived }), untried)
	for _, p := range selectPayouts(payouts, (*privatePayout).hasConflict) {
		otherCause := ""
		if p.isArchived {
			otherCause = ", or under a blinding secret that this gateway lacks"
		}
		p.result.Err = client.Errorf(client.CodeRequestIDConflict, "%s; that may be the same payment in another form%s, so this refusal permits no new request_id", p.result.Err.Detail, otherCause)
	}
}

// compareLogged replaces the conflict of p if the logged message is p under another secret, or might be.
func (c *call) compareLogged(ctx context.Context, p *privatePayout, secrets []config.BlindingSecret) {
	// The token's scope does not apply, since the caller learns only of a message with its own key and public fields.
	signed, err := c.lookups.getReceipt(ctx, p.RequestID)
	if problem := client.AsError(err); problem != nil {
		if p.isArchived = problem.Code == client.CodeArchived; problem.IsRetryable() {
			p.result = newRetryResult("request_id is logged, perhaps under another blinding secret; its lookup", err)
		}
		return
	}
	logged, err := receipt.ParsePayout(signed.Message)
	if err != nil || logged.InstructionHash == "" {
		return
	}
	expected := p.parseMessage()
	if expected.BlindingID, expected.InstructionHash = logged.BlindingID, logged.InstructionHash; *expected != logged {
		return
	}
	index := slices.IndexFunc(secrets, func(secret config.BlindingSecret) bool { return secret.ID == logged.BlindingID })
	if index < 0 {
		p.result.Err = client.Errorf(client.CodeUnavailable, "request_id is logged with the same public fields under the blinding secret %s, which this gateway lacks, so it cannot compare the payees; "+
			"retry with the same request_id through a gateway that has the current %s. If none has that secret, treat this as a request_id_conflict", logged.BlindingID, config.BlindingFileName)
		return
	}
	if p.useSecret(&secrets[index]); bytes.Equal(p.Message, signed.Message) {
		p.result = client.Result{Receipt: signed}
	}
}

// searchSecrets sends conflicting payouts under each of earlierSecrets. Their IDs are logged, so that logs
// nothing, and it also works for a payout whose message no party supplies.
func (c *call) searchSecrets(ctx context.Context, payouts []*privatePayout, earlierSecrets []config.BlindingSecret) {
	const action = "the attempt with an earlier blinding secret"
	for i := 0; i < len(earlierSecrets) && len(payouts) > 0; i++ {
		for _, p := range payouts {
			p.useSecret(&earlierSecrets[i])
		}
		results, err := c.signer.SignBatch(ctx, listRequests(payouts))
		setResults(payouts, results, err, action)
		for _, p := range payouts {
			if p.result.Err != nil && p.result.Err.Code == client.CodeOverloaded {
				p.result = newRetryResult(action, p.result.Err)
			}
		}
		payouts = selectPayouts(payouts, (*privatePayout).hasConflict)
	}
}

// sampleSecrets divides secrets by whether they give a receipt for one of a sample of payouts.
func (c *call) sampleSecrets(ctx context.Context, payouts []*privatePayout, secrets []config.BlindingSecret) (likely, others []config.BlindingSecret) {
	var requests []client.Request
	for i := range secretSampleSize {
		sample := *payouts[i*len(payouts)/secretSampleSize]
		for k := range secrets {
			sample.useSecret(&secrets[k])
			requests = append(requests, sample.Request)
		}
	}
	results, _ := c.signer.SignBatch(ctx, requests) // After an error no secret is likely.
	hasReceipt := make([]bool, len(secrets))
	for i, result := range results {
		if result.Receipt != nil {
			hasReceipt[i%len(secrets)] = true
		}
	}
	for k, secret := range secrets {
		if hasReceipt[k] {
			likely = append(likely, secret)
		} else {
			others = append(others, secret)
		}
	}
	return likely, others
}
