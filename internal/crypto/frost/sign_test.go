package frost_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func checkAgainstReference(t *testing.T, f *batchFixture) {
	t.Helper()
	shares, batch := f.computeShares(f.createSession()), f.signBatch()
	for i := range f.items {
		expectedShares, expectedSignature := f.signWithReference(i)
		for k := range f.members {
			checkBytes(t, "share", shares[k][i*frost.ShareSize:][:frost.ShareSize], expectedShares[k].Bytes())
		}
		checkBytes(t, "signature", batch[i].Signature[:ed25519.SignatureSize], expectedSignature)
		if !ed25519.Verify(batch[i].PublicKey[:], batch[i].Message, expectedSignature) {
			t.Fatalf("crypto/ed25519 rejects signature %d", i)
		}
	}
}

func TestBatchMatchesReference(t *testing.T) {
	for _, itemCount := range []int{0, 1, 64, 131} {
		checkAgainstReference(t, newBatchFixture(defaultSigners, itemCount, 5))
	}
	checkAgainstReference(t, newBatchFixture(protocol.NewPartySet(1, 2, 4, 6, 7), 3, 2))
	checkAgainstReference(t, newBatchFixture(protocol.AllParties, 3, 2))
}

func TestSmallOrderComponentInCommitmentHasNoEffect(t *testing.T) {
	torsionPoints := listTorsionPoints()
	f := newBatchFixture(defaultSigners, len(torsionPoints), 2)
	honestShares := f.computeShares(f.createSession())
	for i, torsion := range torsionPoints {
		for encoding := range slices.Chunk(f.commitments[0][i*frost.CommitmentSize:][:frost.CommitmentSize], curve.AffineSize) {
			witness, _ := decodeWitness(encoding)
			copy(encoding, encodeAffine(witness.Add(witness, torsion)))
		}
	}
	session := f.createSession()
	share := assert.RequireValue(frosttest.ComputeShares(f.members[1], f.signers, session.GetPackage(), f.signItems[1], f.nonces[1]))
	checkBytes(t, "share", share, honestShares[1])
	signatures, _, err := session.Aggregate(frost.NewVerifier(), honestShares)
	for i, item := range f.items {
		signature := assert.RequireValue(signatures, err)[i*frost.SignatureSize:][:frost.SignatureSize]
		if !ed25519.Verify(item.Key.PublicKey[:], item.Message, signature[:ed25519.SignatureSize]) {
			t.Fatalf("signature %d is invalid", i)
		}
	}
}

func TestSmallOrderComponentInPackageHasNoEffect(t *testing.T) {
	f := newBatchFixture(defaultSigners, 1, 1)
	session := f.createSession()
	expected := f.computeShares(session)[0]
	for _, torsion := range listTorsionPoints() {
		for index := range 3 {
			signingPackage := slices.Clone(session.GetPackage())
			witness, _ := decodeWitness(signingPackage[index*curve.AffineSize:])
			copy(signingPackage[index*curve.AffineSize:], encodeAffine(witness.Add(witness, torsion)))
			checkBytes(t, "share", assert.RequireValue(frosttest.ComputeShares(f.members[0], f.signers, signingPackage, f.signItems[0], slices.Clone(f.nonces[0]))), expected)
		}
	}
}

// A member that knows the other commitments can make D, E or both the identity.
// The honest members must still sign, so that the share check names that member.
func TestMemberThatCancelsCommitmentsIsNamed(t *testing.T) {
	for _, offsets := range [][]int{{0}, {curve.AffineSize}, {0, curve.AffineSize}} {
		f := newBatchFixture(defaultSigners, 2, 2)
		for _, offset := range offsets {
			negatedSum := edwards25519.NewIdentityPoint()
			for _, commitments := range f.commitments[1:] {
				witness, _ := decodeWitness(commitments[offset:])
				negatedSum.Subtract(negatedSum, witness)
			}
			copy(f.commitments[0][offset:], encodeAffine(negatedSum))
		}
		session := f.createSession()
		signatures, culprits, err := session.Aggregate(frost.NewVerifier(), f.computeShares(session))
		if signatures != nil || err == nil || culprits != protocol.NewPartySet(f.members[0]) {
			t.Errorf("offsets %v: got culprits %q and error %v, expected %v", offsets, culprits, err, f.members[0])
		}
	}
}

// If all members collude, z·G = c·PK can hold. That is no signature with R = G.
func TestAggregateRefusesIdentityGroupCommitment(t *testing.T) {
	f := newBatchFixture(defaultSigners, 1, 1)
	for k := 0; k < len(f.members); k += 2 {
		for offset := 0; offset < frost.CommitmentSize; offset += curve.AffineSize {
			witness, _ := decodeWitness(f.commitments[k][offset:])
			copy(f.commitments[k+1][offset:], encodeAffine(witness.Negate(witness)))
		}
	}
	session := f.createSession()
	shares := f.computeShares(session)
	generator := edwards25519.NewGeneratorPoint().Bytes()
	identity := edwards25519.NewIdentityPoint()
	bindingFactor := computeReferenceBindingFactor(byte(f.signers), identity, identity, f.items[0].Key.PublicKey[:], f.items[0].Message)
	sum := edwards25519.NewScalar()
	for k := range shares {
		hiding, binding := f.nonces[k][0].GetScalars()
		share := decodeScalar(shares[k])
		copy(shares[k], share.Subtract(share, binding.MultiplyAdd(binding, bindingFactor, hiding)).Bytes())
		sum.Add(sum, share)
	}
	challenge := curve.HashToScalar(slices.Concat(generator, f.items[0].Key.PublicKey[:], f.items[0].Message))
	publicKey := assert.RequireValue(curve.DecodeElement(f.items[0].Key.PublicKey[:]))
	checkBytes(t, "z·G", new(edwards25519.Point).ScalarBaseMult(sum).Bytes(), publicKey.ScalarMult(&challenge, publicKey).Bytes())
	if signatures, _, err := session.Aggregate(frost.NewVerifier(), shares); signatures != nil || err == nil {
		t.Fatal("Aggregate returned a signature")
	}
}

func TestOpenSSLAcceptsSignatures(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("openssl is not installed")
	}
	verifyWithOpenSSL := func(publicKey ed25519.PublicKey, message, signature []byte) error {
		directory := t.TempDir()
		for name, data := range map[string][]byte{"key": assert.RequireValue(x509.MarshalPKIXPublicKey(publicKey)), "message": message, "signature": signature} {
			if err := os.WriteFile(filepath.Join(directory, name), data, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		command := exec.Command("openssl", strings.Fields("pkeyutl -verify -pubin -keyform DER -inkey key -rawin -in message -sigfile signature")...)
		command.Dir = directory
		return command.Run()
	}
	f := newBatchFixture(defaultSigners, 3, 3)
	for i, signed := range f.signBatch() {
		_, referenceSignature := f.signWithReference(i)
		for _, signature := range [][]byte{signed.Signature[:ed25519.SignatureSize], referenceSignature} {
			if err := verifyWithOpenSSL(signed.PublicKey[:], signed.Message, signature); err != nil {
				t.Fatalf("openssl rejects signature %d: %v", i, err)
			}
		}
		if verifyWithOpenSSL(signed.PublicKey[:], []byte("another message"), referenceSignature) == nil {
			t.Fatal("openssl accepts a signature on another message")
		}
	}
}

func listInvalidWitnesses() map[string][]byte {
	generator := encodeAffine(edwards25519.NewGeneratorPoint())
	invalid := map[string][]byte{
		"all zero":      make([]byte, curve.AffineSize),
		"off the curve": slices.Concat([]byte{generator[0] ^ 1}, generator[1:]),
		"high bit of x": slices.Concat(generator[:31], []byte{generator[31] | 0x80}, generator[32:]),
		"high bit of y": slices.Concat(generator[:63], []byte{generator[63] | 0x80}),
	}
	for i, torsion := range listTorsionPoints() {
		invalid["small order "+string(rune('0'+i))] = encodeAffine(torsion)
	}
	// The point with y = 3 is valid, and 3 + p still fits in 255 bits.
	point := assert.RequireValue(new(edwards25519.Point).SetBytes(append([]byte{3}, make([]byte, 31)...)))
	invalid["y above the modulus"] = slices.Concat(encodeAffine(point)[:32], []byte{0xed + 3}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})
	return invalid
}

func TestParseCommitmentsRejectsInvalidPoints(t *testing.T) {
	valid := frosttest.GenerateNonces(new([32]byte), make([]frost.Nonce, 2))
	for name, witness := range listInvalidWitnesses() {
		for offset := 0; offset < len(valid); offset += curve.AffineSize {
			data := slices.Clone(valid)
			copy(data[offset:], witness)
			if _, err := frost.ParseCommitments(data); err == nil {
				t.Errorf("%s at offset %d is accepted", name, offset)
			}
		}
	}
	if _, err := frost.ParseCommitments(valid[:frost.CommitmentSize+curve.AffineSize]); err == nil {
		t.Error("a truncated commitment is accepted")
	}
}

func TestSignRejectsBadInputAndZeroesNonces(t *testing.T) {
	type input struct {
		signers        protocol.PartySet
		signingPackage []byte
		items          []frosttest.SignItem
		nonces         []frost.Nonce
	}
	const size, lastItem, lastR = curve.AffineSize, 3 * curve.AffineSize, 5 * curve.AffineSize
	f := newBatchFixture(defaultSigners, 2, 2)
	self, generator := f.members[0], edwards25519.NewGeneratorPoint()
	addToPoint := func(encoding []byte, addend *edwards25519.Point) {
		witness, _ := decodeWitness(encoding)
		copy(encoding, encodeAffine(witness.Add(witness, addend)))
	}
	cases := map[string]func(*input){
		"false R": func(in *input) { addToPoint(in.signingPackage[lastR:], generator) },
		"false Rs whose errors cancel": func(in *input) {
			addToPoint(in.signingPackage[2*size:], generator)
			addToPoint(in.signingPackage[lastR:], new(edwards25519.Point).Negate(generator))
		},
		"D and R shifted under the same binding factor": func(in *input) {
			addToPoint(in.signingPackage[lastItem:], generator)
			addToPoint(in.signingPackage[lastR:], generator)
		},
		"E altered":              func(in *input) { addToPoint(in.signingPackage[lastItem+size:], generator) },
		"points of another item": func(in *input) { copy(in.signingPackage[lastItem:], in.signingPackage[:lastItem]) },
		"another message":        func(in *input) { in.items[1].Message = []byte("another message") },
		"another key":            func(in *input) { in.items[1].Share = in.items[0].Share },
		"another signer set":     func(in *input) { in.signers = protocol.NewPartySet(1, 2, 3, 5) },
		"not a member":           func(in *input) { in.signers = protocol.NewPartySet(1, 3, 5, 7) },
		"unknown member":         func(in *input) { in.signers |= 0x80 },
		"too few members":        func(in *input) { in.signers = in.signers.Without(7) },
		"truncated package":      func(in *input) { in.signingPackage = in.signingPackage[1:] },
		"trailing byte":          func(in *input) { in.signingPackage = append(in.signingPackage, 0) },
		"used nonce":             func(in *input) { in.nonces[1] = frost.Nonce{} },
		"too few nonces":         func(in *input) { in.nonces = in.nonces[:1] },
		"non-canonical key share": func(in *input) {
			in.items[1].Share = &frost.KeyShare{PublicKey: in.items[1].Share.PublicKey, Secret: [32]byte{31: 0xff}}
		},
	}
	for name, witness := range listInvalidWitnesses() {
		for index, pointName := range []string{"D", "E", "R"} {
			cases[pointName+": "+name] = func(in *input) { copy(in.signingPackage[lastItem+index*size:], witness) }
		}
	}
	cases["valid"] = func(*input) {}
	for name, corruptInput := range cases {
		in := input{f.signers, slices.Clone(f.createSession().GetPackage()), slices.Clone(f.signItems[0]), slices.Clone(f.nonces[0])}
		corruptInput(&in)
		shares, err := frosttest.ComputeShares(self, in.signers, in.signingPackage, in.items, in.nonces)
		if isValid := name == "valid"; (err == nil) != isValid || (shares != nil) != isValid {
			t.Errorf("%s: got %d bytes of shares and error %v", name, len(shares), err)
		}
		if !slices.Equal(in.nonces, make([]frost.Nonce, len(in.nonces))) {
			t.Errorf("%s: nonces are not zeroed", name)
		}
	}
}

func TestNoncesDoNotRepeatUnderOneHedgeSecret(t *testing.T) {
	seen := make(map[string]bool)
	for range 2 {
		for witness := range slices.Chunk(frosttest.GenerateNonces(&[32]byte{1}, make([]frost.Nonce, 100)), curve.AffineSize) {
			seen[string(witness)] = true
		}
	}
	if len(seen) != 400 {
		t.Fatalf("got %d distinct nonce commitments, expected 400", len(seen))
	}
}

func TestAggregateNamesExactlyTheCulprits(t *testing.T) {
	f := newBatchFixture(defaultSigners, 3, 2)
	session := f.createSession()
	addToShare := func(share []byte, delta *edwards25519.Scalar) {
		copy(share, new(edwards25519.Scalar).Add(decodeScalar(share[:frost.ShareSize]), delta).Bytes())
	}
	one := curve.NewSmallScalar(1)
	for name, corruptShares := range map[string]func([][]byte){
		"one bit":       func(shares [][]byte) { shares[2][2*frost.ShareSize] ^= 1 },
		"two members":   func(shares [][]byte) { shares[0][0] ^= 1; shares[3][frost.ShareSize] ^= 1 },
		"non-canonical": func(shares [][]byte) { copy(shares[1], addGroupOrder(shares[1][:frost.ShareSize])) },
		"truncated":     func(shares [][]byte) { shares[1] = shares[1][1:]; shares[2][0] ^= 1 },
		"missing":       func(shares [][]byte) { shares[0] = nil },
		"copied":        func(shares [][]byte) { shares[0] = shares[1] },
		"errors that cancel across items": func(shares [][]byte) {
			addToShare(shares[1], one)
			addToShare(shares[1][2*frost.ShareSize:], new(edwards25519.Scalar).Negate(one))
		},
		"share for a different commitment list": func(shares [][]byte) {
			other := *f
			other.commitments = slices.Clone(f.commitments)
			other.commitments[1] = frosttest.GenerateNonces(new([32]byte), make([]frost.Nonce, len(f.items)))
			shares[0] = assert.RequireValue(frosttest.ComputeShares(f.members[0], f.signers, other.createSession().GetPackage(), f.signItems[0], slices.Clone(f.nonces[0])))
		},
	} {
		shares := f.computeShares(session)
		corruptShares(shares)
		signatures, culprits, err := session.Aggregate(frost.NewVerifier(), shares)
		if expected := f.findCulpritsWithReference(shares); signatures != nil || err == nil || culprits != expected || culprits == 0 {
			t.Errorf("%s: got culprits %q and error %v, expected %q", name, culprits, err, expected)
		}
	}
}

func TestInconsistentGroupKeyBlamesNoSigner(t *testing.T) {
	other, _ := frosttest.Deal("other", protocol.PayoutThreshold)
	for _, commitments := range [][]byte{other.Commitments, nil, other.Commitments[:40]} {
		f := newBatchFixture(defaultSigners, 1, 1)
		f.items[0].Key.Commitments = commitments
		session := f.createSession()
		shares := f.computeShares(session)
		shares[0][0] ^= 1
		if signatures, culprits, err := session.Aggregate(frost.NewVerifier(), shares); signatures != nil || culprits != 0 || err == nil {
			t.Errorf("%d bytes of commitments: got culprits %q and error %v", len(commitments), culprits, err)
		}
	}
}

func TestVerifyKeyShares(t *testing.T) {
	key, shares := frosttest.Deal("key", protocol.PayoutThreshold)
	other, _ := frosttest.Deal("other", protocol.PayoutThreshold)
	for _, party := range protocol.AllParties.ListMembers() {
		for i, share := range shares {
			if err := frost.VerifyKeyShares(party, []frost.GroupKey{*key}, []frost.KeyShare{share}); (err == nil) != (i+1 == int(party)) {
				t.Errorf("share %d as that of %v: got error %v", i+1, party, err)
			}
		}
	}
	key.PublicKey, shares[0].PublicKey = other.PublicKey, other.PublicKey
	if frost.VerifyKeyShares(1, []frost.GroupKey{*key}, shares[:1]) == nil {
		t.Error("a share is accepted for another public key")
	}
}

func TestProductDoesNotLinkTestPackages(t *testing.T) {
	output, err := exec.Command("go", "list", "-e", "-deps", "github.com/purlane/custody/cmd/...", "github.com/purlane/custody/internal/crypto/dkg").Output()
	if err != nil || !bytes.Contains(output, []byte("/internal/crypto/frost\n")) {
		t.Fatalf("go list failed or does not list package frost: %v", err)
	}
	for _, name := range []string{"/frosttest", "/rfc9591", "/dkgtest"} {
		if bytes.Contains(output, []byte(name)) {
			t.Errorf("the product imports %s", name)
		}
	}
}

func FuzzParseCommitments(f *testing.F) {
	f.Add(frosttest.GenerateNonces(new([32]byte), make([]frost.Nonce, 2)))
	for _, witness := range listInvalidWitnesses() {
		f.Add(slices.Concat(witness, witness))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := frost.ParseCommitments(data); err != nil {
			return
		}
		for encoding := range slices.Chunk(data, curve.AffineSize) {
			witness, element := decodeWitness(encoding)
			checkBytes(t, "re-encoded witness", encodeAffine(witness), encoding)
			assert.RequireValue(curve.DecodeElement(element.Bytes()))
		}
	})
}

func FuzzSign(f *testing.F) {
	fixture := newBatchFixture(defaultSigners, 1, 1)
	self := fixture.members[0]
	valid := fixture.createSession().GetPackage()
	// The input is a mask, since each fuzzing process has its own nonces.
	f.Add(uint8(defaultSigners), make([]byte, len(valid)))
	f.Fuzz(func(t *testing.T, signers uint8, mask []byte) {
		signingPackage := slices.Clone(mask)
		for i := range min(len(mask), len(valid)) {
			signingPackage[i] ^= valid[i]
		}
		_, err := frosttest.ComputeShares(self, protocol.PartySet(signers), signingPackage, fixture.signItems[0], slices.Clone(fixture.nonces[0]))
		if err != nil {
			return
		}
		var points [3]edwards25519.Point
		for i := range points {
			if err := curve.DecodeAffine(&points[i], (*curve.Affine)(signingPackage[i*curve.AffineSize:])); err != nil {
				t.Fatal(err)
			}
			points[i].MultByCofactor(&points[i])
		}
		bindingFactor := computeReferenceBindingFactor(signers, &points[0], &points[1], fixture.items[0].Key.PublicKey[:], fixture.items[0].Message)
		expected := new(edwards25519.Point).ScalarMult(bindingFactor, &points[1])
		checkBytes(t, "accepted R", points[2].Bytes(), expected.Add(expected, &points[0]).Bytes())
	})
}
