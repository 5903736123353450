package receipt

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// The message of a version 4 payout has only what the parties enforce. The rest is its instruction,
// of which the message has a salted hash. A record joins both for the readers that may see both.
// This file checks their encoding. Whether a scheme can execute an instruction changes with the
// years, so it is no part of a receipt's validity.

// MaxInstructionSize is the size in bytes of the largest instruction.
const MaxInstructionSize = 8192

// ErrNoInstruction means that a receipt has only the hash of its payout's instruction.
var ErrNoInstruction = errors.New("receipt lacks the instruction of its payout, as that of a lookup does; sending the payout again returns the whole receipt")

// Details holds the fields that only a version 4 payout has. The first three are required.
// The codes are those of ISO 20022.
type Details struct {
	// Scheme selects the rules for the other fields: sepa or general.
	Scheme                    string
	DebtorName, DebtorAccount string
	// BIC and BankCode identify the beneficiary's bank. ClearingSystem is the kind of BankCode.
	BIC, BankCode, ClearingSystem string
	EndToEndID                    string
	// ExecutionDate is the requested day, as YYYY-MM-DD.
	ExecutionDate string
	// CreditorReference is structured remittance information.
	CreditorReference, CreditorReferenceType    string
	Purpose, CategoryPurpose                    string
	ServiceLevel, LocalInstrument, ChargeBearer string
	// UltimateDebtor and UltimateBeneficiary name those on whose behalf the accounts are used.
	UltimateDebtor, UltimateBeneficiary string
	BeneficiaryAddress, DebtorAddress   Address
	// DebtorBankCode completes a DebtorAccount that is no IBAN, as a sort code does.
	DebtorBankCode, DebtorClearingSystem string
}

// Address is a structured postal address.
type Address struct {
	Street, BuildingNumber, PostalCode, Town, Region string
	// Country is a code of ISO 3166-1 alpha-2.
	Country string
	// Line1 and Line2 hold what has no field of its own.
	Line1, Line2 string
}

// DetailCount is the number of text fields in Details.
const DetailCount = memberCount - firstDetailMember

// ListDetailNames returns the member names of Details, the required ones first.
func ListDetailNames() [DetailCount]string {
	return [DetailCount]string(memberNames[firstDetailMember:])
}

// ListDetails returns the fields of Details in the order of ListDetailNames.
func (p *Payout) ListDetails() [DetailCount]*string {
	fields := p.listFields()
	return [DetailCount]*string(fields[firstDetailMember:])
}

// FindField returns the text field that has name in a record, or nil. Amount is not one.
func (p *Payout) FindField(name []byte) *string {
	member := slices.Index(memberNames[:], string(name))
	if member < 0 || member == memberBlindingID || member == memberInstructionHash {
		return nil
	}
	return p.listFields()[member]
}

// LacksInstruction is true for a version 4 payout that was parsed from its message alone.
func (p *Payout) LacksInstruction() bool { return p.InstructionHash != "" && p.Scheme == "" }

// BuildInstruction returns the instruction of a version 4 payout as canonical JSON.
func (p *Payout) BuildInstruction() ([]byte, error) {
	instruction := p.encodeMembers(&instructionLayout, "")
	if err := new(payoutMembers).parseInstruction(instruction); err != nil {
		return nil, err
	}
	return instruction, nil
}

func (m *payoutMembers) parseInstruction(instruction []byte) error {
	if len(instruction) > MaxInstructionSize {
		return fmt.Errorf("instruction has %d bytes, the limit is %d", len(instruction), MaxInstructionSize)
	}
	if err := m.cutMembers(instruction, &instructionLayout); err != nil {
		return fmt.Errorf("instruction is invalid: %w", err)
	}
	return nil
}

// HashInstruction returns the InstructionHash for salt, which must have SaltSize bytes.
func HashInstruction(salt, instruction []byte) string {
	hash := ComputeCommitment(salt, instruction)
	return strictBase64.EncodeToString(hash[:])
}

func (r *Receipt) hasInstruction() bool { return len(r.Instruction)+len(r.InstructionSalt) > 0 }

// LacksInstruction is true for a receipt of a version 4 payout without its instruction, such as that of a lookup.
func (r *Receipt) LacksInstruction() bool { return !r.hasInstruction() && IsPrivate(r.Message) }

// checkInstruction returns nil if r has no instruction, or has that of its message.
func (r *Receipt) checkInstruction() error {
	if !r.hasInstruction() {
		return nil
	}
	_, err := r.parseMembers(new(payoutMembers))
	return err
}

// parseMembers reads the message, and the instruction if r has one.
func (r *Receipt) parseMembers(members *payoutMembers) (Amount, error) {
	amount, err := members.classifyMessage(r.Message)
	switch {
	case !r.hasInstruction():
		return amount, err
	case err != nil || members[memberInstructionHash] == nil:
		return Amount{}, errors.New("receipt has an instruction, but its message has no instruction_hash")
	case len(r.InstructionSalt) != SaltSize:
		return Amount{}, fmt.Errorf("instruction_salt has %d bytes, expected %d", len(r.InstructionSalt), SaltSize)
	case HashInstruction(r.InstructionSalt, r.Instruction) != string(members[memberInstructionHash]):
		return Amount{}, errors.New("instruction and instruction_salt do not match the message's instruction_hash")
	}
	return amount, members.parseInstruction(r.Instruction)
}

// ParsePayout is the function ParsePayout for r's message, and adds the fields of r's
// instruction, which it checks against the hash. It verifies no signature.
func (r *Receipt) ParsePayout() (payout Payout, err error) {
	var members payoutMembers
	if payout.Amount, err = r.parseMembers(&members); err != nil {
		return Payout{}, err
	}
	members.copyTexts(&payout)
	return payout, nil
}

// BuildRecord returns all that is known of the payout as one canonical JSON object. With a Scheme,
// that is the message with the instruction's members in place of the hash and the blinding ID, so
// it depends on no secret. For any other payout it is the message.
func (p *Payout) BuildRecord() ([]byte, error) {
	if p.Scheme == "" {
		return p.BuildMessage()
	}
	return p.buildObject(&recordLayout, payoutTypeV4)
}

// BuildRecord returns the record of r's payout. It returns the message if r has no valid instruction.
func (r *Receipt) BuildRecord() []byte {
	if !r.hasInstruction() {
		return r.Message
	}
	payout, err := r.ParsePayout()
	if err != nil {
		return r.Message
	}
	return payout.encodeMembers(&recordLayout, payoutTypeV4)
}

// ParseRecord accepts exactly the outputs of Payout.BuildRecord, and so every payout message.
func ParseRecord(record []byte) (payout Payout, err error) {
	var members payoutMembers
	if payout.Amount, err = members.parseRecord(record); err == nil {
		members.copyTexts(&payout)
	}
	return payout, err
}

// HasInstruction reports whether message is a version 4 record in any JSON encoding. The parties
// refuse such a message, and none may see it.
func HasInstruction(message []byte) bool {
	if !bytes.Contains(message, []byte(`/v4"`)) || !bytes.Contains(message, []byte(`"debtor_account"`)) {
		return false
	}
	_, err := ParsePayout(message)
	return err != nil && !errors.Is(err, ErrNotPayout)
}

func (m *payoutMembers) parseRecord(record []byte) (Amount, error) {
	if !IsPrivate(record) || !bytes.HasPrefix(record, []byte(`{"account":`)) {
		return m.classifyMessage(record)
	}
	amount, err := m.parsePayout(record, &recordLayout)
	if err != nil {
		return Amount{}, fmt.Errorf("payout record is not canonical: %w", err)
	}
	return amount, nil
}
