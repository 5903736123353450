package curve

import (
	"encoding/binary"
	"sync"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// scannedWindowBits balances the additions, one for each window, against the scan
// of a row, which doubles with each bit.
const (
	scannedWindowBits = 5
	scannedRowLength  = 1 << (scannedWindowBits - 1)
)

// scannedColumn holds half of the words of each entry of a row, XORed with those of
// the next entry. An entry is thus the XOR of all values from its index on, which
// takes two instructions for each word to select, where masking takes three.
type scannedColumn [scannedRowLength][6]uint64

type scannedTable [(scalarBitCount + scannedWindowBits) / scannedWindowBits][2]scannedColumn

var getScannedTable = sync.OnceValue(func() *scannedTable {
	source, table := getWitnessTable(), new(scannedTable)
	for rowIndex := range table {
		for j, entry := range source.getRow(uint(rowIndex)) {
			for i := range 12 {
				column, word := &table[rowIndex][i/6], binary.LittleEndian.Uint64(entry[i/4][i%4*8:])
				column[j][i%6] = word
				if j > 0 {
					column[j-1][i%6] ^= word
				}
			}
		}
	}
	return table
})

// selectGeneratorMultiples sets each lane of the first groupCount of selected to the entry, in one
// row of the witness table, for its magnitude. It reads the whole row.
func (b *scalarBackend) selectGeneratorMultiples(selected *[selectionGroupCount]addendLanes, groupCount int, rowIndex uint, magnitudes *selectionMagnitudes) {
	for group := range groupCount {
		b.scanRow(&selected[group], rowIndex, laneDigits{magnitudes: magnitudes[group]})
	}
}

func (b *scalarBackend) scanRow(q *addendLanes, rowIndex uint, digits laneDigits) {
	row := &getScannedTable()[rowIndex]
	var masks [scannedRowLength]uint64
	for i := range b.activeLaneCount {
		magnitude := int64(digits.getMagnitude(i))
		for j := range masks {
			masks[j] = uint64(-(magnitude ^ int64(j)) >> 63)
		}
		w0, w1, w2, w3, w4, w5 := row[0].selectWords(&masks)
		w6, w7, w8, w9, w10, w11 := row[1].selectWords(&masks)
		storeWords(&q[0].lanes[i], w0, w1, w2, w3)
		storeWords(&q[1].lanes[i], w4, w5, w6, w7)
		storeWords(&q[2].lanes[i], w8, w9, w10, w11)
	}
}

// selectWords returns the entry whose mask is zero. All other masks are all ones.
func (c *scannedColumn) selectWords(masks *[scannedRowLength]uint64) (w0, w1, w2, w3, w4, w5 uint64) {
	for j := range c {
		words, mask := &c[j], masks[j]
		w0, w1, w2 = w0&mask^words[0], w1&mask^words[1], w2&mask^words[2]
		w3, w4, w5 = w3&mask^words[3], w4&mask^words[4], w5&mask^words[5]
	}
	return w0, w1, w2, w3, w4, w5
}

func storeWords(z *fp.Elt, w0, w1, w2, w3 uint64) {
	binary.LittleEndian.PutUint64(z[0:], w0)
	binary.LittleEndian.PutUint64(z[8:], w1)
	binary.LittleEndian.PutUint64(z[16:], w2)
	binary.LittleEndian.PutUint64(z[24:], w3)
}
