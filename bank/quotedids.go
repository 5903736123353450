package bank

import (
	"fmt"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/iso20022"
)

// quotedID is the OrgnlEndToEndId of a return that has no InstrId of this ledger, and the payout that has exactly that ID.
type quotedID struct {
	text, requestID string
	line            int
}

// quotedKey has an ID in lower case, and the keyTransfer of its return, or zero for any.
type quotedKey struct {
	foldedID    string
	transferKey indexKey
}

// quotedIDSet finds the returns of a file that may mean a given payout, in a time that does not grow with the file.
type quotedIDSet struct {
	idByKey map[quotedKey]*quotedID
	// sizes has the distinct lengths of the IDs.
	sizes []int
}

func (s *quotedIDSet) addReturn(returned *resolvedReturn) {
	quoted, foldedID := &quotedID{returned.EndToEndID, returned.requestID, returned.Line}, strings.ToLower(returned.EndToEndID)
	s.idByKey[quotedKey{foldedID, returned.transferKey}], s.idByKey[quotedKey{foldedID: foldedID}] = quoted, quoted
	if !slices.Contains(s.sizes, len(foldedID)) {
		s.sizes = append(s.sizes, len(foldedID))
	}
}

// findAlteredID returns a quoted ID that was matched with another payout than requestID, and for which
// mayBeAlteredID holds with requestID or one of otherIDs. It returns nil if there is none.
func (s *quotedIDSet) findAlteredID(transferKey indexKey, requestID string, otherIDs ...string) *quotedID {
	for _, id := range append(otherIDs, requestID) {
		id = strings.ToLower(id)
		for _, size := range s.sizes {
			if size > len(id) {
				continue
			}
			for _, part := range [...]string{id[:size], id[len(id)-size:]} {
				if quoted := s.idByKey[quotedKey{part, transferKey}]; quoted != nil && quoted.requestID != requestID {
					return quoted
				}
			}
		}
	}
	return nil
}

// checkUnambiguous fails if a return may mean another payout of its account and amount, or an imported
// one. The index has no parts of IDs, so it reads the import once.
func (m *returnMatcher) checkUnambiguous(quotedIDs *quotedIDSet) error {
	for key, readGroup := range m.groups {
		group, err := readGroup()
		if err != nil {
			return err
		}
		for _, other := range group.payouts {
			if quoted := quotedIDs.findAlteredID(key, other.requestID, other.endToEndID, other.exportID); quoted != nil {
				return fmt.Errorf("line %d: OrgnlEndToEndId %q is ambiguous: the payouts %q and %q have the same account and amount, and it may be the ID of either, whole, cut or in another letter case; %s",
					quoted.line, quoted.text, quoted.requestID, other.requestID, iso20022.ManualReturnHint)
			}
		}
	}
	return m.batches[0].scanFile(m.getBatchPath(0), func(line []byte, _ int64) error {
		payout, isMessage := parseImportedLine(line)
		var key indexKey
		if isMessage {
			key = computeTransferKey(payout.Account, payout.Amount)
		}
		if quoted := quotedIDs.findAlteredID(key, payout.RequestID, payout.EndToEndID); quoted != nil {
			return fmt.Errorf("line %d: OrgnlEndToEndId %q may be that of payout %q from before this ledger began; %s", quoted.line, quoted.text, payout.RequestID, iso20022.ManualReturnHint)
		}
		return nil
	})
}
