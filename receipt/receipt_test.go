package receipt_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
)

// fixture is a published log of 300 entries. Its last request ID needs escaping.
type fixture struct {
	*logtest.Cluster
	log  *logtest.Log
	view *logtest.View
}

func newFixture(t testing.TB) *fixture {
	cluster := logtest.NewCluster(t)
	log := cluster.NewLog().ExtendTo(299, "a")
	log.AddRequest("key-0", `"quoted\n" <&>`)
	return &fixture{cluster, log, log.Publish()}
}

type invalidReceipt struct {
	name string
	// expectedError is a part of the Go verifier's error.
	expectedError string
	*receipt.Receipt
}

// listInvalidReceipts returns receipts that each break one rule.
func (f *fixture) listInvalidReceipts(t testing.TB) (receipts []invalidReceipt) {
	add := func(name, expectedError string, edit func(*receipt.Receipt)) {
		r := f.view.CreateReceipt(200)
		edit(r)
		receipts = append(receipts, invalidReceipt{name, expectedError, r})
	}
	addNote := func(name, expectedError string, parts ...[]byte) {
		add(name, expectedError, func(r *receipt.Receipt) { r.Proof.Checkpoint = slices.Concat(parts...) })
	}
	other := f.view.CreateReceipt(203)
	add("request ID", "request_id", func(r *receipt.Receipt) { r.RequestID = other.RequestID })
	add("key ID", "key_id", func(r *receipt.Receipt) { r.KeyID = "key-0" })
	add("signed message of another request", "commitment", func(r *receipt.Receipt) { r.Message, r.Signature = other.Message, other.Signature })
	add("salt", "commitment", func(r *receipt.Receipt) { r.Salt[0] ^= 1 })
	add("boundary between salt and message", "salt has 17 bytes", func(r *receipt.Receipt) { r.Salt, r.Message = append(r.Salt, r.Message[0]), r.Message[1:] })
	add("signature of another message", "signature is not valid", func(r *receipt.Receipt) { r.Signature = other.Signature })
	add("long signature", "signature is not valid", func(r *receipt.Receipt) { r.Signature = append(r.Signature, 0) })
	add("non-canonical signature scalar", "signature is not valid", func(r *receipt.Receipt) { addGroupOrder(r.Signature[32:]) })
	add("entry", "inclusion proof", func(r *receipt.Receipt) { r.Entry[8]++ })
	add("index", "inclusion proof", func(r *receipt.Receipt) { r.Proof.Index++ })
	add("index beyond the tree", "outside the tree", func(r *receipt.Receipt) { r.Proof.Index += 512 })
	add("proof hash", "inclusion proof", func(r *receipt.Receipt) { r.Proof.Hashes[3][0] ^= 1 })
	add("short proof", "hashes", func(r *receipt.Receipt) { r.Proof.Hashes = r.Proof.Hashes[1:] })
	add("long proof", "hashes", func(r *receipt.Receipt) { r.Proof.Hashes = append(r.Proof.Hashes, f.view.Root) })
	add("logged entry of another type", "type 2", func(r *receipt.Receipt) {
		r.Entry = (&receipt.ActivationEntry{KeyID: []byte(r.KeyID)}).Append(nil)
		r.Proof = receipt.Proof{Checkpoint: f.SignCheckpoint(1, receipt.HashLeaf(r.Entry), logtest.Quorum, time.Now())}
	})

	// The lines are origin, size, root, a blank line, the log key and parties 1 to 7.
	lines := slices.Collect(bytes.Lines(f.log.PublishAs(protocol.AllParties, time.Now()).Note))
	otherLines := slices.Collect(bytes.Lines(f.SignCheckpoint(300, [32]byte{}, protocol.AllParties, time.Now())))
	if len(lines) != 12 {
		t.Fatalf("note has %d lines, expected 12", len(lines))
	}
	addNote("valid checkpoint of another root", "inclusion proof", otherLines...)
	addNote("four cosignatures", "4 distinct cosigners", lines[:9]...)
	addNote("one cosigner five times", "repeats the name and key ID", slices.Concat(lines[:5]...), bytes.Repeat(lines[5], 5))
	addNote("invalid cosignature beside a quorum", "invalid signature of party-7", slices.Concat(lines[:11]...), otherLines[11])
	addNote("invalid repeat of a cosigner", "repeats the name and key ID", slices.Concat(lines...), otherLines[5])
	addNote("valid repeat of a cosigner", "repeats the name and key ID", slices.Concat(lines...), lines[5])
	addNote("no log signature", "no signature of the log key", slices.Concat(lines[:4], lines[5:])...)
	addNote("invalid log signature", "invalid signature of the log key", slices.Concat(lines[:4], otherLines[4:5], lines[5:])...)
	addNote("origin", "origin", []byte("x"), slices.Concat(lines...))
	addNote("extension line", "4 lines", slices.Concat(lines[:3]...), []byte("extension\n"), slices.Concat(lines[3:]...))
	addNote("leading zero in the size", "size", lines[0], []byte("0"), slices.Concat(lines[1:]...))
	addNote("no final newline", "signature line 8", bytes.TrimSuffix(slices.Concat(lines...), []byte("\n")))
	addNote("carriage returns", "control character", bytes.ReplaceAll(slices.Concat(lines...), []byte("\n"), []byte("\r\n")))
	addNote("no signatures", "no signature block", lines[:4]...)
	return receipts
}

// addGroupOrder adds the order of the Ed25519 group to a little-endian scalar.
func addGroupOrder(scalar []byte) {
	order := [32]byte{0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14, 31: 0x10}
	carry := 0
	for i := range order {
		carry += int(scalar[i]) + int(order[i])
		scalar[i], carry = byte(carry), carry>>8
	}
}

func (f *fixture) listValidReceipts() []*receipt.Receipt {
	withUnknownKey := f.view.CreateReceipt(100)
	withUnknownKey.Proof.Checkpoint = append(bytes.Clone(f.view.Note), "— other.example AAAAAAAA\n— party-1 AAAAAAAA\n"...)
	return []*receipt.Receipt{f.view.CreateReceipt(255), f.view.CreateReceipt(256), f.view.CreateReceipt(299), withUnknownKey}
}

func checkError(t *testing.T, name string, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%s: got error %v, expected %q", name, err, expected)
	}
}

func TestVerifierChecksEveryField(t *testing.T) {
	f := newFixture(t)
	// One verifier sees all receipts, so that its cache could hide a failure.
	verifier := receipt.NewVerifier(f.Policy)
	for _, r := range f.listValidReceipts() {
		if err := verifier.Verify(r); err != nil {
			t.Errorf("receipt %q: %v", r.RequestID, err)
		}
	}
	for _, test := range f.listInvalidReceipts(t) {
		checkError(t, test.name, verifier.Verify(test.Receipt), test.expectedError)
	}
}

// plainReceipt is the JSON form as encoding/json maps it.
type plainReceipt struct {
	RequestID       string           `json:"request_id"`
	KeyID           string           `json:"key_id"`
	Message         []byte           `json:"message"`
	Salt            []byte           `json:"salt"`
	Signature       []byte           `json:"signature"`
	Entry           []byte           `json:"entry"`
	Proof           receipt.Proof    `json:"proof"`
	Instruction     []byte           `json:"instruction,omitempty"`
	InstructionSalt []byte           `json:"instruction_salt,omitempty"`
	Replaced        *receipt.Receipt `json:"replaced,omitempty"`
}

func TestJSONAgreesWithStandardLibrary(t *testing.T) {
	original := newFixture(t).view.CreateReceipt(299)
	original.KeyID = "\x00\x1f\n\t é"
	original.Instruction, original.InstructionSalt = []byte("instruction"), []byte("salt")
	original.Replaced = new(*original)
	var plain plainReceipt
	if err := json.Unmarshal(original.AppendJSON(nil), &plain); err != nil || !reflect.DeepEqual(receipt.Receipt(plain), *original) {
		t.Fatalf("encoding/json decoded %+v with error %v, expected %+v", plain, err, original)
	}
	indented, err := json.MarshalIndent(plain, " ", "\t")
	if err != nil {
		t.Fatal(err)
	}
	for _, encoded := range [][]byte{original.AppendJSON(nil), indented, bytes.ReplaceAll(indented, []byte("—"), []byte(`\u2014`))} {
		var decoded receipt.Receipt
		err := decoded.UnmarshalJSON(encoded)
		clear(encoded)
		if err != nil || !reflect.DeepEqual(&decoded, original) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, original)
		}
	}
}

func TestAmbiguousJSONIsRejected(t *testing.T) {
	valid := string(newFixture(t).view.CreateReceipt(200).AppendJSON(nil))
	for _, test := range []struct{ old, replacement, expected string }{
		{`{`, `{"message":"AA==",`, "duplicate field message"},
		{`{`, `{"m\u0065ssage":"AA==",`, "duplicate field message"},
		{`{`, `{"Message":"AA==",`, "unknown field"},
		{`"key_id":"key-2",`, ``, "missing field key_id"},
		{`"key-2"`, `null`, "expected a string"},
		{`"salt":"`, `"salt":"\n`, "line break"},
		{`A==","signature"`, `B==","signature"`, "field salt"},
		{`"}`, `"}{}`, "end of the input"},
		{`"}`, `",}`, "field name"},
		{`"}`, ``, "not terminated"},
		{`index 200`, `index 0200`, "canonical decimal"},
		{`index 200`, `index +200`, "canonical decimal"},
		{`index 200`, `index 9223372036854775808`, "canonical decimal"},
		{`index 200\n`, `index 200\nAAAA\n`, "hash has 3 bytes"},
		{`index 200\n`, `index 200\n` + strings.Repeat(strings.Repeat("A", 43)+`=\n`, 63), "more than 63 hashes"},
		{`@v1`, `@v2`, "proof starts with"},
	} {
		err := new(receipt.Receipt).UnmarshalJSON([]byte(strings.Replace(valid, test.old, test.replacement, 1)))
		checkError(t, test.replacement, err, test.expected)
	}
}

func FuzzReceiptJSON(f *testing.F) {
	f.Add([]byte(`{"request_id":"a\"\\n","key_id":"k","message":"AA==","salt":"","signature":"AAA=","entry":"AAAA","proof":"c2sp.org/tlog-proof@v1\nindex 0\n\nnote \u2014"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded receipt.Receipt
		if decoded.UnmarshalJSON(data) != nil {
			return
		}
		var plain plainReceipt
		if err := json.Unmarshal(data, &plain); err != nil {
			t.Fatalf("accepted JSON that encoding/json rejects: %v", err)
		}
		if actual, expected := decoded.AppendJSON(nil), (*receipt.Receipt)(&plain).AppendJSON(nil); !bytes.Equal(actual, expected) {
			t.Fatalf("decoded %s, encoding/json decoded %s", actual, expected)
		}
	})
}

func BenchmarkReceipt(b *testing.B) {
	f := newFixture(b)
	r, verifier := f.view.CreateReceipt(200), receipt.NewVerifier(f.Policy)
	encoded := r.AppendJSON(nil)
	for name, operation := range map[string]func() error{
		"AppendJSON":    func() error { encoded = r.AppendJSON(encoded[:0]); return nil },
		"UnmarshalJSON": func() error { return r.UnmarshalJSON(encoded) },
		"Verify":        func() error { return verifier.Verify(r) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := operation(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestEveryCharacterIsEscapedAtEveryOffset(t *testing.T) {
	original := newFixture(t).view.CreateReceipt(299)
	for character := range rune(0x100) {
		for offset := range 17 {
			original.KeyID = strings.Repeat("a", offset) + string(character) + strings.Repeat("é", 8) + string(character)
			var plain plainReceipt
			var decoded receipt.Receipt
			text := original.AppendJSON(nil)
			if err := errors.Join(json.Unmarshal(text, &plain), decoded.UnmarshalJSON(text)); err != nil || plain.KeyID != original.KeyID || decoded.KeyID != original.KeyID {
				t.Fatalf("key_id %q is decoded as %q and %q, with error %v", original.KeyID, plain.KeyID, decoded.KeyID, err)
			}
			unescaped := bytes.Replace(text, []byte(`"key_id":"`), []byte(`"key_id":"`+strings.Repeat("a", offset)+string(character)+"zzzzzzzz"), 1)
			if isValid := json.Valid(unescaped); isValid != (decoded.UnmarshalJSON(unescaped) == nil) {
				t.Fatalf("the parsers disagree on the unescaped character %q at offset %d", character, offset)
			}
		}
	}
}
