package keytable

import (
	"fmt"
	"testing"
)

func TestFindAllEqualsFind(t *testing.T) {
	table := New()
	getID := func(i int) []byte { return fmt.Append(nil, "key-", i) }
	for i := range 100 {
		table.Add(Key{ID: getID(i)})
	}
	// These slots give present and absent IDs a first candidate with another ID.
	for i := 100; i < 150; i++ {
		table.index.insertSlot(newSlot(table.index.hashID(getID(i)), 0))
		if i%2 == 0 {
			table.Add(Key{ID: getID(i)})
		}
	}
	for i, number := range table.FindAll(200, getID) {
		if expected, found := table.Find(getID(i)); number != expected || found != (i < 100 || i < 150 && i%2 == 0) {
			t.Errorf("ID %d has the number %d, expected %d", i, number, expected)
		}
	}
}
