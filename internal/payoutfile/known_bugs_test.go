package payoutfile

import (
	"errors"
	"testing"

	"github.com/purlane/custody/test/suite"
)

func TestSplitValuesThatReadAsAValidRowAreRefused(t *testing.T) {
	suite.ExpectFailure(t, suite.KnownBug{Name: "files-split-value-reads-as-valid-row"}, func() error {
		return checkSigningRefusal(t, "request_id,key_id,beneficiary,currency,amount,reference,\na,k,B,EUR,12,3333,\n")
	})
}

func TestTitleWithAPrefixedSymbolRefusesAnotherCurrency(t *testing.T) {
	suite.ExpectFailure(t, suite.KnownBug{Name: "files-title-currency-not-recognized"}, func() error {
		return checkSigningRefusal(t, "Amounts in US$\n"+header+validRow)
	})
}

func checkSigningRefusal(t *testing.T, text string) error {
	if _, _, err := readForSigning(t, text, ReadOptions{}); err == nil {
		return errors.New("the file is accepted, expected a refusal")
	}
	return nil
}

func TestTitleWithACurrencyAfterParenthesesAcceptsIt(t *testing.T) {
	suite.ExpectFailure(t, suite.KnownBug{Name: "files-title-refuses-second-currency"}, func() error {
		_, _, err := readForSigning(t, "Payouts (USD) and EUR\n"+header+validRow, ReadOptions{})
		return err
	})
}
