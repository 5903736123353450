package frost_test

import (
	"bytes"
	"crypto/sha512"
	"runtime/debug"
	"slices"
	"testing"
	"unsafe"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve/stacktest"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/test/assert"
)

func TestNonceScalarsAre252UniformBitsOfTheDigest(t *testing.T) {
	const nonceCount = 4096 // The count of a uniform bit has a standard deviation of 32.
	nonces := make([]frost.Nonce, nonceCount)
	frosttest.GenerateNonces(new([32]byte), nonces)
	var setCounts [2 * 252]int
	for _, nonce := range nonces {
		expected := sha512.Sum512(append([]byte("custody/FROST3-ED25519-SHA512-v1/nonce"), nonce.GetSeed()...))
		expected[31], expected[63] = expected[31]%16, expected[63]%16
		hiding, binding := nonce.GetScalars()
		actual := slices.Concat(hiding.Bytes(), binding.Bytes())
		if !bytes.Equal(actual, expected[:]) {
			t.Fatalf("the scalars are %x, expected %x", actual, expected)
		}
		for i := range setCounts {
			bit := i/252*256 + i%252
			setCounts[i] += int(actual[bit/8] >> (bit % 8) & 1)
		}
	}
	if slices.Min(setCounts[:]) < nonceCount/2-256 || slices.Max(setCounts[:]) > nonceCount/2+256 {
		t.Errorf("the bits of %d nonces are set %d times, expected about half", nonceCount, setCounts)
	}
}

// containsSecretWord reports whether stack holds a 64-bit word, in either byte order,
// of the seed, or of a nonce scalar or keyShare in encoded or in Montgomery form.
func containsSecretWord(stack []byte, nonce *frost.Nonce, keyShare []byte) bool {
	hiding, binding := nonce.GetScalars()
	secrets := slices.Clone(nonce.GetSeed())
	for _, scalar := range []*edwards25519.Scalar{hiding, binding, decodeScalar(keyShare)} {
		secrets = slices.Concat(secrets, scalar.Bytes(), (*[32]byte)(unsafe.Pointer(scalar))[:])
	}
	reversed := slices.Clone(secrets)
	slices.Reverse(reversed)
	words := slices.Collect(slices.Chunk(append(secrets, reversed...), 8))
	return slices.ContainsFunc(words, func(word []byte) bool { return bytes.Contains(stack, word) })
}

func TestSignerLeavesNoSecretOnTheStack(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	f := newBatchFixture(defaultSigners, 1, 1)
	item, nonce, consumed := f.signItems[0][0], &f.nonces[0][0], &f.nonces[1][0]
	prepared := assert.RequireValue(frost.PrepareShares(f.members[0], frost.Package{Signers: f.signers, Points: f.createSession().GetPackage(), PublicKeys: [][32]byte{item.Share.PublicKey}, Messages: [][]byte{item.Message}}))[0]
	var others []*frost.Nonce
	inputs := []frost.ShareInput{{Prepared: &prepared[0], Secret: &item.Share.Secret, Nonce: consumed}}
	for range 8 {
		others = append(others, new(frost.Nonce))
		inputs = append(inputs, frost.ShareInput{Prepared: &prepared[0], Secret: &item.Share.Secret, Nonce: others[len(others)-1]})
	}
	for name, runOperation := range map[string]func(){
		"GenerateNoncesAt": func() { frost.GenerateNoncesAt(new([32]byte), []*frost.Nonce{nonce}) },
		"AppendShare":      func() { assert.RequireValue(prepared[0].AppendShare(nil, &item.Share.Secret, consumed)) },
		// These hash in lanes.
		"GenerateNoncesAt for 9": func() { frost.GenerateNoncesAt(new([32]byte), append(others, nonce)) },
		"AppendShares for 9":     func() { assert.RequireValue(frost.AppendShares(nil, inputs)) },
		"control":                func() { nonce.GetScalars() },
	} {
		// Preemption saves registers on the stack, so one clean run suffices.
		isErased := false
		for range 4 {
			*consumed = *nonce
			for _, other := range others {
				*other = *nonce
			}
			isErased = isErased || !containsSecretWord(stacktest.CaptureStack(runOperation), nonce, item.Share.Secret[:])
		}
		if isErased == (name == "control") {
			t.Errorf("%s: isErased is %t", name, isErased)
		}
	}
}

func TestAppendSharesRefusesARepeatedNonceAndErasesAll(t *testing.T) {
	for _, count := range []int{2, 20} {
		nonces, inputs := make([]frost.Nonce, count), make([]frost.ShareInput, count)
		frosttest.GenerateNonces(new([32]byte), nonces)
		for i := range inputs {
			inputs[i] = frost.ShareInput{Prepared: new(frost.PreparedShare), Secret: &[32]byte{1}, Nonce: &nonces[i]}
		}
		buffer := make([]byte, (count+1)*frost.ShareSize)
		shares, err := frost.AppendShares(buffer[:0], slices.Insert(inputs, count-1, inputs[0]))
		assert.CheckErrorText(t, err, "nonce is used")
		if shares != nil || slices.Max(buffer) != 0 || !slices.Equal(nonces, make([]frost.Nonce, count)) {
			t.Errorf("%d nonces: a share was kept or a nonce was not erased", count)
		}
	}
}
