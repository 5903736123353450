package bank

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/internal/verify/receiptfile"
	"github.com/purlane/custody/receipt"
)

// maxListedKeys bounds the memory of a key list. A key counts once for each of its lines.
const maxListedKeys = 1_000_000

// maxKeyPeriods bounds the time to compare the periods of one key.
const maxKeyPeriods = 100

// KeyList holds the keys whose payouts a bank pays.
type KeyList struct {
	// Path is optional, and is the absolute path of the file in which the bank maintains the list.
	// The ledger does not run while that file ends a sole period that its own list does not.
	Path string
	// OtherLists holds the list of every other bank that has or had one of the keys, and HasNoOtherBanks states that
	// there is no such bank. A list that gives a ledger a new sole period needs one of the two, which the journal records.
	OtherLists      []*KeyList
	HasNoOtherBanks bool
	// text is the list without comments. It is never empty.
	text string
	// solePeriods has an element for every key ID and namespace that a line names, which may be nil.
	solePeriods map[string][]period
	// namespaces has PREFIX* for each prefix.
	namespaces protocol.PrefixMap[string]
	debits     map[debit]bool
}

// debit is a key or namespace with an account that its version 4 payouts may name as the debtor's.
type debit struct{ keyID, account string }

// period includes from and excludes until, which is zero for no end.
type period struct{ from, until time.Time }

func (p period) containsTime(at time.Time) bool {
	return !at.Before(p.from) && (p.until.IsZero() || at.Before(p.until))
}

func (p period) endsWithin(other period) bool {
	return p.until.After(other.from) && other.containsTime(p.until)
}

// ParseKeyList reads lines of the form
//
//	KEYS [sole FROM [UNTIL]] [debits ACCOUNT]
//
// KEYS is a key ID, a range such as key-{0..99} or a namespace such as merchant-*. With sole, no other bank pays for
// these keys from the RFC 3339 time FROM up to, but not including, UNTIL. With debits,
// their version 4 payouts may debit ACCOUNT. A key may have several lines, and # starts a comment.
// The lines of a namespace apply to each of its keys, except that a key's own sole periods replace those of its namespace.
func ParseKeyList(input io.Reader) (*KeyList, error) {
	list := &KeyList{solePeriods: map[string][]period{}, debits: map[debit]bool{}}
	var text strings.Builder
	listedCount := 0
	err := receiptfile.ScanLines(input, func(lineNumber int, line []byte) error {
		content, _, _ := strings.Cut(string(line), "#")
		words := strings.Fields(content)
		if len(words) == 0 {
			return nil
		}
		keyWords, debitedAccount, debitErr := cutDebitedAccount(words)
		keyIDs, periods, err := parseKeyLine(keyWords)
		if err := cmp.Or(debitErr, err); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		listedCount += len(keyIDs)
		if listedCount > maxListedKeys {
			return fmt.Errorf("line %d: the list names more than %d keys", lineNumber, maxListedKeys)
		}
		for _, keyID := range keyIDs {
			if err := list.addKey(keyID, periods); err != nil {
				return fmt.Errorf("line %d: %w", lineNumber, err)
			}
			if debitedAccount != "" {
				list.debits[debit{keyID, debitedAccount}] = true
			}
		}
		text.WriteString(strings.Join(words, " ") + "\n")
		return nil
	})
	if err != nil {
		return nil, err
	}
	list.text = text.String()
	if list.text == "" {
		return nil, errors.New("the key list has no key")
	}
	return list, nil
}

// addKey refuses a period that continues across the end of another. The bank would
// remain the sole one of a key that has moved, and both banks would pay.
func (l *KeyList) addKey(keyID string, periods []period) error {
	known, isListed := l.solePeriods[keyID]
	if prefix, isNamespace := protocol.CutNamespace(keyID); isNamespace && !isListed {
		if other, overlaps := l.namespaces.FindOverlap(prefix); overlaps {
			return fmt.Errorf("%s overlaps %s%s, so at most one of them is a namespace", keyID, other, protocol.NamespaceSuffix)
		}
		if l.namespaces.Count() == governance.MaxNamespaces {
			return fmt.Errorf("the list names more than %d namespaces", governance.MaxNamespaces)
		}
		l.namespaces = l.namespaces.With(prefix, keyID)
	}
	if len(known)+len(periods) > maxKeyPeriods {
		return fmt.Errorf("key %q has more than %d sole periods", keyID, maxKeyPeriods)
	}
	for _, added := range periods {
		if slices.ContainsFunc(known, func(other period) bool { return added.endsWithin(other) || other.endsWithin(added) }) {
			return fmt.Errorf("key %q has a sole period that continues past the UNTIL of another; remove the key from one of the two lines", keyID)
		}
	}
	l.solePeriods[keyID] = append(known, periods...)
	return nil
}

// cutDebitedAccount removes the end of a line from the word debits on. Only an IBAN may have spaces,
// so that a second account or a misplaced sole period is not taken for a part of the first.
func cutDebitedAccount(words []string) (keyWords []string, debitedAccount string, err error) {
	index := 1 + slices.IndexFunc(words[1:], func(word string) bool { return strings.EqualFold(word, "debits") })
	if index == 0 {
		return words, "", nil
	}
	debitedAccount = scheme.NormalizeAccount(strings.Join(words[index+1:], " "))
	if err = account.Check(debitedAccount, receipt.Currency{}); err != nil {
		err = fmt.Errorf("the account after debits: %w", err)
	} else if scheme.CheckDebtorAccount(debitedAccount) != nil {
		err = fmt.Errorf("debits is followed by %.80q, expected one account at the end of the line; give each account its own line", debitedAccount)
	}
	return words[:index], debitedAccount, err
}

// parseKeyLine returns at most one period.
func parseKeyLine(words []string) (keyIDs []string, periods []period, err error) {
	if keyIDs, err = governance.ExpandKeyPatterns(words[:1]); err != nil || len(words) == 1 {
		return keyIDs, nil, err
	}
	if len(words) < 3 || len(words) > 4 || !strings.EqualFold(words[1], "sole") {
		return nil, nil, fmt.Errorf("%.200q does not have the form KEYS [sole FROM [UNTIL]] [debits ACCOUNT], with one key ID, range or namespace", strings.Join(words, " "))
	}
	var times [2]time.Time
	for i, word := range words[2:] {
		if times[i], err = time.Parse(time.RFC3339, strings.ToUpper(word)); err != nil {
			return nil, nil, fmt.Errorf("%.40q is not an RFC 3339 time with a zone, such as 2027-01-08T00:00:00Z", word)
		}
	}
	if len(words) == 4 && !times[1].After(times[0]) {
		return nil, nil, fmt.Errorf("UNTIL is %s, expected a time after FROM, %s", words[3], words[2])
	}
	return keyIDs, []period{{times[0], times[1]}}, nil
}

// CountKeys returns the number of distinct key IDs that the lines name.
func (l *KeyList) CountKeys() int { return len(l.solePeriods) - l.namespaces.Count() }

// String returns the numbers of keys and namespaces.
func (l *KeyList) String() string {
	if l.namespaces.Count() == 0 {
		return fmt.Sprintf("%d keys", l.CountKeys())
	}
	return fmt.Sprintf("%d keys, %d namespaces", l.CountKeys(), l.namespaces.Count())
}

// findNamespace returns the listed PREFIX* whose prefix starts name, or "".
func (l *KeyList) findNamespace(name string) string {
	namespace, _ := l.namespaces.FindPrefixOf([]byte(name))
	return namespace
}

func (l *KeyList) hasKey(keyID string) bool {
	_, isListed := l.solePeriods[keyID]
	return isListed || l.findNamespace(keyID) != ""
}

func (l *KeyList) mayDebit(keyID, debtorAccount string) bool {
	return l.debits[debit{keyID, debtorAccount}] || l.debits[debit{l.findNamespace(keyID), debtorAccount}]
}

// findPeriods returns the sole periods of a key ID. For PREFIX* it returns those of the keys in it that have none of their own.
func (l *KeyList) findPeriods(name string) []period {
	if own := l.solePeriods[name]; len(own) > 0 {
		return own
	}
	return l.solePeriods[l.findNamespace(name)]
}

func (l *KeyList) isSoleAt(keyID string, loggedAt time.Time) bool {
	return slices.ContainsFunc(l.findPeriods(keyID), func(sole period) bool { return sole.containsTime(loggedAt) })
}

// mergeNames returns the key IDs and namespaces of both lists, sorted. Each other key has in both
// lists the periods of one of those namespaces, so a comparison of these names covers all keys.
func (l *KeyList) mergeNames(other *KeyList) []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(l.solePeriods)), maps.Keys(other.solePeriods))
	slices.Sort(names)
	return slices.Compact(names)
}

// CheckDisjoint returns an error if both l and other, the list of another bank, mark their
// bank as the sole one of a key at some time.
func (l *KeyList) CheckDisjoint(other *KeyList) error {
	for _, name := range l.mergeNames(other) {
		for _, own := range l.findPeriods(name) {
			for _, foreign := range other.findPeriods(name) {
				if own.containsTime(foreign.from) || foreign.containsTime(own.from) {
					start := slices.MaxFunc([]time.Time{own.from, foreign.from}, time.Time.Compare)
					return fmt.Errorf("both banks are the sole one of key %q at %s, and both would pay its payouts", name, start.Format(time.RFC3339Nano))
				}
			}
		}
	}
	return nil
}

// listNewEnds returns, by key or namespace, the earliest time at which next ends a sole period and l continues it.
func (l *KeyList) listNewEnds(next *KeyList) map[string]time.Time {
	ends := map[string]time.Time{}
	for _, name := range l.mergeNames(next) {
		for _, ended := range next.findPeriods(name) {
			isNew := !ended.until.IsZero() && !next.isSoleAt(name, ended.until) && l.isSoleAt(name, ended.until) && l.isSoleAt(name, ended.until.Add(-time.Nanosecond))
			if earliest, isListed := ends[name]; isNew && (!isListed || ended.until.Before(earliest)) {
				ends[name] = ended.until
			}
		}
	}
	return ends
}

// listLostPeriods returns the times at which l marks the bank as the sole one of name and next does not.
// It returns none if next lacks the key.
func (l *KeyList) listLostPeriods(next *KeyList, name string) []period {
	if !next.hasKey(name) {
		return nil
	}
	return subtractPeriods(l.findPeriods(name), next.findPeriods(name))
}

// checkInheritedPeriods returns an error if next removes a key's own sole periods, and those of its namespace
// then cover a time that they excluded. Another bank pays the key's payouts of that time.
func (l *KeyList) checkInheritedPeriods(next *KeyList) error {
	for _, name := range slices.Sorted(maps.Keys(l.solePeriods)) {
		own := l.solePeriods[name]
		if len(own) == 0 || len(next.solePeriods[name]) > 0 {
			continue
		}
		if gained := subtractPeriods(next.findPeriods(name), own); len(gained) > 0 {
			return fmt.Errorf("without its own sole periods, key %q would take the sole periods of %s, and this bank would pay its payouts from %s like the key's other bank; keep its line, and add one for a period in which the key returns",
				name, next.findNamespace(name), gained[0].from.Format(time.RFC3339Nano))
		}
	}
	return nil
}

func subtractPeriods(periods, removed []period) []period {
	for _, p := range removed {
		periods = subtractPeriod(periods, p)
	}
	return periods
}

func subtractPeriod(periods []period, removed period) (remaining []period) {
	for _, p := range periods {
		if !p.containsTime(removed.from) && !removed.containsTime(p.from) {
			remaining = append(remaining, p)
			continue
		}
		if p.from.Before(removed.from) {
			remaining = append(remaining, period{p.from, removed.from})
		}
		if !removed.until.IsZero() && p.containsTime(removed.until) {
			remaining = append(remaining, period{removed.until, p.until})
		}
	}
	return remaining
}
