package receipt

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

const canonicalUUID = "0f8fad5b-d9cb-469f-a165-70867728950e"

func TestSpellingsOfAUUIDHaveOneCanonicalForm(t *testing.T) {
	spellings := ListUUIDSpellings("{0F8FAD5Bd9cb469fa16570867728950E}")
	if distinct := slices.Compact(slices.Sorted(slices.Values(spellings))); len(distinct) != 8 || spellings[0] != canonicalUUID {
		t.Fatalf("spellings are %q, expected 8 distinct ones that start with %q", spellings, canonicalUUID)
	}
	for _, id := range append(spellings, "0F8FAD5B-d9cb-469F-a165-70867728950E") {
		if actual := CanonicalizeRequestID(id); actual != canonicalUUID {
			t.Errorf("canonical form of %q is %q, expected %q", id, actual, canonicalUUID)
		}
	}
}

func TestCanonicalFormNeedsNoAllocation(t *testing.T) {
	upperCase := []byte(strings.ToUpper(canonicalUUID))
	allocationCount := testing.AllocsPerRun(10, func() {
		var buffer [maxRequestIDSize]byte
		if string(AppendCanonicalRequestID(buffer[:0], upperCase)) != CanonicalizeRequestID(canonicalUUID) || CanonicalizeRequestID("PO-1") != "PO-1" {
			t.Error("the canonical form is wrong")
		}
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}

func FuzzCanonicalRequestID(f *testing.F) {
	for _, id := range append(ListUUIDSpellings(canonicalUUID), "", "{}", "PO-1", "{PO-1}",
		"{0F8FAD5B-D9CB-469F-A165-70867728950E", "{{0F8FAD5BD9CB469FA16570867728950E}}", "0F8FAD5BD9CB-469F-A165-70867728950E",
		"0F8FAD5B-D9CB-469F-A165-70867728950G", "0F8FAD5BD-9CB-469F-A165-70867728950E", "0F8FAD5BD9CB469FA16570867728950",
		"(0F8FAD5B-D9CB-469F-A165-70867728950E)", "PO-0F8FAD5B-D9CB-469F-A165-70867728950E", "\x10F8FAD5BD9CB469FA16570867728950E") {
		f.Add(id)
	}
	const body = `([[:xdigit:]]{32}|[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12})`
	uuidPattern := regexp.MustCompile(`^(` + body + `|\{` + body + `\})$`)
	f.Fuzz(func(t *testing.T, id string) {
		expected := id
		if uuidPattern.MatchString(id) {
			digits := strings.ToLower(strings.NewReplacer("{", "", "}", "", "-", "").Replace(id))
			expected = strings.Join([]string{digits[:8], digits[8:12], digits[12:16], digits[16:20], digits[20:]}, "-")
		}
		actual, appended := CanonicalizeRequestID(id), string(AppendCanonicalRequestID([]byte("x"), []byte(id)))
		if IsUUID(id) != uuidPattern.MatchString(id) || actual != expected || appended != "x"+expected {
			t.Errorf("canonical forms of %q are %q and %q, expected %q", id, actual, appended[1:], expected)
		}
	})
}

func BenchmarkCanonicalRequestID(b *testing.B) {
	for _, id := range append(ListUUIDSpellings(canonicalUUID), "payout-2027-0000000001") {
		b.Run(id, func(b *testing.B) {
			input, output := []byte(id), make([]byte, 0, maxRequestIDSize)
			for b.Loop() {
				AppendCanonicalRequestID(output, input)
			}
		})
	}
}
