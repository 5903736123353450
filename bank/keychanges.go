package bank

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/receipt"
)

func (l *Ledger) parseKeys() (*KeyList, error) {
	keys, err := ParseKeyList(strings.NewReader(l.keysText))
	if err != nil {
		return nil, fmt.Errorf("key list of the journal: %w", err)
	}
	return keys, nil
}

// SetKeys replaces the key list. It refuses to give up a part of a listed key's sole period in
// which the ledger may have accepted a payout, which the key's next bank would pay again. It also
// refuses to make the bank a key's sole one by the removal of that key's line.
//
// A list that permits less than the previous one is committed with an empty batch. Once the
// payment system has taken that, no backup with the previous list runs.
func (l *Ledger) SetKeys(keys *KeyList) error {
	known, err := l.parseKeys()
	if err != nil {
		return err
	}
	if keys.text == l.keysText && keys.Path == l.keysPath {
		return cmp.Or(l.err, keys.checkOtherBanks(known))
	}
	if err := l.checkLostPeriods(known, keys); err != nil {
		return err
	}
	if err := known.checkInheritedPeriods(keys); err != nil {
		return err
	}
	if err := keys.checkOtherBanks(known); err != nil {
		return err
	}
	if !known.permitsMoreThan(keys) {
		return l.commitRecords(keys.buildRecord())
	}
	_, err = l.commitEmptyBatch(keys.buildRecord())
	return err
}

func hashKeysText(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

func (l *KeyList) buildRecord() record {
	change := record{Keys: l.text, KeysPath: l.Path, HasNoOtherBanks: l.HasNoOtherBanks}
	for _, other := range l.OtherLists {
		change.OtherKeys = append(change.OtherKeys, hashKeysText(other.text))
	}
	return change
}

// checkOtherBanks compares l with its OtherLists. Ledgers share no state, so without
// such a list, only the bank's statement permits a sole period that known lacks.
func (l *KeyList) checkOtherBanks(known *KeyList) error {
	for i, other := range l.OtherLists {
		if err := l.CheckDisjoint(other); err != nil {
			return fmt.Errorf("compare the key list with %s: %w", cmp.Or(other.Path, fmt.Sprint("other list ", i+1)), err)
		}
	}
	if len(l.OtherLists) > 0 || l.HasNoOtherBanks {
		return nil
	}
	for _, name := range l.mergeNames(known) {
		if gained := subtractPeriods(l.findPeriods(name), known.findPeriods(name)); len(gained) > 0 {
			return fmt.Errorf("the key list makes this bank the sole one of key %q from %s, and another bank with such a period would pay the same payouts; "+
				"pass the list of every bank that has or had one of these keys with --other-keys, or state with --no-other-banks that there is none", name, gained[0].from.Format(time.RFC3339Nano))
		}
	}
	return nil
}

// permitsMoreThan reports whether l has a key, a part of a sole period or a debtor's account that next lacks.
func (l *KeyList) permitsMoreThan(next *KeyList) bool {
	for _, name := range l.mergeNames(next) {
		if l.hasKey(name) && !next.hasKey(name) || len(l.listLostPeriods(next, name)) > 0 {
			return true
		}
	}
	for permitted := range l.debits {
		if !next.mayDebit(permitted.keyID, permitted.account) {
			return true
		}
	}
	return false
}

// mayRelyOnSolePeriod is true for each replacement, since its message does not show its first
// payout's executing_bank.
func mayRelyOnSolePeriod(payout *receipt.Payout) bool {
	return payout.ExecutingBank == "" || payout.Replaces != ""
}

// overlapsSoleTimes is true if a payout of b may have relied on lost. Without SoleTime, only the
// time of the commit bounds their log times.
func (b *batchInfo) overlapsSoleTimes(lost period) bool {
	return !b.getSoleEnd().Before(lost.from) && (lost.until.IsZero() || b.SoleStart.Before(lost.until))
}

func (b *batchInfo) getSoleEnd() time.Time {
	if b.SoleTime.IsZero() {
		return b.committedAt
	}
	return b.SoleTime
}

// checkLostPeriods knows only a range of log times for each batch, so it may also refuse a
// period that has none of the key's own payouts in that batch.
func (l *Ledger) checkLostPeriods(known, next *KeyList) error {
	isLost := map[period]bool{}
	for _, name := range known.mergeNames(next) {
		for _, p := range known.listLostPeriods(next, name) {
			isLost[p] = true
		}
	}
	distinctPeriods := slices.Collect(maps.Keys(isLost))
	for ordinal, batch := range slices.Backward(l.batches) {
		if !slices.ContainsFunc(distinctPeriods, batch.overlapsSoleTimes) {
			continue
		}
		checkKey := func(keyID, evidence string) error {
			lost := known.listLostPeriods(next, keyID)
			index := slices.IndexFunc(lost, batch.overlapsSoleTimes)
			if index < 0 {
				return nil
			}
			return fmt.Errorf("the sole period of key %q cannot end at %s, or lose the time after it: %s, and may rely on sole periods up to %s; keep the period until after that, and have the next bank start then",
				keyID, lost[index].from.Format(time.RFC3339Nano), evidence, batch.getSoleEnd().Format(time.RFC3339Nano))
		}
		if ordinal == 0 {
			for _, keyID := range l.importedSoleKeys {
				if err := checkKey(keyID, "the import has a payout of it"); err != nil {
					return err
				}
			}
			continue
		}
		err := batch.scanFile(l.getBatchPath(ordinal), func(line []byte, _ int64) error {
			payout, _ := receipt.ParseRecord(line) // The hash shows any damage.
			if !mayRelyOnSolePeriod(&payout) || known.listLostPeriods(next, payout.KeyID) == nil {
				return nil
			}
			return checkKey(payout.KeyID, fmt.Sprintf("batch %d has its payout %q", batch.Number, payout.RequestID))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// loadCurrentKeys returns the ledger's key list, unless that is outdated. AcceptOptions.LastBatch does not reveal
// a backup from before a change whose batch is unbooked, or which an earlier version made without a batch.
// current is AcceptOptions.Keys.
func (l *Ledger) loadCurrentKeys(current *KeyList) (*KeyList, error) {
	const remedy = "run `custody bank set-keys` with the current list"
	if current != nil && current.text != l.keysText {
		return nil, errors.New("the ledger has another key list than the given one, as after a restore; " + remedy)
	}
	keys, err := l.parseKeys()
	if err != nil || current != nil {
		return keys, err
	}
	// The file may since have been removed or reused, so only the end of a sole period counts.
	text, _ := os.ReadFile(l.keysPath)
	if current, _ = ParseKeyList(strings.NewReader(string(text))); current == nil {
		return keys, nil
	}
	if ends := keys.listNewEnds(current); len(ends) > 0 {
		keyID := slices.Min(slices.Collect(maps.Keys(ends)))
		return nil, fmt.Errorf("%s ends the sole period of key %q at %s, but the ledger's key list does not, as after a restore; %s",
			l.keysPath, keyID, ends[keyID].Format(time.RFC3339Nano), remedy)
	}
	return keys, nil
}

// commitChangedKeys writes the first batch of a successor with Config.HasChangedKeys. Its key list
// may permit less than the one that its history hash covers, so it needs the empty batch of SetKeys.
func (l *Ledger) commitChangedKeys() error {
	if !l.hasChangedKeys || l.batches[0].Number == 0 || l.getLastOrdinal() > 0 {
		return nil
	}
	_, err := l.commitEmptyBatch(record{Keys: l.keysText, KeysPath: l.keysPath})
	return err
}
