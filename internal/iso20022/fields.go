package iso20022

import (
	"regexp"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/receipt"
)

// NotProvided is the placeholder for an identifier that the sender does not have.
const NotProvided = "NOTPROVIDED"

// Transfer is one transaction of an initiation, with the elements of its PmtInf.
type Transfer struct {
	// Payout has the text fields. It has no KeyID and no Amount.
	receipt.Payout
	// Decimal and Currency are those of InstdAmt.
	Decimal, Currency string
	// Line is that on which the transaction starts.
	Line int
	// Err says why the other fields are not the whole transaction.
	Err error

	additionalReference, debtorCurrency, creditorCurrency string
	// debtorBankCountry and creditorBankCountry are from the agents' postal addresses.
	debtorBankCountry, creditorBankCountry string
	// Only the writer sets the remaining fields.
	instructionID, bankName, otherBankID string
}

// field is an element with a value. path starts below PmtInf or CdtTrfTxInf.
type field struct {
	path    string
	getText func(*Transfer) *string
	// Where the schema has a choice of two elements for one field, the value decides between them.
	// hasValue is then true for the values of this element, which description names.
	hasValue    func(string) bool
	description string
}

// isIBAN does not check the digits, so that package scheme names a wrong one.
func isIBAN(value string) bool {
	_, hasForm := receipt.NormalizeIBAN(value)
	return hasForm && (!receipt.IsUUID(value) || account.IsIBAN(value))
}

func listChoices(firstPath, secondPath, description string, isFirst func(string) bool, getText func(*Transfer) *string) []field {
	return []field{
		{firstPath, getText, isFirst, description},
		{secondPath, getText, func(value string) bool { return !isFirst(value) }, "a value other than " + description},
	}
}

func listAccountFields(parent string, getText func(*Transfer) *string) []field {
	return listChoices(parent+"/Id/IBAN", parent+"/Id/Othr/Id", "an IBAN", isIBAN, getText)
}

func listPartyFields(parent string, getName func(*Transfer) *string, getAddress func(*Transfer) *receipt.Address) []field {
	address := parent + "/PstlAdr/"
	return []field{
		{path: parent + "/Nm", getText: getName},
		{path: address + "StrtNm", getText: func(t *Transfer) *string { return &getAddress(t).Street }},
		{path: address + "BldgNb", getText: func(t *Transfer) *string { return &getAddress(t).BuildingNumber }},
		{path: address + "PstCd", getText: func(t *Transfer) *string { return &getAddress(t).PostalCode }},
		{path: address + "TwnNm", getText: func(t *Transfer) *string { return &getAddress(t).Town }},
		{path: address + "CtrySubDvsn", getText: func(t *Transfer) *string { return &getAddress(t).Region }},
		{path: address + "Ctry", getText: func(t *Transfer) *string { return &getAddress(t).Country }},
		{path: address + "AdrLine", getText: func(t *Transfer) *string { return &getAddress(t).Line1 }},
		{path: address + "AdrLine", getText: func(t *Transfer) *string { return &getAddress(t).Line2 }},
	}
}

const (
	amountPath    = "Amt/InstdAmt"
	referencePath = "RmtInf/Ustrd"
)

var (
	instrumentCodeSyntax = regexp.MustCompile(`^[A-Z\d]{3,4}$`)
	referenceCodeSyntax  = regexp.MustCompile(`^(RADM|RPIN|FXDR|DISP|PUOR|SCOR)$`)
)

// paymentFields are written in a PmtInf, and transactionFields in a CdtTrfTxInf, in the order of pain.001.001.09.
var paymentFields = slices.Concat(
	[]field{{path: "PmtTpInf/SvcLvl/Cd", getText: func(t *Transfer) *string { return &t.ServiceLevel }}},
	listChoices("PmtTpInf/LclInstrm/Cd", "PmtTpInf/LclInstrm/Prtry", "a code of three or four upper-case letters or digits", instrumentCodeSyntax.MatchString,
		func(t *Transfer) *string { return &t.LocalInstrument }),
	[]field{
		{path: "PmtTpInf/CtgyPurp/Cd", getText: func(t *Transfer) *string { return &t.CategoryPurpose }},
		{path: "ReqdExctnDt/Dt", getText: func(t *Transfer) *string { return &t.ExecutionDate }},
	},
	listPartyFields("Dbtr", func(t *Transfer) *string { return &t.DebtorName }, func(t *Transfer) *receipt.Address { return &t.DebtorAddress }),
	listAccountFields("DbtrAcct", func(t *Transfer) *string { return &t.DebtorAccount }),
	[]field{
		{path: "DbtrAcct/Ccy", getText: func(t *Transfer) *string { return &t.debtorCurrency }},
		{path: "DbtrAgt/FinInstnId/BICFI", getText: func(t *Transfer) *string { return &t.ExecutingBank }},
		{path: "DbtrAgt/FinInstnId/ClrSysMmbId/ClrSysId/Cd", getText: func(t *Transfer) *string { return &t.DebtorClearingSystem }},
		{path: "DbtrAgt/FinInstnId/ClrSysMmbId/MmbId", getText: func(t *Transfer) *string { return &t.DebtorBankCode }},
		{path: "DbtrAgt/FinInstnId/Nm", getText: func(t *Transfer) *string { return &t.bankName }},
		{path: "DbtrAgt/FinInstnId/Othr/Id", getText: func(t *Transfer) *string { return &t.otherBankID }},
		{path: "ChrgBr", getText: func(t *Transfer) *string { return &t.ChargeBearer }},
	},
)

var transactionFields = slices.Concat(
	[]field{
		{path: "PmtId/InstrId", getText: func(t *Transfer) *string { return &t.instructionID }},
		{path: "PmtId/EndToEndId", getText: func(t *Transfer) *string { return &t.EndToEndID }},
		{path: amountPath, getText: func(t *Transfer) *string { return &t.Decimal }},
		{path: "UltmtDbtr/Nm", getText: func(t *Transfer) *string { return &t.UltimateDebtor }},
		{path: "CdtrAgt/FinInstnId/BICFI", getText: func(t *Transfer) *string { return &t.BIC }},
		{path: "CdtrAgt/FinInstnId/ClrSysMmbId/ClrSysId/Cd", getText: func(t *Transfer) *string { return &t.ClearingSystem }},
		{path: "CdtrAgt/FinInstnId/ClrSysMmbId/MmbId", getText: func(t *Transfer) *string { return &t.BankCode }},
	},
	listPartyFields("Cdtr", func(t *Transfer) *string { return &t.Beneficiary }, func(t *Transfer) *receipt.Address { return &t.BeneficiaryAddress }),
	listAccountFields("CdtrAcct", func(t *Transfer) *string { return &t.Account }),
	[]field{
		{path: "CdtrAcct/Ccy", getText: func(t *Transfer) *string { return &t.creditorCurrency }},
		{path: "UltmtCdtr/Nm", getText: func(t *Transfer) *string { return &t.UltimateBeneficiary }},
		{path: "Purp/Cd", getText: func(t *Transfer) *string { return &t.Purpose }},
		{path: referencePath, getText: func(t *Transfer) *string { return &t.Reference }},
	},
	listChoices("RmtInf/Strd/CdtrRefInf/Tp/CdOrPrtry/Cd", "RmtInf/Strd/CdtrRefInf/Tp/CdOrPrtry/Prtry", "a document type code, such as SCOR", referenceCodeSyntax.MatchString,
		func(t *Transfer) *string { return &t.CreditorReferenceType }),
	[]field{
		{path: "RmtInf/Strd/CdtrRefInf/Ref", getText: func(t *Transfer) *string { return &t.CreditorReference }},
		{path: "RmtInf/Strd/AddtlRmtInf", getText: func(t *Transfer) *string { return &t.additionalReference }},
	},
)

// fieldsByPath has the fields that are read, also under the paths of pain.001.001.03. Only AdrLine has two fields.
var fieldsByPath = func() map[string][]field {
	fields := map[string][]field{}
	for _, f := range slices.Concat(paymentFields, transactionFields) {
		if _, isHarmless := harmlessElements[f.path]; !isHarmless {
			fields[f.path] = append(fields[f.path], f)
		}
	}
	for earlier, current := range map[string]string{"ReqdExctnDt": "/Dt", "DbtrAgt/FinInstnId/BIC": "FI", "CdtrAgt/FinInstnId/BIC": "FI"} {
		fields[earlier] = fields[earlier+current]
	}
	return fields
}()

// harmlessElements cannot change who pays how much to whom, when or by which scheme, and neither can
// their descendants. An element with a list is harmless only with those values, which state a default.
var harmlessElements = map[string][]string{
	"GrpHdr/MsgId": nil, "GrpHdr/CreDtTm": nil, "GrpHdr/InitgPty": nil,
	"PmtInfId": nil, "BtchBookg": nil, "PmtId/InstrId": nil, "PmtId/UETR": nil, "PmtTpInf/InstrPrty": {"NORM"},
	"Dbtr/Id": nil, "Dbtr/CtctDtls": nil, "Dbtr/PstlAdr/AdrTp": nil, "Cdtr/CtctDtls": nil, "Cdtr/PstlAdr/AdrTp": nil,
	// Swiss files select the form of the debtor's advice in Tp/Prtry.
	"DbtrAcct/Nm": nil, "DbtrAcct/Tp/Cd": {"CACC"}, "DbtrAcct/Tp/Prtry": {"NOA", "SIA", "CND", "CWD"}, "DbtrAcct/Id/Othr/SchmeNm/Cd": {"BBAN"},
	"CdtrAcct/Nm": nil, "CdtrAcct/Tp/Cd": {"CACC"}, "CdtrAcct/Id/Othr/SchmeNm/Cd": {"BBAN"},
	"DbtrAgt/FinInstnId/PstlAdr": nil, "DbtrAgt/FinInstnId/LEI": nil, "DbtrAgt/FinInstnId/Othr/Id": {NotProvided}, "DbtrAgt/FinInstnId/Nm": nil,
	"CdtrAgt/FinInstnId/PstlAdr": nil, "CdtrAgt/FinInstnId/LEI": nil, "CdtrAgt/FinInstnId/Othr/Id": {NotProvided}, "CdtrAgt/FinInstnId/Nm": nil,
	"RmtInf/Strd/CdtrRefInf/Tp/Issr": {"ISO"},
}

// isKnownPath is true for the paths of both tables, and for their ancestors.
var isKnownPath = func() map[string]bool {
	isKnown := map[string]bool{}
	addPath := func(path string) {
		for end := len(path); end > 0; end = strings.LastIndexByte(path[:end], '/') {
			isKnown[path[:end]] = true
		}
	}
	for path := range fieldsByPath {
		addPath(path)
	}
	for path := range harmlessElements {
		addPath(path)
	}
	return isKnown
}()
