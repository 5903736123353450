package gateway

import (
	"cmp"
	"context"
	"fmt"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/tokens"
	"github.com/purlane/custody/receipt"
)

// scopedSigner is the only Signer that a route has. It passes on no request outside its token's
// keys and prefix, and returns no receipt or message of another key. Without the routes receipts, it returns only
// messages that the caller has sent.
type scopedSigner struct {
	unscoped  Signer
	approvers *approverTable
	token     *tokens.Token
	// recordRefusal counts and logs each refusal.
	recordRefusal func(reason error)
}

// refuseRequest returns nil if reason is nil.
func (s *scopedSigner) refuseRequest(reason error) *client.Error {
	if reason == nil {
		return nil
	}
	s.recordRefusal(reason)
	return client.Errorf(client.CodeForbidden, "%v; this says nothing about a call with another token", reason)
}

// checkRequest also covers replaces, because a bank that pays a replacement never pays its first payout.
func (s *scopedSigner) checkRequest(request *client.Request) *client.Error {
	if !s.token.IsRestricted() {
		return nil
	}
	reason := cmp.Or(s.token.CheckKey(request.KeyID), s.token.CheckRequestID("request_id", request.RequestID))
	if reason == nil && receipt.IsReplacement(request.Message) {
		// The parties refuse a message that does not parse.
		if payout, err := receipt.ParsePayout(request.Message); err == nil {
			reason = s.token.CheckRequestID("replaces", payout.Replaces)
		}
	}
	return s.refuseRequest(reason)
}

// checkReading refuses a response with a message that the caller has not sent, unless its token has the routes receipts.
func (s *scopedSigner) checkReading(situation string) *client.Error {
	if err := s.token.CheckRoutes(tokens.RoutesReceipts); err != nil {
		return s.refuseRequest(fmt.Errorf("%s, and %w", situation, err))
	}
	return nil
}

// redactConflict removes from a conflict what the token may not read.
func (s *scopedSigner) redactConflict(err error) error {
	switch problem := client.AsError(err); {
	case problem == nil || problem.LoggedKeyID == "":
	case s.token.CheckKey(problem.LoggedKeyID) != nil:
		return client.Errorf(problem.Code, "request_id is logged with a key that token %q may not use", s.token.Name)
	case s.token.CheckRoutes(tokens.RoutesReceipts) != nil:
		return &client.Error{Code: problem.Code, Detail: problem.Detail, LoggedKeyID: problem.LoggedKeyID}
	}
	return err
}

func (s *scopedSigner) Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error) {
	if problem := s.checkRequest(&request); problem != nil {
		return nil, problem
	}
	if s.approvers == nil {
		signed, err := s.unscoped.Sign(ctx, request)
		return signed, s.redactConflict(err)
	}
	results, err := s.redactConflicts(s.approvers.signBatch(ctx, s.unscoped, []client.Request{request}))
	if err != nil {
		return nil, err
	}
	return results[0].Unpack()
}

func (s *scopedSigner) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	signPermitted := func(ctx context.Context, permitted []client.Request) ([]client.Result, error) {
		return s.approvers.signBatch(ctx, s.unscoped, permitted)
	}
	if !s.token.IsRestricted() {
		return signPermitted(ctx, requests)
	}
	return s.redactConflicts(forwardPermitted(ctx, requests, signPermitted, func(request *client.Request) client.Result {
		return client.Result{Err: s.checkRequest(request)}
	}))
}

// signRound is approverTable.signRound. Each payout must have passed checkRequest.
func (s *scopedSigner) signRound(ctx context.Context, payouts []*privatePayout, isFirst bool) error {
	err := s.approvers.signRound(ctx, s.unscoped, payouts, isFirst)
	for _, p := range payouts {
		if p.result.Err != nil {
			p.result.Err = client.AsError(s.redactConflict(p.result.Err))
		}
	}
	return err
}

func (s *scopedSigner) redactConflicts(results []client.Result, err error) ([]client.Result, error) {
	for i, result := range results {
		if result.Err != nil {
			results[i].Err = client.AsError(s.redactConflict(result.Err))
		}
	}
	return results, err
}

func (s *scopedSigner) CreateKeys(ctx context.Context, keyIDs []string) ([]client.KeyResult, error) {
	return forwardPermitted(ctx, keyIDs, s.unscoped.CreateKeys, func(keyID *string) client.KeyResult {
		return client.KeyResult{Err: s.refuseRequest(s.token.CheckKey(*keyID))}
	})
}

// forwardPermitted passes to forward the elements for which checkElement returns the zero value, and merges the results.
func forwardPermitted[Element any, Result comparable](ctx context.Context, elements []Element,
	forward func(context.Context, []Element) ([]Result, error), checkElement func(*Element) Result,
) ([]Result, error) {
	var isPermitted Result
	results, permitted := make([]Result, len(elements)), make([]Element, 0, len(elements))
	for i := range elements {
		if results[i] = checkElement(&elements[i]); results[i] == isPermitted {
			permitted = append(permitted, elements[i])
		}
	}
	if len(permitted) == 0 {
		return results, nil
	}
	answers, err := forward(ctx, permitted)
	if err != nil {
		return nil, err
	}
	for i := range results {
		if results[i] == isPermitted {
			results[i], answers = answers[0], answers[1:]
		}
	}
	return results, nil
}

// GetReceipt never answers not_found for a logged request, since a backend might reissue it.
func (s *scopedSigner) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	if problem := s.refuseRequest(s.token.CheckRequestID("request_id", requestID)); problem != nil {
		return nil, problem
	}
	return s.restrictLookup(s.unscoped.GetReceipt(ctx, requestID))
}

// restrictLookup applies the scope to the return values of an unscoped GetReceipt, whose request ID is within the scope.
func (s *scopedSigner) restrictLookup(signed *receipt.Receipt, err error) (*receipt.Receipt, error) {
	if err == nil && s.token.CheckKey(signed.KeyID) != nil {
		return nil, s.refuseRequest(fmt.Errorf("request_id %q is logged with a key that token %q may not use", signed.RequestID, s.token.Name))
	}
	return signed, s.redactConflict(err)
}

func (s *scopedSigner) CancelRequest(ctx context.Context, request client.Request) (client.CancelResult, error) {
	if problem := s.checkRequest(&request); problem != nil {
		return client.CancelResult{}, problem
	}
	result, err := s.unscoped.CancelRequest(ctx, request)
	if result.Receipt != nil && len(request.Message) == 0 {
		if problem := s.checkReading("request_id is signed, so it must not be reissued. This call has no message"); problem != nil {
			return client.CancelResult{}, problem
		}
	}
	return result, s.redactConflict(err)
}

func (s *scopedSigner) GetAllowances(ctx context.Context, keyID string) (client.Allowances, error) {
	if problem := s.refuseRequest(s.token.CheckKey(keyID)); problem != nil {
		return client.Allowances{}, problem
	}
	return s.unscoped.GetAllowances(ctx, keyID)
}

func (s *scopedSigner) GetPolicy() *receipt.Policy { return s.unscoped.GetPolicy() }
