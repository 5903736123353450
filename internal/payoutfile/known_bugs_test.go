package payoutfile

import (
	"errors"
	"testing"

	"github.com/purlane/custody/test/suite"
)

func TestSplitValuesThatReadAsAValidRowAreRefused(t *testing.T) {
	suite.ExpectFailure(t, suite.KnownBug{Name: "files-split-value-reads-as-valid-row"}, func() error {
		const text = "request_id,key_id,beneficiary,currency,amount,reference,\na,k,B,EUR,12,3333,\n"
		if _, _, err := readForSigning(t, text, ReadOptions{}); err == nil {
			return errors.New("the file is accepted, expected a refusal")
		}
		return nil
	})
}

func TestTitleThatAlsoMentionsTheRowsCurrencyIsRefused(t *testing.T) {
	suite.ExpectFailure(t, suite.KnownBug{Name: "files-title-is-free-text"}, func() error {
		if _, _, err := readForSigning(t, "Amounts in USD,Settlement: EUR\n"+header+validRow, ReadOptions{}); err == nil {
			return errors.New("the file is accepted, expected a refusal")
		}
		return nil
	})
}
