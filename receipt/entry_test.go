package receipt_test

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/purlane/custody/receipt"
)

var (
	sampleRequest = receipt.RequestEntry{
		TimestampMS: 0x0102, PreviousIndex: 0x0304, PublicKey: [32]byte{0: 0xaa}, Commitment: [32]byte{0: 0xbb},
		KeyID: []byte("k"), RequestID: []byte("rr"), SubmitterID: []byte("sss"),
	}
	sampleActivation = receipt.ActivationEntry{TimestampMS: 0x0102, PublicKey: [32]byte{0: 0xaa}, KeyID: []byte("k"), Extension: []byte{0xee}}
)

func TestEntryLayout(t *testing.T) {
	padding := strings.Repeat("00", 31)
	for expected, encoded := range map[string][]byte{
		"01" + "0000000000000102" + "0000000000000304" + "aa" + padding + "bb" + padding + "016b" + "027272" + "03737373": sampleRequest.Append(nil),
		"02" + "0000000000000102" + "aa" + padding + "016b" + "ee":                                                        sampleActivation.Append(nil),
	} {
		if actual := hex.EncodeToString(encoded); actual != expected {
			t.Errorf("got %s, expected %s", actual, expected)
		}
	}
}

func TestMalformedEntryIsRejected(t *testing.T) {
	valid, withoutID := sampleRequest.Append(nil), sampleRequest
	withoutID.RequestID = nil
	inputs := [][]byte{append(bytes.Clone(valid), 0), withoutID.Append(nil), append([]byte{2}, valid[1:]...)}
	for length := range valid {
		inputs = append(inputs, valid[:length])
	}
	for _, input := range inputs {
		if _, err := receipt.ParseRequestEntry(input); err == nil {
			t.Errorf("accepted the request entry %x", input)
		}
	}
}

func TestDataPathDoesNotAllocate(t *testing.T) {
	entry, message := sampleRequest.Append(nil), make([]byte, 16384)
	allocationCount := testing.AllocsPerRun(10, func() {
		if _, err := receipt.ParseRequestEntry(entry); err != nil {
			t.Fatal(err)
		}
		receipt.HashChildren(receipt.HashLeaf(entry), receipt.ComputeCommitment(message[:16], message))
	})
	if allocationCount != 0 {
		t.Fatalf("got %v allocations, expected 0", allocationCount)
	}
}

func FuzzParseEntry(f *testing.F) {
	f.Add(sampleRequest.Append(nil))
	f.Add(sampleActivation.Append(nil))
	f.Add((&receipt.RootEntry{Prefix: []byte("m-")}).Append(nil))
	f.Add((&receipt.ActivationEntry{KeyID: []byte("m-1"), Extension: []byte("\x02\x01s")}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := receipt.ParseRequestEntry(data); err == nil && !bytes.Equal(request.Append(nil), data) {
			t.Fatalf("request %x does not round-trip", data)
		}
		if activation, err := receipt.ParseActivationEntry(data); err == nil && !bytes.Equal(activation.Append(nil), data) {
			t.Fatalf("activation %x does not round-trip", data)
		}
		activation, _ := receipt.ParseActivationEntry(data)
		if derivation, err := activation.ParseDerivation(); err == nil && !bytes.Equal(derivation.Append(nil), activation.Extension) {
			t.Fatalf("derivation of %x does not round-trip", data)
		}
		if root, err := receipt.ParseRootEntry(data); err == nil && !bytes.Equal(root.Append(nil), data) {
			t.Fatalf("root %x does not round-trip", data)
		}
	})
}
