// Package approver has what an approver sees before it signs: payouts with their instructions, the file
// in which a person receives them, and the review of that file. Package service approves without a person.
//
// An approver trusts nothing that comes with a payout. It reads every field from the message that it
// signs, or from an instruction that has the hash in that message.
package approver

import (
	"errors"

	"github.com/purlane/custody/receipt"
)

// Payout is a message to approve. A private one comes with its instruction.
type Payout struct {
	Message         []byte `json:"message"`
	Instruction     []byte `json:"instruction,omitempty"`
	InstructionSalt []byte `json:"instruction_salt,omitempty"`
}

// ParseFields returns an error unless the message is a payout whose payee is known.
func (p *Payout) ParseFields() (receipt.Payout, error) {
	fields, err := (&receipt.Receipt{Message: p.Message, Instruction: p.Instruction, InstructionSalt: p.InstructionSalt}).ParsePayout()
	if err == nil && fields.LacksInstruction() {
		return receipt.Payout{}, errors.New("the private payout comes without its instruction, so its payee is unknown")
	}
	return fields, err
}
