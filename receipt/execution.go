package receipt

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
)

// ErrNeedsLedger rejects a replacement in a check that has no record of payments.
var ErrNeedsLedger = errors.New("payout replaces another one that may be paid; only `custody bank accept` can decide it")

// headOfficeSyntax matches a BIC with the branch code of the primary office (ISO 9362).
var headOfficeSyntax = regexp.MustCompile(`^[A-Za-z0-9]{4}[A-Za-z]{2}[A-Za-z0-9]{2}[Xx]{3}$`)

func trimHeadOffice(bank string) string {
	if len(bank) == len("BANKDEFFXXX") && headOfficeSyntax.MatchString(bank) {
		return bank[:len("BANKDEFF")]
	}
	return bank
}

// NamesBank reports whether ExecutingBank is bank, in either letter case. A BIC
// with the branch code XXX equals its first eight characters.
func (p *Payout) NamesBank(bank string) bool {
	return p.ExecutingBank != "" && strings.EqualFold(trimHeadOffice(p.ExecutingBank), trimHeadOffice(bank))
}

// CheckDate returns an error if the PayBy date has passed at now.
func (p *Payout) CheckDate(now time.Time) error {
	if p.PayBy != "" && p.PayBy < now.UTC().Format(time.DateOnly) {
		return fmt.Errorf("pay_by date %s has passed", p.PayBy)
	}
	return nil
}

// CheckWithoutLedger returns ErrNeedsLedger for a replacement, and ErrNoInstruction for a
// version 4 payout whose instruction is unknown.
func (p *Payout) CheckWithoutLedger() error {
	switch {
	case p.Replaces != "":
		return ErrNeedsLedger
	case p.LacksInstruction():
		return ErrNoInstruction
	}
	return nil
}

// CheckExecution returns an error unless the payout names bank, is not past its
// PayBy date at now, and passes CheckWithoutLedger. That is not sufficient for paying:
// package bank also checks the key, the voids and the earlier payments.
func (p *Payout) CheckExecution(bank string, now time.Time) error {
	switch err := p.CheckWithoutLedger(); {
	case err != nil:
		return err
	case p.ExecutingBank == "":
		return errors.New("payout names no executing_bank, so another bank could pay it too")
	case !p.NamesBank(bank):
		return fmt.Errorf("executing_bank is %.64q, expected %q", p.ExecutingBank, bank)
	}
	return p.CheckDate(now)
}

// CheckReplaces returns an error unless p names first, and first has p's key and
// replaces nothing itself.
func (p *Payout) CheckReplaces(first *Payout) error {
	switch {
	case p.Replaces != first.RequestID:
		return fmt.Errorf("replaces is %q, but the first payout has request_id %q", p.Replaces, first.RequestID)
	case first.Replaces != "":
		return fmt.Errorf("payout %q is itself a replacement; replaces must name the first payout, %q", first.RequestID, first.Replaces)
	case first.KeyID != p.KeyID:
		return fmt.Errorf("key_id is %q, but the first payout has %q", p.KeyID, first.KeyID)
	}
	return nil
}

// CheckReplacesMessage returns an error if every bank would reject p as a replacement of the payout with firstMessage.
func (p *Payout) CheckReplacesMessage(firstMessage []byte) error {
	first, err := ParsePayout(firstMessage)
	if err != nil {
		return err
	}
	if first.ExecutingBank != "" && p.ExecutingBank != "" && !first.NamesBank(p.ExecutingBank) {
		return fmt.Errorf("the first payout has executing_bank %.64q, and only that bank knows whether it is paid", first.ExecutingBank)
	}
	return p.CheckReplaces(&first)
}
