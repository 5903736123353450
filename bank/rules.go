package bank

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/purlane/custody/internal/account"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
)

// loggedPayout is the content of an authentic receipt.
type loggedPayout struct {
	receipt.Payout
	entry receipt.RequestEntry
	index uint64
	// firstLogTime is that of the family's first payout, or zero if the line lacks its receipt.
	firstLogTime time.Time
	// record is the payout's line of a batch. Only Accept sets it.
	record []byte
	// isReturned means that the payout's return precedes its acceptance, so that its batch omits it. Only Accept sets it.
	isReturned bool
}

func parseLoggedPayout(signed *receipt.Receipt) (*loggedPayout, error) {
	payout, err := signed.ParsePayout()
	if err != nil {
		return nil, err
	}
	entry, err := receipt.ParseRequestEntry(signed.Entry)
	if err != nil {
		return nil, err
	}
	logged := &loggedPayout{Payout: payout, entry: entry, index: signed.Proof.Index}
	if payout.Replaces == "" {
		logged.firstLogTime = logged.getLogTime()
	} else if signed.Replaced != nil {
		logged.firstLogTime = parseLogTime(signed.Replaced)
	}
	return logged, nil
}

// parseLogTime requires that signed is authentic, and so has a valid entry.
func parseLogTime(signed *receipt.Receipt) time.Time {
	entry, _ := receipt.ParseRequestEntry(signed.Entry)
	return getEntryTime(&entry)
}

func getEntryTime(entry *receipt.RequestEntry) time.Time {
	return time.UnixMilli(int64(entry.TimestampMS)).UTC()
}

func (p *loggedPayout) getFirstID() string { return cmp.Or(p.Replaces, p.RequestID) }

func (p *loggedPayout) getFamilyKey() familyKey { return getFamilyKey(p.getFirstID()) }

func (p *loggedPayout) getLogTime() time.Time { return getEntryTime(&p.entry) }

// rules decides everything about a payout that does not depend on earlier payments.
type rules struct {
	bankName        string
	keys            *KeyList
	voids           governance.Voids
	correctAccounts []string
}

// checkOwnership holds at no more than one bank, as long as no two banks' sole periods
// of a key overlap. It depends on the log time, so it does not change when a key moves.
// A replacement that names no bank belongs to that of its first payout: see checkFirstPayout.
func (r *rules) checkOwnership(payout *loggedPayout) error {
	switch {
	case !r.keys.hasKey(payout.KeyID):
		return fmt.Errorf("key_id %q is not in this bank's key list", payout.KeyID)
	case payout.ExecutingBank != "" && !payout.NamesBank(r.bankName):
		return fmt.Errorf("executing_bank is %.64q, expected %q", payout.ExecutingBank, r.bankName)
	case payout.ExecutingBank == "" && payout.Replaces == "" && !r.keys.isSoleAt(payout.KeyID, payout.getLogTime()):
		return fmt.Errorf("payout names no executing_bank, and the key list does not mark this bank as the sole one of key %q at %s", payout.KeyID, payout.getLogTime().Format(time.RFC3339))
	}
	return nil
}

func isBidiControl(character rune) bool {
	return character > unicode.MaxASCII && unicode.Is(unicode.Bidi_Control, character)
}

// checkExecutable returns the reason why the bank cannot pay payout, whose record is given.
func (r *rules) checkExecutable(payout *receipt.Payout, record []byte) error {
	switch {
	case payout.LacksInstruction():
		return receipt.ErrNoInstruction
	case payout.Account == "":
		return errors.New("payout has no account")
	case !isPayableCurrency(payout.Amount.Currency):
		return fmt.Errorf("currency %s is not a current ISO 4217 code", payout.Amount.Currency)
	case strings.ContainsFunc(string(record), isBidiControl):
		return errors.New("payout has a bidirectional control character, which can display its text in another order")
	case payout.Scheme != "":
		return r.checkInstruction(payout)
	}
	if err := account.Check(payout.Account, payout.Amount.Currency); err != nil && !slices.Contains(r.correctAccounts, payout.Account) {
		return fmt.Errorf("account %w; if it is correct as it is, the bank can pass it to --accept-account", err)
	}
	return nil
}

// checkInstruction binds the key to the debtor's account, which no party has seen. It checks the
// scheme again, since the holder of a submitter key needs no gateway.
func (r *rules) checkInstruction(payout *receipt.Payout) error {
	if debtorAccount := scheme.FormatDebtorAccount(payout); !r.keys.mayDebit(payout.KeyID, debtorAccount) {
		return fmt.Errorf("no line of key %q in this bank's key list ends with debits %.80q", payout.KeyID, debtorAccount)
	}
	if err := scheme.Check(payout); err != nil {
		return fmt.Errorf("instruction cannot be executed: %w", err)
	}
	return nil
}

// checkPayable returns the reason why the bank cannot pay payout at now.
func (r *rules) checkPayable(payout *loggedPayout, now time.Time) error {
	if void := r.voids.FindVoid(&payout.entry); void != nil {
		return fmt.Errorf("payout is void: %s", void)
	}
	if err := payout.CheckDate(now); err != nil {
		return err
	}
	return r.checkExecutable(&payout.Payout, payout.record)
}

// checkPayout returns the reason to reject payout, whose authentic receipt is signed.
func (r *rules) checkPayout(payout *loggedPayout, signed *receipt.Receipt, now time.Time) error {
	if err := r.checkOwnership(payout); err != nil {
		return err
	}
	// A returned payout is never paid, but its complete line must reach a batch, so that the ledger knows its family.
	if !payout.isReturned || payout.LacksInstruction() {
		if err := r.checkPayable(payout, now); err != nil {
			return err
		}
	}
	switch {
	case payout.Replaces == "":
		return nil
	case signed.Replaced == nil:
		return fmt.Errorf("payout replaces %q, but its line lacks the field replaced with that payout's receipt", payout.Replaces)
	}
	if err := r.checkFirstPayout(payout, signed.Replaced); err != nil {
		return fmt.Errorf("payout cannot replace %q: %w", payout.Replaces, err)
	}
	return nil
}

// checkFirstPayout makes sure that no other bank pays a member of the family. The first
// payout's date, account and void do not matter, since it is only evidence.
func (r *rules) checkFirstPayout(replacement *loggedPayout, signed *receipt.Receipt) error {
	first, err := parseLoggedPayout(signed)
	if err != nil {
		return err
	}
	if err := replacement.CheckReplaces(&first.Payout); err != nil {
		return err
	}
	if err := r.checkOwnership(first); err != nil {
		return fmt.Errorf("the first payout is not this bank's: %w", err)
	}
	return nil
}

// getSoleTime returns the log time at which an acceptable payout relies on a sole period, or zero.
func getSoleTime(payout *loggedPayout, signed *receipt.Receipt) time.Time {
	first := payout.Payout
	if payout.Replaces != "" {
		first, _ = receipt.ParsePayout(signed.Replaced.Message) // checkFirstPayout has parsed it.
	}
	if first.ExecutingBank != "" {
		return time.Time{}
	}
	return payout.firstLogTime
}
