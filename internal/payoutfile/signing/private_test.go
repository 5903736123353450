package signing

import (
	"context"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/payoutcases"
)

// mockGateway answers each record with the receipt of another, or of the same, instruction.
type mockGateway struct {
	mockSigner
	editPayout        func(*receipt.Payout)
	omitsInstructions bool
}

func (g *mockGateway) SignPayouts(_ context.Context, requests []client.Request) (results []client.Result, err error) {
	for _, request := range requests {
		payout, salt := assert.RequireValue(receipt.ParseRecord(request.Message)), make([]byte, receipt.SaltSize)
		if g.editPayout != nil {
			g.editPayout(&payout)
		}
		instruction := assert.RequireValue(payout.BuildInstruction())
		payout.BlindingID, payout.InstructionHash = "00000000", receipt.HashInstruction(salt, instruction)
		request.Message = assert.RequireValue(payout.BuildMessage())
		signed := g.createReceipt(request)
		if !g.omitsInstructions {
			signed.Instruction, signed.InstructionSalt = instruction, salt
		}
		results = append(results, client.Result{Receipt: signed})
	}
	return results, nil
}

func TestPrivateRowNeedsTheReceiptOfItsOwnInstruction(t *testing.T) {
	f := newFixture(t, 0)
	f.writeFile(f.InputPath, payoutcases.Record+"\n")
	withoutSecret := new(mockSigner)
	assert.CheckErrorText(t, f.signFile(withoutSecret), "only a gateway")
	if withoutSecret.callCount > 0 {
		t.Error("a record was sent as a message")
	}
	record := client.Request{RequestID: payoutcases.RequestID, KeyID: payoutcases.KeyID, Message: []byte(payoutcases.Record)}
	for _, gateway := range []*mockGateway{{omitsInstructions: true}, {editPayout: func(p *receipt.Payout) { p.DebtorName = "Other" }}} {
		f.Signer = gateway
		_, err := SignFile(t.Context(), f.Options)
		assert.CheckErrorText(t, err, "receipt for line 1 is invalid")
		_, err = FetchWholeReceipt(t.Context(), gateway, record)
		assert.CheckErrorText(t, err, "another payout")
	}
	f.Signer = new(mockGateway)
	assert.RequireValue(SignFile(t.Context(), f.Options))
	f.checkReceiptIDs(payoutcases.RequestID)
}

func TestAcceptedValueReachesTheGatewayOnlyWhereItIsNeeded(t *testing.T) {
	options := Options{ReadOptions: payoutfile.ReadOptions{AcceptedValues: []string{"Null"}}}
	named := strings.Replace(payoutcases.Record, "José", "Null", 1)
	requests := options.addAcceptedValues([]client.Request{{Message: []byte(payoutcases.Record)}, {Message: []byte(named)}})
	if string(requests[0].Message) != payoutcases.Record || string(requests[1].Message) != `{"accept_values":["Null"],`+named[1:] {
		t.Errorf("the records are %s and %s", requests[0].Message, requests[1].Message)
	}
}
