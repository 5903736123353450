package monitor

import "testing"

func TestRefusableRowYieldsToAValidOne(t *testing.T) {
	newFile := func(hash messageHash, isRefusable bool) payoutFile {
		return payoutFile{hashes: map[string]messageHash{"id": hash}, refusableIDs: map[string]bool{"id": isRefusable}}
	}
	valid, invalid := newFile(messageHash{2}, false), newFile(InvalidRowHash, false)
	refusable, otherRefusable := newFile(messageHash{3}, true), newFile(messageHash{4}, true)
	for i, test := range []struct {
		files    []payoutFile
		expected payoutFile
	}{
		{[]payoutFile{refusable, valid}, valid},
		{[]payoutFile{valid, refusable, otherRefusable, invalid}, valid},
		{[]payoutFile{invalid, refusable, refusable}, refusable},
		{[]payoutFile{refusable, otherRefusable, refusable}, invalid},
	} {
		if merged, conflictingIDs := mergePayoutFiles(test.files); len(conflictingIDs) > 0 || merged["id"] != test.expected.hashes["id"] {
			t.Errorf("case %d: got %x and the conflicts %v, expected %x", i, merged["id"], conflictingIDs, test.expected.hashes["id"])
		}
	}
}
