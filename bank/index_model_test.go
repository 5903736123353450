package bank

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const modelUUIDCount, modelAmountCount = 150, 40

type locatedLine struct {
	text   []byte
	offset int64
}

// indexModel holds in maps what a ledger's index must find. The ledger's files are sparse, so that
// the import passes 4 GiB and the batches reach that limit, and only their lines are indexed.
type indexModel struct {
	t      *testing.T
	random *rand.Rand
	ledger *Ledger
	// lines is indexed by ordinal.
	lines [][]locatedLine

	batchByID map[string]int
	// spellings is indexed by the canonical form, replacementByID by the exact `replaces`, and transferIDs by the amount.
	spellings       map[string]map[string]bool
	replacementByID map[string]string
	transferIDs     map[uint64][]string
}

func formatModelUUID(number int) string { return fmt.Sprintf("abcdefab-0000-4000-8000-%012d", number) }

// drawID returns one of many spellings of a few UUIDs, or another ID.
func (m *indexModel) drawID() string {
	if m.random.IntN(2) == 0 {
		return fmt.Sprint("id-", m.random.IntN(20_000))
	}
	upperCount := m.random.IntN(9)
	id := formatModelUUID(m.random.IntN(modelUUIDCount))
	id = strings.ToUpper(id[:upperCount]) + id[upperCount:]
	return []string{id, strings.ReplaceAll(id, "-", ""), "{" + id + "}"}[m.random.IntN(3)]
}

func (m *indexModel) addSpelling(id string) {
	canonical := receipt.CanonicalizeRequestID(id)
	if m.spellings[canonical] == nil {
		m.spellings[canonical] = map[string]bool{canonical: true}
	}
	m.spellings[canonical][id] = true
}

// drawLine returns nil if it draws an ID that the ledger has.
func (m *indexModel) drawLine(ordinal int) []byte {
	payout := buildPayout(m.drawID())
	if _, isKnown := m.batchByID[payout.RequestID]; isKnown {
		return nil
	}
	m.batchByID[payout.RequestID] = ordinal
	m.addSpelling(payout.RequestID)
	// Half of the payouts have one amount, so that the locations of its key fill several pages.
	payout.Amount.MinorUnits = uint64(1 + m.random.IntN(modelAmountCount)*m.random.IntN(2))
	if ordinal == 0 {
		return [][]byte{[]byte(payout.RequestID), assert.RequireValue(payout.BuildMessage())}[m.random.IntN(2)]
	}
	if firstID := m.drawID(); m.random.IntN(4) == 0 && receipt.CanonicalizeRequestID(firstID) != receipt.CanonicalizeRequestID(payout.RequestID) {
		payout.Replaces, m.replacementByID[firstID] = firstID, payout.RequestID
		m.addSpelling(firstID)
	}
	m.transferIDs[payout.Amount.MinorUnits] = append(m.transferIDs[payout.Amount.MinorUnits], payout.RequestID)
	return assert.RequireValue(payout.BuildMessage())
}

func (m *indexModel) addBatch(lineCount int) {
	l, ordinal := m.ledger, len(m.lines)
	l.batches, l.digests = append(l.batches, batchInfo{Number: ordinal}), append(l.digests, digest{byte(ordinal)})
	file := assert.RequireValue(os.Create(l.getBatchPath(ordinal)))
	defer file.Close()
	starts := []int64{0, 1<<31 - 1000, maxBatchSize - 1<<20}
	if ordinal == 0 {
		starts = []int64{0, 1<<32 - 1000, 9 << 30}
	}
	var lines []locatedLine
	for _, offset := range starts {
		for range lineCount / len(starts) {
			if text := m.drawLine(ordinal); text != nil {
				lines = append(lines, locatedLine{text, offset})
				offset += int64(assert.RequireValue(file.WriteAt(append(text, '\n'), offset)))
			}
		}
	}
	m.lines = append(m.lines, lines)
}

func (m *indexModel) updateIndex() {
	l := m.ledger
	l.index.closeRuns()
	assert.RequireNoError(m.t, l.index.openRuns(l.digests))
	assert.RequireNoError(m.t, l.index.addBatches(l.digests, func(ordinal int, addEntry func(indexEntry) error) (err error) {
		for _, line := range m.lines[ordinal] {
			err = errors.Join(err, l.indexLine(line.text, newLocation(ordinal, line.offset), addEntry))
		}
		return err
	}))
}

func (m *indexModel) checkID(id string) {
	paid := assert.RequireValue(m.ledger.findExactPayment(id))
	if expected, isPaid := m.batchByID[id]; isPaid != (paid != nil) || isPaid && paid.batch != expected {
		m.t.Fatalf("the payment of %q is %+v, expected batch %d, %t", id, paid, expected, isPaid)
	}
	canonical := receipt.CanonicalizeRequestID(id)
	expectedSpellings := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq([]string{canonical}, maps.Keys(m.spellings[canonical])))))
	expectedSpellings = slices.DeleteFunc(expectedSpellings, func(spelling string) bool { return spelling == id })
	if actual := assert.RequireValue(m.ledger.listOtherSpellings(id)); !slices.Equal(actual, expectedSpellings) {
		m.t.Fatalf("the other spellings of %q are %q, expected %q", id, actual, expectedSpellings)
	}
	var actual, expected []string
	for _, member := range assert.RequireValue(m.ledger.findBatchedReplacements(id)) {
		actual = append(actual, member.requestID)
	}
	for _, spelling := range append(expectedSpellings, id) {
		if memberID := m.replacementByID[spelling]; memberID != "" {
			expected = append(expected, memberID)
		}
	}
	if !slices.Equal(actual, expected) {
		m.t.Fatalf("the replacements of %q are %q, expected %q", id, actual, expected)
	}
}

func (m *indexModel) checkTransfers(minorUnits uint64) {
	payout := buildPayout("")
	payout.Amount.MinorUnits = minorUnits
	var actual []string
	for _, ids := range slices.Backward(assert.RequireValue(m.ledger.readGroup(computeTransferKey(payout.Account, payout.Amount))).payouts) {
		actual = append(actual, ids.requestID)
	}
	if !slices.Equal(actual, m.transferIDs[minorUnits]) {
		m.t.Fatalf("the payouts of %d minor units are %q, expected %q", minorUnits, actual, m.transferIDs[minorUnits])
	}
}

func TestLedgerIndexAgreesWithModel(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &indexModel{
				t: t, random: rand.New(rand.NewPCG(seed, 2)), ledger: newLedger(t.TempDir()),
				batchByID: map[string]int{}, spellings: map[string]map[string]bool{}, replacementByID: map[string]string{}, transferIDs: map[uint64][]string{},
			}
			l := m.ledger
			defer l.index.closeRuns()
			l.index.chunkSize, l.bareIDSize = 700, 5<<30
			assert.RequireNoError(t, os.Mkdir(filepath.Join(l.directory, batchDirectoryName), 0o700))
			maxRunCount, mergeCount := 0, 0
			for ordinal := range 16 {
				m.addBatch(9000/(4*ordinal*ordinal+1) + m.random.IntN(100))
				if ordinal > 0 && m.random.IntN(4) == 0 {
					continue // The index then lacks several batches.
				}
				previousRunCount := len(l.index.runs)
				m.updateIndex()
				maxRunCount = max(maxRunCount, len(l.index.runs))
				if len(l.index.runs) <= previousRunCount {
					mergeCount++
				}
				for range 60 {
					m.checkID(m.drawID())
				}
				m.checkTransfers(1)
				m.checkTransfers(uint64(2 + m.random.IntN(modelAmountCount)))
			}
			if maxRunCount < 3 || mergeCount < 3 {
				t.Errorf("the index had up to %d runs and %d merges, expected at least 3 of each", maxRunCount, mergeCount)
			}
		})
	}
}
