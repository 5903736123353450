package bank

import (
	"errors"
	"testing"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/suite"
)

func TestEarlyReplacementImportedAsIDBlocksItsFamily(t *testing.T) {
	s := newService(t)
	s.signPayout("unrelated") // No chain includes index 0.
	s.signPayout("second", func(payout *receipt.Payout) { payout.Replaces = "first" })
	first := s.signPayout("first")
	b := s.createBank(t, ownBank, ownKeys, "second")
	decisions, _, err := b.acceptFile(0, formatReceipts(first))
	suite.ExpectFailure(t, suite.KnownBug{Name: "bank-early-replacement-imported-as-id"}, func() error {
		if err == nil && decisions[0].Verdict == Accepted {
			return errors.New("the ledger accepts the first payout of a paid replacement")
		}
		return nil
	})
}
