package loadgen

import (
	"fmt"

	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
)

var (
	givenNames  = []string{"Anna", "Bartłomiej", "Chloé", "Dimitrios", "Élise", "Fatima", "Giovanni", "Hannah", "Iñigo", "Jürgen", "Katrin", "Mehmet"}
	familyNames = []string{"Andersson", "Bianchi", "de Vries", "Fernández", "Horváth", "Kowalczyk", "Müller", "Nguyen", "O'Connor", "Papadopoulos", "Yılmaz"}
	legalForms  = []string{"", "", " GmbH", " & Sons Ltd", " S.à r.l.", " Handel AG", " Logistics B.V."}
)

// setPayout gives planned a payout of up to 1,000 euros to one of a million
// beneficiaries, with a random reference.
func (w *workload) setPayout(planned *plannedRequest) {
	euro, err := receipt.ParseCurrency("EUR")
	if err != nil {
		panic(err)
	}
	payout := receipt.Payout{
		RequestID: planned.RequestID, KeyID: planned.KeyID,
		Amount: receipt.Amount{Currency: euro, MinorUnits: 1 + w.random.Uint64N(100000)},
	}
	if w.options.UsesUUIDs {
		payout.Beneficiary = w.selectWord(givenNames) + " " + w.selectWord(familyNames) + w.selectWord(legalForms)
		payout.Account = formatIBAN(uint64(w.random.Int64N(1e18)))
		payout.Reference = "Order " + w.generateUUID()
	} else {
		merchant := w.random.Uint64N(1e6)
		payout.Beneficiary = fmt.Sprintf("Merchant %d Trading GmbH", merchant)
		payout.Account = fmt.Sprintf("%020d", merchant*0x9e3779b97f4a7c15)
		payout.Reference = fmt.Sprintf("Settlement of invoice %012d", w.random.Uint64N(1e12))
		if planned.isPrivate {
			payout.Account = formatIBAN(merchant * 0x9e3779b97f4a7c15 % 1e18)
		}
	}
	if planned.isPrivate {
		err = w.blindPayout(&payout, planned)
	}
	if err == nil {
		planned.Message, err = payout.BuildMessage()
	}
	if err != nil {
		panic(fmt.Sprintf("loadgen: generated an invalid payout: %v", err))
	}
}

// blindPayout makes payout a private SEPA credit transfer, as a gateway does.
func (w *workload) blindPayout(payout *receipt.Payout, planned *plannedRequest) (err error) {
	payout.ExecutingBank = "BANKDEFF"
	payout.Details = receipt.Details{Scheme: scheme.SEPA, DebtorName: "Purlane Payments", DebtorAccount: "DE02120300000000202051"}
	if w.options.PayoutTarget != nil {
		if planned.record, err = payout.BuildRecord(); err != nil {
			return err
		}
	}
	instruction, err := payout.BuildInstruction()
	secret := w.options.BlindingSecret
	payout.BlindingID, payout.InstructionHash = secret.ID, receipt.HashInstruction(secret.DeriveSalt(payout.RequestID, instruction), instruction)
	return err
}

func (w *workload) selectWord(words []string) string { return words[w.random.IntN(len(words))] }

// formatIBAN returns the German IBAN of an account of up to 18 digits.
func formatIBAN(account uint64) string {
	// The suffix is "DE00" in the digits of ISO 13616.
	return fmt.Sprintf("DE%02d%018d", 98-(account%97*1e6+131400)%97, account)
}

// generateUUID returns a version 4 UUID that does not depend on the seed.
func (w *workload) generateUUID() string {
	var id [16]byte
	_, _ = w.freshSource.Read(id[:]) // It never returns an error.
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}
