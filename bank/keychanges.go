package bank

import (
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

// SetKeys replaces the key list. It refuses to end a sole period before a payout that the
// ledger has accepted in it, which the key's next bank would pay again.
func (l *Ledger) SetKeys(keys *KeyList) error {
	if keys.text == l.keysText && keys.Path == l.keysPath {
		return l.err
	}
	known, err := l.parseKeys()
	if err != nil {
		return err
	}
	if err := l.checkNewEnds(known.listNewEnds(keys)); err != nil {
		return err
	}
	return l.commitRecords(record{Keys: keys.text, KeysPath: keys.Path})
}

// checkNewEnds knows only the latest log time of each batch, so it may also refuse an end that
// follows the key's own payouts in that batch.
func (l *Ledger) checkNewEnds(ends map[string]time.Time) error {
	if len(ends) == 0 {
		return nil
	}
	earliest := slices.MinFunc(slices.Collect(maps.Values(ends)), time.Time.Compare)
	for ordinal, batch := range slices.Backward(l.batches) {
		if batch.SoleTime.Before(earliest) {
			continue
		}
		err := batch.scanFile(l.getBatchPath(ordinal), func(line []byte, _ int64) error {
			payout, _ := receipt.ParsePayout(line) // The hash shows any damage.
			until, isEnded := ends[payout.KeyID]
			if !isEnded || batch.SoleTime.Before(until) || payout.ExecutingBank != "" && payout.Replaces == "" {
				return nil
			}
			return fmt.Errorf("the sole period of key %q cannot end at %s: batch %d has its payout %q, and relies on sole periods up to %s; both banks must use a later time",
				payout.KeyID, until.Format(time.RFC3339Nano), batch.Number, payout.RequestID, batch.SoleTime.Format(time.RFC3339Nano))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// loadCurrentKeys returns the ledger's key list, unless that is outdated. No batch follows a
// change of the list, so AcceptOptions.LastBatch does not reveal a backup from before one.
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
