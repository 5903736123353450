package receipt

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// A message, an instruction and a record are flat JSON objects of strings. One parser reads
// them all, and a memberLayout says which members an object has.

// The indexes in memberNames of the members that the rules refer to. Those of Details follow.
const (
	memberAccount = iota
	memberAmount
	memberBeneficiary
	memberBlindingID
	memberCurrency
	memberExecutingBank
	memberInstructionHash
	memberKeyID
	memberPayBy
	memberReference
	memberReplaces
	memberRequestID
	memberType
	firstDetailMember
	memberCount = firstDetailMember + 35
)

// memberNames must all sort before type, since an object's last member tells its layout.
var memberNames = [memberCount]string{
	"account", "amount", "beneficiary", "blinding_id", "currency", "executing_bank", "instruction_hash", "key_id", "pay_by", "reference", "replaces", "request_id", "type",
	"scheme", "debtor_name", "debtor_account", "bic", "bank_code", "clearing_system", "end_to_end_id", "execution_date", "creditor_reference", "creditor_reference_type",
	"purpose", "category_purpose", "service_level", "local_instrument", "charge_bearer", "debtor_ultimate_name", "beneficiary_ultimate_name",
	"beneficiary_street", "beneficiary_building_number", "beneficiary_postal_code", "beneficiary_town",
	"beneficiary_region", "beneficiary_country", "beneficiary_address_line_1", "beneficiary_address_line_2",
	"debtor_street", "debtor_building_number", "debtor_postal_code", "debtor_town", "debtor_region", "debtor_country", "debtor_address_line_1", "debtor_address_line_2",
	"debtor_bank_code", "debtor_clearing_system",
}

// listFields follows memberNames. It has nil for amount, currency and type.
func (p *Payout) listFields() [memberCount]*string {
	beneficiary, debtor := &p.BeneficiaryAddress, &p.DebtorAddress
	return [...]*string{
		&p.Account, nil, &p.Beneficiary, &p.BlindingID, nil, &p.ExecutingBank, &p.InstructionHash, &p.KeyID, &p.PayBy, &p.Reference, &p.Replaces, &p.RequestID, nil,
		&p.Scheme, &p.DebtorName, &p.DebtorAccount, &p.BIC, &p.BankCode, &p.ClearingSystem, &p.EndToEndID, &p.ExecutionDate, &p.CreditorReference, &p.CreditorReferenceType,
		&p.Purpose, &p.CategoryPurpose, &p.ServiceLevel, &p.LocalInstrument, &p.ChargeBearer, &p.UltimateDebtor, &p.UltimateBeneficiary,
		&beneficiary.Street, &beneficiary.BuildingNumber, &beneficiary.PostalCode, &beneficiary.Town,
		&beneficiary.Region, &beneficiary.Country, &beneficiary.Line1, &beneficiary.Line2,
		&debtor.Street, &debtor.BuildingNumber, &debtor.PostalCode, &debtor.Town, &debtor.Region, &debtor.Country, &debtor.Line1, &debtor.Line2,
		&p.DebtorBankCode, &p.DebtorClearingSystem,
	}
}

type layoutMember struct {
	name string
	// prefix is the text before the value: the quoted name, a colon and a quote.
	prefix string
	// head and tail are the first and the last 8 bytes of a comma and prefix.
	head, tail uint64
	// index is that in memberNames.
	index      int
	isOptional bool
}

// memberLayout lists the members of one kind of object, in canonical order.
type memberLayout struct {
	// subject names the kind in errors.
	subject string
	members []layoutMember
}

const requiredInstructionNames = "account beneficiary debtor_account debtor_name reference scheme"

var (
	optionalInstructionNames = strings.Join(memberNames[firstDetailMember:], " ")

	// clearLayout is that of a message of versions 1 to 3, and privateLayout that of version 4.
	clearLayout       = newLayout("a payout", "amount beneficiary currency key_id reference request_id type", "account executing_bank pay_by replaces")
	privateLayout     = newLayout("a payout of version 4", "amount blinding_id currency executing_bank instruction_hash key_id request_id type", "pay_by replaces")
	instructionLayout = newLayout("an instruction", requiredInstructionNames, optionalInstructionNames)
	recordLayout      = newLayout("a record", requiredInstructionNames+" amount currency executing_bank key_id request_id type", optionalInstructionNames+" pay_by replaces")
)

// newLayout takes names that spaces separate. A name in both lists is required.
func newLayout(subject, requiredNames, optionalNames string) memberLayout {
	layout, required := memberLayout{subject: subject}, strings.Fields(requiredNames)
	for _, name := range slices.Compact(slices.Sorted(strings.FieldsSeq(requiredNames + " " + optionalNames))) {
		text := []byte(`,"` + name + `":"`)
		head, tail := binary.LittleEndian.Uint64(text), binary.LittleEndian.Uint64(text[len(text)-8:])
		layout.members = append(layout.members, layoutMember{name, string(text[1:]), head, tail, slices.Index(memberNames[:], name), !slices.Contains(required, name)})
	}
	return layout
}

// isPrefixOf reports whether text starts with delimiter and m.prefix. Two words cover most prefixes.
func (m *layoutMember) isPrefixOf(text []byte, delimiter byte) bool {
	size := 1 + len(m.prefix)
	if len(text) < size || binary.LittleEndian.Uint64(text)^m.head != uint64(delimiter^',') {
		return false
	}
	return size <= 8 || binary.LittleEndian.Uint64(text[size-8:]) == m.tail && (size <= 16 || string(text[1:size]) == m.prefix)
}

// encodeMembers does not check the values.
func (p *Payout) encodeMembers(layout *memberLayout, payoutType string) []byte {
	fields, amount, currency := p.listFields(), p.Amount.FormatDecimal(), p.Amount.Currency.String()
	fields[memberAmount], fields[memberCurrency], fields[memberType] = &amount, &currency, &payoutType
	object := append(make([]byte, 0, 320), '{')
	for i := range layout.members {
		member := &layout.members[i]
		if value := *fields[member.index]; value != "" || !member.isOptional {
			object = append(appendEscaped(append(object, member.prefix...), value), `",`...)
		}
	}
	object[len(object)-1] = '}'
	return object
}

// payoutMembers holds the escaped value of each of memberNames, or nil if it is absent.
type payoutMembers [memberCount][]byte

// cutMembers accepts only the canonical encoding of an object of layout.
func (m *payoutMembers) cutMembers(object []byte, layout *memberLayout) error {
	rest, delimiter := object, byte('{')
	for i := range layout.members {
		member := &layout.members[i]
		name, valueOffset := member.name, 1+len(member.prefix)
		if !member.isPrefixOf(rest, delimiter) {
			if member.isOptional {
				continue
			}
			return layout.explainMismatch(object, rest, name)
		}
		var err error
		if m[member.index], rest, err = cutCanonicalText(rest[valueOffset:]); err != nil {
			return fmt.Errorf("%s %w", name, err)
		}
		if len(m[member.index]) == 0 && member.index != memberReference {
			return fmt.Errorf("%s is empty", name)
		}
		delimiter = ','
	}
	if string(rest) != "}" {
		return layout.explainMismatch(object, rest, "")
	}
	return nil
}

// copyTexts sets each text field of payout whose member is present.
func (m *payoutMembers) copyTexts(payout *Payout) {
	for member, field := range payout.listFields() {
		if field != nil && m[member] != nil {
			*field = unescapeText(m[member])
		}
	}
}

var textUnescaper = strings.NewReplacer(`\"`, `"`, `\\`, `\`, `\n`, "\n", `\t`, "\t")

func unescapeText(text []byte) string {
	if bytes.IndexByte(text, '\\') < 0 {
		return string(text)
	}
	return textUnescaper.Replace(string(text))
}

// explainMismatch returns the error for an object that continues with rest in place of the
// member expectedName, or in place of its end if expectedName is empty.
func (l *memberLayout) explainMismatch(object, rest []byte, expectedName string) error {
	offset := len(object) - len(rest)
	if len(rest) > 2 && (rest[0] == '{' || rest[0] == ',') && rest[1] == '"' {
		var names []string
		for _, member := range l.members {
			names = append(names, member.name)
		}
		name, _, isMember := bytes.Cut(rest[2:], []byte(`":`))
		if isMember && !slices.Contains(names, string(name)) {
			return fmt.Errorf("member %.64q is unknown; %s has only the members %s", string(name), l.subject, strings.Join(names, ", "))
		}
	}
	switch {
	case expectedName == "":
		return fmt.Errorf("expected } and the end of the message at offset %d", offset)
	case !bytes.Contains(object, []byte(`"`+expectedName+`"`)):
		return fmt.Errorf("member %q is missing", expectedName)
	}
	return fmt.Errorf(`expected "%s":" after offset %d; members are strings, sorted by name, without white space`, expectedName, offset)
}
