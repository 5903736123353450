package governance

import (
	"errors"
	"fmt"

	"github.com/purlane/custody/receipt"
)

// PayoutCheck returns the reason for which a new payout would be refused.
type PayoutCheck func(*receipt.Payout) error

// NewPayoutCheck returns a check of payouts that submitterID sends at one time. It
// charges them to s. An empty submitterID stands for one without restrictions.
// It assumes that every key of a namespace exists, and passes each to addDerivedKey once.
// A payout that needs approval is passed to checkApproval with its ErrApprovalRequired. If that
// returns nil, the payout counts as approved.
func (s *State) NewPayoutCheck(submitterID string, addDerivedKey func(keyID string), checkApproval func(*receipt.Payout, error) error) (PayoutCheck, error) {
	submitter := &Submitter{hasAllKeys: true}
	if submitterID != "" {
		submitter = s.submitters[submitterID]
		if submitter == nil {
			return nil, fmt.Errorf("submitter %q does not exist", submitterID)
		}
	}
	return func(payout *receipt.Payout) error {
		number, isActive := s.FindActiveKey([]byte(payout.KeyID))
		if namespace := s.findParent(payout.KeyID); !isActive && namespace != nil {
			addDerivedKey(payout.KeyID)
			number = s.AddDerivedKey(namespace, []byte(payout.KeyID), [32]byte{}, 0)
		}
		if err := s.AuthorizeEntry(receipt.TypeRequest, submitter, number, []byte(payout.RequestID)); err != nil {
			return fmt.Errorf("key %s: %w", payout.KeyID, err)
		}
		err := s.ChargeAmount(0, submitter, number, payout.Amount, RequestApprovals{IsReplacement: payout.Replaces != ""})
		if !errors.Is(err, ErrApprovalRequired) {
			return err
		}
		if err := checkApproval(payout, err); err != nil {
			return err
		}
		return s.ChargeAmount(0, submitter, number, payout.Amount, RequestApprovals{isAssumed: true})
	}, nil
}
