package bank

import (
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/purlane/custody/internal/iso20022"
	"github.com/purlane/custody/receipt"
)

var (
	// exportIDSyntax matches a result of formatExportID.
	exportIDSyntax = regexp.MustCompile(`^(\d{1,10})-(\d{1,10})-[\da-f]{12}$`)
	// alteredExportIDSyntax also matches one that was cut after its first hyphen, or is in another letter case.
	alteredExportIDSyntax = regexp.MustCompile(`^(?i)([1-9]\d{0,9})-(\d{0,10}|\d{1,10}-[\da-f]{0,12})$`)
)

func computeTransferKey(account string, amount receipt.Amount) indexKey {
	text := append(make([]byte, 0, 128), amount.Currency[:]...)
	return computeKey(keyTransfer, append(binary.BigEndian.AppendUint64(text, amount.MinorUnits), account...))
}

// hasOwnEndToEndID is false if a return quotes the request ID or the export ID of payout.
func hasOwnEndToEndID(payout *receipt.Payout) bool {
	return payout.EndToEndID != "" && payout.EndToEndID != payout.RequestID
}

// mayBeAlteredID reports whether quoted is id, or is what remains of it after a cut at either end or a change of letter case.
func mayBeAlteredID(quoted, id string) bool {
	return len(quoted) <= len(id) && (strings.EqualFold(quoted, id[:len(quoted)]) || strings.EqualFold(quoted, id[len(id)-len(quoted):]))
}

// mayBeExportID reports whether quoted may be an altered export ID of a batch up to lastBatch.
func mayBeExportID(quoted string, lastBatch int) bool {
	match := alteredExportIDSyntax.FindStringSubmatch(quoted)
	if match == nil {
		return false
	}
	number, _ := strconv.Atoi(match[1])
	return number <= lastBatch
}

// exportedPayout has the identifiers that ExportBatch writes.
type exportedPayout struct {
	receipt.Payout
	exportID string
	at       location
}

// payoutIDs is the part of an exportedPayout that identifies it.
type payoutIDs struct {
	requestID, endToEndID, exportID string
}

// transferGroup has the payouts of the batches with one keyTransfer, the latest first.
type transferGroup struct {
	payouts []payoutIDs
	// locationByID has one of the payouts with each end-to-end ID.
	locationByID map[string]location
}

func (l *Ledger) readExportedPayout(at location) (*exportedPayout, error) {
	payout, err := l.readPayout(at)
	if err != nil {
		return nil, err
	}
	exported := &exportedPayout{Payout: payout, exportID: l.formatExportID(payout.RequestID, at), at: at}
	exported.EndToEndID = selectEndToEndID(&payout, exported.exportID)
	return exported, nil
}

// returnMatcher finds the payouts of one file's returns. It is safe for concurrent use.
type returnMatcher struct {
	*Ledger
	// mutex guards groups, which caches readGroup.
	mutex  sync.Mutex
	groups map[indexKey]func() (*transferGroup, error)
}

// findReturnedPayout prefers an OrgnlInstrId of this ledger's form. Any other is that of a message between banks.
func (m *returnMatcher) findReturnedPayout(returned *iso20022.Return) (exported *exportedPayout, err error) {
	isExact := exportIDSyntax.MatchString(returned.InstructionID)
	switch {
	case isExact:
		exported, err = m.findByExportID(returned)
	case mayBeExportID(returned.InstructionID, m.getLastBatch()):
		err = fmt.Errorf("OrgnlInstrId %q is ambiguous, since it may be an exported InstrId that was cut or is in another letter case; %s", returned.InstructionID, iso20022.ManualReturnHint)
	default:
		exported, err = m.findByEndToEndID(returned)
	}
	if err != nil {
		return nil, err
	}
	if err = returned.CheckPayout(&exported.Payout); err == nil && !isExact {
		err = returned.CheckDetails(&exported.Payout, m.batches[exported.at.getBatch()].committedAt)
	}
	if err != nil {
		return nil, fmt.Errorf("request_id %q: %w", exported.RequestID, err)
	}
	return exported, nil
}

// findByExportID tolerates an end-to-end ID that a bank has dropped or altered, but not an unrelated one.
func (m *returnMatcher) findByExportID(returned *iso20022.Return) (*exportedPayout, error) {
	match := exportIDSyntax.FindStringSubmatch(returned.InstructionID)
	number, _ := strconv.Atoi(match[1])
	offset, _ := strconv.ParseInt(match[2], 10, 64)
	notFoundErr := fmt.Errorf("no batch of this ledger has the OrgnlInstrId %q", returned.InstructionID)
	ordinal := number - m.batches[0].Number
	if ordinal < 1 || ordinal > m.getLastOrdinal() || offset >= m.batches[ordinal].Size {
		return nil, notFoundErr
	}
	exported, err := m.readExportedPayout(newLocation(ordinal, offset))
	switch {
	case errors.Is(err, ErrDamaged), err == nil && exported.exportID != returned.InstructionID:
		return nil, notFoundErr // Another ledger's offset need not start a line here.
	case err != nil:
		return nil, err
	case !mayBeAlteredID(returned.EndToEndID, exported.EndToEndID):
		return nil, fmt.Errorf("OrgnlEndToEndId is %.64q, but the payout with the OrgnlInstrId %q has %q", returned.EndToEndID, returned.InstructionID, exported.EndToEndID)
	}
	return exported, nil
}

func (m *returnMatcher) loadGroup(key indexKey) (*transferGroup, error) {
	m.mutex.Lock()
	read := m.groups[key]
	if read == nil {
		read = sync.OnceValues(func() (*transferGroup, error) { return m.readGroup(key) })
		m.groups[key] = read
	}
	m.mutex.Unlock()
	return read()
}

func (l *Ledger) readGroup(key indexKey) (*transferGroup, error) {
	locations, err := l.index.listLocations(key)
	if err != nil {
		return nil, err
	}
	group := &transferGroup{make([]payoutIDs, len(locations)), make(map[string]location, len(locations))}
	for i, at := range locations {
		exported, err := l.readExportedPayout(at)
		if err != nil {
			return nil, err
		}
		// The clones let the rest of the line be freed.
		group.payouts[i] = payoutIDs{strings.Clone(exported.RequestID), strings.Clone(exported.EndToEndID), exported.exportID}
		group.locationByID[group.payouts[i].endToEndID] = at
	}
	return group, nil
}

// findByEndToEndID returns a payout with the return's account, amount and exact ID. Only checkUnambiguous shows that no other one fits.
func (m *returnMatcher) findByEndToEndID(returned *iso20022.Return) (*exportedPayout, error) {
	quoted := returned.EndToEndID
	if quoted == "" {
		return nil, errors.New("TxInf has neither an OrgnlEndToEndId nor an OrgnlInstrId of this ledger; " + iso20022.ManualReturnHint)
	}
	account, amount, err := returned.ParseTransfer()
	if err != nil {
		return nil, err
	}
	group, err := m.loadGroup(computeTransferKey(account, amount))
	if err != nil {
		return nil, err
	}
	at, isFound := group.locationByID[quoted]
	if !isFound {
		return nil, fmt.Errorf("no batch of this ledger has a payout of %s to %.64q with the OrgnlEndToEndId %.64q; only the return of a whole payout is recorded from a file", amount, account, quoted)
	}
	match, err := m.readExportedPayout(at)
	// The import has neither the export IDs of a lost ledger, nor the end_to_end_id of a payout that was given as an ID.
	if err == nil && quoted != match.exportID && (mayBeExportID(quoted, m.batches[0].Number) || m.bareIDSize > 0 && quoted != match.RequestID) {
		return nil, fmt.Errorf("OrgnlEndToEndId %q may be that of a payout from before this ledger began; %s", quoted, iso20022.ManualReturnHint)
	}
	return match, err
}
