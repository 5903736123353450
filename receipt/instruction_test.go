package receipt_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/payoutcases"
)

func TestRecordSplitsIntoMessageAndInstruction(t *testing.T) {
	payout := assert.RequireValue(receipt.ParseRecord([]byte(payoutcases.Record)))
	if message, err := payout.BuildMessage(); err == nil {
		t.Fatalf("message is %s, expected none before the instruction is hashed", message)
	}
	instruction := assert.RequireValue(payout.BuildInstruction())
	payout.BlindingID, payout.InstructionHash = "0a1b2c3d", receipt.HashInstruction([]byte(payoutcases.InstructionSalt), instruction)
	signed := receipt.Receipt{Message: assert.RequireValue(payout.BuildMessage()), Instruction: instruction, InstructionSalt: []byte(payoutcases.InstructionSalt)}
	if string(instruction) != payoutcases.Instruction || string(signed.Message) != payoutcases.Version4 || string(signed.BuildRecord()) != payoutcases.Record {
		t.Errorf("instruction is %s, message %s and record %s", instruction, signed.Message, signed.BuildRecord())
	}
	assert.RequireNoError(t, new(assert.RequireValue(signed.ParsePayout())).CheckExecution("BANKDEFF", time.Now()))

	signed.Instruction, signed.InstructionSalt = nil, nil
	if err := new(assert.RequireValue(signed.ParsePayout())).CheckExecution("BANKDEFF", time.Now()); !errors.Is(err, receipt.ErrNoInstruction) {
		t.Errorf("error is %v, expected ErrNoInstruction", err)
	}
}

func TestOnlyTheMemberReplacesMakesAPrivateReplacement(t *testing.T) {
	payout := assert.RequireValue(receipt.ParseRecord([]byte(payoutcases.Record)))
	payout.Reference = `,"replaces":"x`
	for _, payout.Replaces = range []string{"", "first"} {
		if record := assert.RequireValue(payout.BuildRecord()); receipt.IsReplacement(record) != (payout.Replaces != "") {
			t.Errorf("IsReplacement is wrong for %s", record)
		}
	}
}

func TestDescribeDifferenceComparesNoPayeeWithAHash(t *testing.T) {
	for logged, expected := range map[string]string{
		strings.Replace(payoutcases.Record, "Purlane", "Other", 1): `the logged debtor_name is "Other", expected "Purlane"`,
		strings.Replace(payoutcases.Version4, "12.50", "1.00", 1):  `the logged amount is "1.00", expected "12.50"; payee was not compared, because only the hash of an instruction is known`,
	} {
		if actual := receipt.DescribeDifference([]byte(payoutcases.Record), []byte(logged)); actual != expected {
			t.Errorf("difference is %q, expected %q", actual, expected)
		}
	}
}

// An instruction and a record have one encoding, and encoding/json reads the same fields from it.
func FuzzParseInstruction(f *testing.F) {
	valid, invalid := payoutcases.ListInstructions()
	for _, instruction := range append(valid, invalid...) {
		f.Add([]byte(instruction))
	}
	f.Add([]byte(payoutcases.Record))
	f.Fuzz(func(t *testing.T, input []byte) {
		if payout, err := receipt.ParseRecord(input); err == nil && !bytes.Equal(assert.RequireValue(payout.BuildRecord()), input) {
			t.Fatalf("record %q is rebuilt with other bytes", input)
		}
		salt := []byte(payoutcases.InstructionSalt)
		message := strings.Replace(payoutcases.Version4, payoutcases.InstructionHash, receipt.HashInstruction(salt, input), 1)
		signed := receipt.Receipt{Message: []byte(message), Instruction: input, InstructionSalt: salt}
		payout, err := signed.ParsePayout()
		if err != nil {
			return
		}
		var members map[string]string
		assert.RequireNoError(t, json.Unmarshal(input, &members))
		for name, value := range members {
			if actual := *payout.FindField([]byte(name)); actual != value {
				t.Fatalf("%s is %q, expected %q", name, actual, value)
			}
		}
		fromRecord := assert.RequireValue(receipt.ParseRecord(signed.BuildRecord()))
		if rebuilt := assert.RequireValue(fromRecord.BuildInstruction()); !bytes.Equal(rebuilt, input) {
			t.Fatalf("%q is rebuilt as %q", input, rebuilt)
		}
	})
}

func TestHasInstructionFindsARecordInAnyEncoding(t *testing.T) {
	for message, expected := range map[string]bool{
		payoutcases.Record: true, strings.ReplaceAll(payoutcases.Record, `":"`, `": "`): true, strings.ReplaceAll(payoutcases.Record, "/", `\/`): true,
		`{"type":"custody/payout/v4","debtor_account":"1"}`: true, payoutcases.Version4: false, `{"debtor_account":"1","api":"/v4"}`: false,
	} {
		if actual := receipt.HasInstruction([]byte(message)); actual != expected {
			t.Errorf("HasInstruction(%s) is %t, expected %t", message, actual, expected)
		}
	}
}
