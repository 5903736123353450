package governance

import (
	"fmt"
	"math/big"

	"github.com/purlane/custody/receipt"
)

// PayoutCheck returns the reason for which a new payout would be refused.
type PayoutCheck func(*receipt.Payout) error

// NewPayoutCheck returns a check of payouts that submitterID sends at one time. It
// charges them to l. An empty submitterID stands for one without restrictions.
func (l *Ledger) NewPayoutCheck(submitterID string) (PayoutCheck, error) {
	submitter := &Submitter{grants: big.NewInt(-1)} // Every bit is set.
	if submitterID != "" {
		submitter = l.submitters[submitterID]
		if submitter == nil {
			return nil, fmt.Errorf("submitter %q does not exist", submitterID)
		}
	}
	return func(payout *receipt.Payout) error {
		number, _ := l.FindActiveKey([]byte(payout.KeyID))
		if err := l.AuthorizeEntry(receipt.TypeRequest, submitter, number, []byte(payout.RequestID)); err != nil {
			return fmt.Errorf("key %s: %w", payout.KeyID, err)
		}
		return l.ChargeAmount(0, submitter, number, payout.Amount)
	}, nil
}
