package loadgen

import (
	"fmt"
	"math/big"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

var (
	givenNames  = []string{"Anna", "Bartłomiej", "Chloé", "Dimitrios", "Élise", "Fatima", "Giovanni", "Hannah", "Iñigo", "Jürgen", "Katrin", "Mehmet"}
	familyNames = []string{"Andersson", "Bianchi", "de Vries", "Fernández", "Horváth", "Kowalczyk", "Müller", "Nguyen", "O'Connor", "Papadopoulos", "Yılmaz"}
	legalForms  = []string{"", "", " GmbH", " & Sons Ltd", " S.à r.l.", " Handel AG", " Logistics B.V."}
)

// generatePayout returns a payout of up to 1,000 euros to one of a million
// beneficiaries, with a random reference.
func (w *workload) generatePayout(request client.Request) []byte {
	euro, err := receipt.ParseCurrency("EUR")
	if err != nil {
		panic(err)
	}
	payout := receipt.Payout{
		RequestID: request.RequestID, KeyID: request.KeyID,
		Amount: receipt.Amount{Currency: euro, MinorUnits: 1 + w.random.Uint64N(100000)},
	}
	if w.options.UsesUUIDs {
		payout.Beneficiary = w.selectWord(givenNames) + " " + w.selectWord(familyNames) + w.selectWord(legalForms)
		payout.Account = w.generateIBAN()
		payout.Reference = "Order " + w.generateUUID()
	} else {
		merchant := w.random.Uint64N(1e6)
		payout.Beneficiary = fmt.Sprintf("Merchant %d Trading GmbH", merchant)
		payout.Account = fmt.Sprintf("%020d", merchant*0x9e3779b97f4a7c15)
		payout.Reference = fmt.Sprintf("Settlement of invoice %012d", w.random.Uint64N(1e12))
	}
	message, err := payout.BuildMessage()
	if err != nil {
		panic(fmt.Sprintf("loadgen: generated an invalid payout: %v", err))
	}
	return message
}

func (w *workload) selectWord(words []string) string { return words[w.random.IntN(len(words))] }

// generateIBAN returns a German IBAN with valid check digits.
func (w *workload) generateIBAN() string {
	account := w.random.Int64N(1e18)
	// The suffix is "DE00" in the digits of ISO 13616.
	number := new(big.Int).Mul(big.NewInt(account), big.NewInt(1e6))
	remainder := number.Add(number, big.NewInt(131400)).Mod(number, big.NewInt(97)).Int64()
	return fmt.Sprintf("DE%02d%018d", 98-remainder, account)
}

// generateUUID returns a version 4 UUID that does not depend on the seed.
func (w *workload) generateUUID() string {
	var id [16]byte
	_, _ = w.freshSource.Read(id[:]) // It never returns an error.
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}
