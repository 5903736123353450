package bank

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// Only its message shows that a payout is a replacement, and the import can have a bare ID instead.
// A replacement has the key of its first payout and follows it in the log. So a run searches the
// key's chain for bare IDs before it pays or refuses a family that began before the import.
// The rules before block version 5 did not enforce that, so no search helps on a log with older requests.

const maxOpenChainWalks = 16

const unknownReplacementHint = "pass `custody bank accept` a file with only paid payouts' receipts, including each imported replacement's, and state with --no-unknown-replacements that there is no other"

// errUnseenID ends a scan of the import.
var errUnseenID = errors.New("the run has no receipt of an imported ID")

// firstPayout is the start of a family in the log.
type firstPayout struct {
	requestID string
	index     uint64
}

// replacementSearch collects what one run must know about the bare IDs. It is not safe for concurrent use.
type replacementSearch struct {
	*logView
	// seenIDs has the keyPayment of each imported payout whose message the run knows.
	seenIDs map[indexKey]struct{}
	// oldestByKey maps a key ID to the oldest family that the run pays or refuses.
	oldestByKey map[string]firstPayout
	// sampleID is the first family that the run pays or refuses, and sampleNote its receipt's checkpoint.
	sampleID   string
	sampleNote []byte
}

func newReplacementSearch(view *logView) *replacementSearch {
	return &replacementSearch{logView: view, seenIDs: map[indexKey]struct{}{}, oldestByKey: map[string]firstPayout{}}
}

func (s *replacementSearch) isNeeded() bool {
	return s.ledger.bareIDSize > 0 && !s.ledger.hasNoUnknownReplacements
}

func (s *replacementSearch) addSeenID(requestID string) {
	if s.isNeeded() {
		s.seenIDs[computeKey(keyPayment, requestID)] = struct{}{}
	}
}

// addFamily adds the family of the authentic receipt signed, whose first payout is firstID.
func (s *replacementSearch) addFamily(firstID string, signed *receipt.Receipt) (err error) {
	if !s.isNeeded() {
		return nil
	}
	if s.sampleID == "" {
		s.sampleID, s.sampleNote = firstID, bytes.Clone(signed.Proof.Checkpoint)
	}
	if signed.Replaced != nil {
		signed = signed.Replaced
		// Only a refusal gets here with a replacement of a replacement, and it records no family.
		if !receipt.IsReplacement(signed.Message) {
			s.addSeenID(firstID)
		}
	}
	first := &logclient.ChainEntry{Index: signed.Proof.Index, Data: signed.Entry}
	if signed.RequestID != firstID {
		if first, err = s.findRequest(firstID); err != nil {
			return err
		} else if first == nil {
			// Before block version 5, a replacement needed no logged first payout, and a proxy can answer with
			// another spelling of a UUID from that time. So any entry of the key may belong to the family.
			s.oldestByKey[signed.KeyID] = firstPayout{requestID: firstID}
			return nil
		}
	}
	entry, err := receipt.ParseRequestEntry(first.Data)
	if err != nil {
		return err
	}
	// A run without a quorum can neither check a clock nor search the log, so it trusts the time of the import.
	if loggedAt := getEntryTime(&entry); s.ledger.followsFirstBatch(loggedAt) || !s.hasQuorum && s.ledger.mayFollowImport(loggedAt) {
		return nil
	}
	if oldest, isKnown := s.oldestByKey[string(entry.KeyID)]; !isKnown || first.Index < oldest.index {
		s.oldestByKey[string(entry.KeyID)] = firstPayout{firstID, first.Index}
	}
	return nil
}

// checkFamilies fails if a bare ID may be a member of one of the families. It records in the journal that
// none is unknown if isStated is true, or if the run knows the message of each.
func (s *replacementSearch) checkFamilies(isStated bool) error {
	needsRulesCheck := s.sampleID != "" && !s.ledger.hasNoEarlyRequests
	if !s.isNeeded() || !isStated && !needsRulesCheck && len(s.seenIDs)+len(s.oldestByKey) == 0 {
		return nil
	}
	for _, requestIDs := range s.ledger.importedReplacements {
		for _, requestID := range requestIDs {
			s.addSeenID(requestID)
		}
	}
	if !isStated {
		if err := s.checkAllSeen(); errors.Is(err, errUnseenID) {
			if needsRulesCheck {
				if err := s.checkRules(); err != nil {
					return err
				}
			}
			return s.searchChains()
		} else if err != nil {
			return err
		}
	}
	return s.ledger.commitRecords(record{HasNoUnknownReplacements: true})
}

// checkRules fails if the log has requests from before block version 5, and otherwise records that it has none.
func (s *replacementSearch) checkRules() error {
	checkpoint, err := s.verifier.VerifyCheckpoint(s.sampleNote)
	if err != nil {
		return err
	}
	hasEarlyRequests, err := s.log.hasEarlyRequests(s.ctx, checkpoint.Checkpoint)
	if err != nil {
		return fmt.Errorf("read the start of the log, to compare the import with it: %w; %s", err, unknownReplacementHint)
	}
	if hasEarlyRequests {
		return fmt.Errorf("an ID that was imported without its message may replace %q, because the log has requests from before the rules of version 5, "+
			"when a replacement could precede its first payout or have another key; %s", s.sampleID, unknownReplacementHint)
	}
	return s.ledger.commitRecords(record{HasNoEarlyRequests: true})
}

func (s *replacementSearch) checkAllSeen() error {
	return s.ledger.scanBareIDs(func(line []byte) error {
		if _, isSeen := s.seenIDs[computeKey(keyPayment, line)]; !isSeen {
			return errUnseenID
		}
		return nil
	})
}

func (s *replacementSearch) searchChains() error {
	for keyIDs := range slices.Chunk(slices.Sorted(maps.Keys(s.oldestByKey)), protocol.MaxHeadsPerRequest) {
		if err := s.searchKeys(keyIDs); err != nil {
			return fmt.Errorf("compare the import with the log: %w; %s", err, unknownReplacementHint)
		}
	}
	return nil
}

func (s *replacementSearch) searchKeys(keyIDs []string) error {
	// The parties report heads only for a recent size.
	checkpoint, err := s.fetchHead(math.MaxUint64)
	if err != nil {
		return err
	}
	answers := s.log.FetchSignedHeads(s.ctx, checkpoint.Size, keyIDs)
	walks, ctx := errgroup.WithContext(s.ctx)
	walks.SetLimit(maxOpenChainWalks)
	for position, keyID := range keyIDs {
		walks.Go(func() error {
			headIndex, _, isAgreed := logclient.FindAgreedHead(answers, position)
			if !isAgreed {
				return fmt.Errorf("fewer than %d parties signed the same last entry of key %q, which parties of the fourth version cannot do", protocol.WeakQuorum, keyID)
			}
			first := s.oldestByKey[keyID]
			chain := logclient.ChainRange{Checkpoint: checkpoint, FirstIndex: headIndex, AfterIndex: first.index}
			return s.log.WalkChain(ctx, chain, func(page []logclient.ChainEntry) error { return s.searchPage(page, first.requestID) })
		})
	}
	return walks.Wait()
}

// searchPage runs concurrently, and changes nothing.
func (s *replacementSearch) searchPage(page []logclient.ChainEntry, firstID string) error {
	for _, logged := range page {
		entry, err := receipt.ParseRequestEntry(logged.Data)
		if err != nil {
			return fmt.Errorf("entry %d: %w", logged.Index, err)
		}
		if _, isSeen := s.seenIDs[computeKey(keyPayment, entry.RequestID)]; isSeen || s.ledger.followsFirstBatch(getEntryTime(&entry)) {
			continue
		}
		paid, err := s.findPayment(string(entry.RequestID), getEntryTime(&entry))
		if err != nil {
			return err
		}
		if paid != nil && paid.isBareID {
			return fmt.Errorf("%q was imported without its message, and may replace %q, which precedes it under key %q", entry.RequestID, firstID, entry.KeyID)
		}
	}
	return nil
}
