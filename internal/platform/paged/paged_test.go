package paged

import (
	"bytes"
	"slices"
	"testing"
)

func TestStreamKeepsRecordsWholeAndListedPagesUnchanged(t *testing.T) {
	const recordSize = MaxPageSize * 2 / 5
	buildRecord := func(number int) []byte { return bytes.Repeat([]byte{byte(number)}, recordSize) }
	original := NewStream(1, nil)
	var locations []Location
	for number := range 3 {
		locations = append(locations, original.Append(buildRecord(number)))
	}
	listed := original.ListPages()
	if !slices.Equal(listed, original.ListPages()) {
		t.Error("an unchanged stream lists other pages, which would be hashed again")
	}
	restored := NewStream(1, listed)
	for _, stream := range []*Stream{original, restored} {
		stream.DropFirstPage()
		if location := stream.Append(buildRecord(3)); location != GetLocation(2, recordSize) || !bytes.HasPrefix(stream.Read(location), buildRecord(3)) {
			t.Errorf("record 3 has location %d or other bytes, expected %d", location, GetLocation(2, recordSize))
		}
		if !bytes.HasPrefix(stream.Read(locations[2]), buildRecord(2)) || stream.GetFirstPageNumber() != 2 {
			t.Errorf("record 2 differs, or the first page is %d", stream.GetFirstPageNumber())
		}
	}
	if !bytes.Equal(Join(listed), slices.Concat(buildRecord(0), buildRecord(1), buildRecord(2))) {
		t.Error("the listed pages have changed")
	}
}

func TestPublicKeysNeedFullPages(t *testing.T) {
	const keyCount = MaxPageSize/publicKeySize + 1
	data := make([]byte, keyCount*publicKeySize)
	data[MaxPageSize] = 7
	if keys, ok := NewPublicKeys(keyCount, Split(data)); !ok || keys.Get(keyCount - 1)[0] != 7 {
		t.Error("the last key differs, or the pages are refused")
	}
	for name, pages := range map[string][]*Page{
		"missing page":  Split(data)[:1],
		"short page":    Split(data[1:]),
		"swapped pages": {Split(data)[1], Split(data)[0]},
	} {
		if _, ok := NewPublicKeys(keyCount, pages); ok {
			t.Errorf("%s: the pages are accepted", name)
		}
	}
}
