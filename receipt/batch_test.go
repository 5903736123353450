package receipt_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/purlane/custody/receipt"
)

func TestVerifyBatchAgreesWithVerify(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	var valid []*receipt.Receipt
	for index := uint64(100); index < f.view.Size; index++ {
		valid = append(valid, f.view.CreateReceipt(index))
	}
	receipts := slices.Concat(valid, f.listValidReceipts())
	for _, test := range f.listInvalidReceipts(t) {
		receipts = append(receipts, f.view.CreateReceipt(201), test.Receipt)
	}
	for i := range 3000 {
		r := *valid[(i+random.IntN(8))%len(valid)]
		switch r.Proof.Hashes = slices.Clone(r.Proof.Hashes); random.IntN(8) {
		case 0:
			r.Proof.Hashes[random.IntN(len(r.Proof.Hashes))][0] ^= 1
		case 1:
			r.Proof.Index ^= 1 << random.IntN(10)
		case 2:
			r.Proof = valid[i%len(valid)].Proof
		}
		receipts = append(receipts, &r)
	}
	verifier := receipt.NewVerifier(f.Policy)
	for i, err := range verifier.VerifyBatch(receipts) {
		if expected := verifier.Verify(receipts[i]); fmt.Sprint(err) != fmt.Sprint(expected) {
			t.Errorf("receipt %d: error is %v, expected %v", i, err, expected)
		}
	}
}
