package dkg

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
)

type verdict uint8

const (
	verdictUnknown verdict = iota
	verdictValid
	verdictInvalid
)

func (p *Participant) signMessage(c *openCeremony, header Header, payload []byte) []byte {
	header.Sender, header.CeremonyID, header.Context = p.self, c.ID, c.Context
	return SignMessage(p.membership, p.signerKey, header, payload)
}

// listOwedMessages returns this party's dealing, answers, complaints and
// acknowledgement, as far as c lacks them.
func (p *Participant) listOwedMessages(c *openCeremony) ([][]byte, error) {
	dealing, err := p.getOwedDealing(c)
	if err != nil {
		return nil, err
	}
	answers, err := p.listOwedAnswers(c)
	if err != nil {
		return nil, err
	}
	if !c.isRecipient {
		if dealing != nil {
			return [][]byte{dealing}, nil
		}
		return answers, nil
	}
	complaints := p.listOwedComplaints(c)
	acknowledgement, err := p.getOwedAcknowledgement(c)
	if err != nil {
		return nil, err
	}
	messages := slices.Concat([][]byte{dealing}, answers, complaints, [][]byte{acknowledgement})
	return slices.DeleteFunc(messages, func(message []byte) bool { return message == nil }), nil
}

// getOwedDealing returns nil if no dealing is owed. Each signer of a party
// creates a different dealing, and the first one in the log counts.
func (p *Participant) getOwedDealing(c *openCeremony) ([]byte, error) {
	if c.dealings[p.self-1] != nil {
		c.ownDealing = nil
		return nil, nil
	}
	if c.isSelected || !c.isDealer || !c.getEligibleDealers().Contains(p.self) {
		return nil, nil
	}
	if c.ownDealing == nil {
		current, err := p.findCurrentShares(c.Ceremony)
		if err != nil {
			return nil, err
		}
		seed := drawSeed(p.signerKey)
		defer clear(seed)
		payload, err := c.createDealing(c.recipients, p.self, seed, current)
		if err != nil {
			return nil, err
		}
		if c.Resharing != nil {
			c.ownSeed, c.ownDigest = slices.Clone(seed), hashPayload(TypeDealing, payload)
		}
		c.ownDealing = p.signMessage(c, Header{Type: TypeDealing}, payload)
	}
	return c.ownDealing, nil
}

// listOwedAnswers is the only code that reveals shares. It reveals those of a
// party that signed a complaint about this very dealing, and no others. An
// honest party never accuses an honest dealer, so the adversary learns only
// shares that were encrypted to it.
func (p *Participant) listOwedAnswers(c *openCeremony) (answers [][]byte, err error) {
	dealing := c.dealings[p.self-1]
	// Only the process that created a resharing has its seed.
	if dealing == nil || dealing.isExcluded || dealing.accusers.Count() > maxAccusers || c.Resharing != nil && dealing.digest != c.ownDigest {
		return nil, nil
	}
	for _, accuser := range dealing.accusers.ListMembers() {
		if dealing.answers[accuser-1] != nil {
			continue
		}
		current, err := p.findCurrentShares(c.Ceremony)
		if err != nil {
			return nil, err
		}
		seed := slices.Clone(c.ownSeed)
		if c.Resharing == nil {
			if seed, err = c.decryptAsRecipient(p.decryptionKey, seedDomain, p.self, p.self, dealing.SeedCiphertext); err != nil {
				return nil, err
			}
		}
		secrets := c.expandSeed(seed, current)
		answers = append(answers, p.signMessage(c, Header{Type: TypeAnswer, Subject: accuser}, c.computeShares(secrets, accuser)))
		clear(secrets)
		clear(seed)
	}
	return answers, nil
}

// listOwedComplaints accuses each dealer whose dealing or answer is invalid. A
// complaint holds only the dealing's digest, whatever its cause.
func (p *Participant) listOwedComplaints(c *openCeremony) (complaints [][]byte) {
	dealers := protocol.AllParties
	if c.isDealer {
		dealers = dealers.Without(p.self)
	}
	for _, dealer := range dealers.ListMembers() {
		dealing := c.dealings[dealer-1]
		if dealing != nil && !dealing.isExcluded && !dealing.accusers.Contains(p.self) && !p.isDealerValid(c, dealer) {
			complaints = append(complaints, p.signMessage(c, Header{Type: TypeComplaint, Subject: dealer, Digest: dealing.digest}, nil))
		}
	}
	return complaints
}

// isDealerValid checks an observed dealing with this party's shares, and with
// every share that the dealer has revealed.
func (p *Participant) isDealerValid(c *openCeremony, dealer protocol.PartyID) bool {
	dealing := c.dealings[dealer-1]
	for _, recipient := range protocol.AllParties.ListMembers() {
		if recipient != p.self && dealing.answers[recipient-1] == nil {
			continue
		}
		cached := &dealing.verdicts[recipient-1]
		if *cached == verdictUnknown {
			*cached = verdictInvalid
			shares, err := p.readShares(c, dealer, recipient)
			if err == nil && c.verifyDealing(dealing.Dealing, dealer, recipient, shares) == nil && c.verifyConstantTerms(dealing.Dealing, dealer) == nil {
				*cached = verdictValid
			}
			clear(shares)
		}
		if *cached == verdictInvalid {
			return false
		}
	}
	return true
}

// getOwedAcknowledgement returns nil unless this party has verified every
// dealing and every answer that the current selection lists.
func (p *Participant) getOwedAcknowledgement(c *openCeremony) ([]byte, error) {
	if !c.isSelected || c.acknowledgedRound >= c.selection.Round {
		return nil, nil
	}
	var dealings []*Dealing
	for _, dealer := range c.selection.Dealers.ListMembers() {
		dealing := c.dealings[dealer-1]
		if dealing == nil || !dealing.hasAnswers(c.selection.Accusers[dealer-1]) || !p.isDealerValid(c, dealer) {
			return nil, nil
		}
		dealings = append(dealings, dealing.Dealing)
	}
	if c.ownAcknowledgement == nil {
		witnesses, err := c.sumCommitments(c.selection.Dealers, dealings)
		if err != nil {
			return nil, err
		}
		result := encodeResult(frost.NewGroupKeys(witnesses, c.GetThreshold()))
		if publicKeys, _ := splitResult(result); c.Resharing != nil && !bytes.Equal(publicKeys, c.Resharing.PublicKeys) {
			return nil, fmt.Errorf("the dealings of %v change a public key", c.selection.Dealers)
		}
		header := Header{Type: TypeAcknowledgement, Round: c.selection.Round, Dealers: c.selection.Dealers}
		c.ownAcknowledgement = p.signMessage(c, header, result)
	}
	return c.ownAcknowledgement, nil
}

func (d *observedDealing) hasAnswers(accusers protocol.PartySet) bool {
	return !slices.ContainsFunc(accusers.ListMembers(), func(accuser protocol.PartyID) bool { return d.answers[accuser-1] == nil })
}
