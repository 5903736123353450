package dkg

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
)

// Share is this party's verified share of an activated key.
type Share struct {
	frost.KeyShare
	IsLogKey bool
	// RootPrefix is not empty for the root key of the namespace with that prefix.
	RootPrefix string
}

// Participant is one signer's side of the ceremonies. Its whole state follows
// from the party's keys and the log, so a party can run several and restart any.
// Between calls it holds no share. It is not safe for concurrent use.
//
// It does not trust its source of entries: an omitted or a replayed entry can
// delay this party, but cannot make it accuse an honest dealer or reveal the
// share of a party that did not sign a complaint.
type Participant struct {
	// FindSecret must be set before the Participant deals in a resharing.
	FindSecret SecretFinder

	membership    *protocol.Membership
	self          protocol.PartyID
	signerKey     ed25519.PrivateKey
	decryptionKey hpke.PrivateKey
	// keysDigest identifies the only membership for which the Participant accepts shares.
	// It is zero until a membership lists both its keys. With a wrong decryption key or
	// context the party would accuse every dealer, and so publish its shares.
	keysDigest protocol.Digest
	// refreshKeyCount is the TotalKeyCount of the refresh to that membership, or 0.
	refreshKeyCount int
	isAbandoned     bool
	// commitments holds those of each returned share, by public key.
	commitments map[[32]byte][]byte

	lastCeremonyID uint64
	// open is in ascending order of ceremony ID.
	open []*openCeremony
	// lateAcknowledgements holds a message for each activated ceremony whose
	// shares this party has, and whose logged holders do not include it.
	lateAcknowledgements map[uint64][]byte
}

// openCeremony is what a Participant has observed of one ceremony.
type openCeremony struct {
	*Ceremony
	recipients            *protocol.Membership
	isDealer, isRecipient bool
	// ownSeed is the seed of the resharing with ownDigest.
	ownSeed   []byte
	ownDigest protocol.Digest
	// currentCommitments caches the decoded Dealing.CurrentCommitments.
	currentCommitments []edwards25519.Point

	dealings [protocol.PartyCount]*observedDealing
	// selection is the latest one. isSelected is false once a complaint follows it.
	selection         Selection
	isSelected        bool
	acknowledgedRound uint8

	// The messages below are cached, since they are costly and are resent.
	ownDealing, ownAcknowledgement []byte
}

type observedDealing struct {
	*Dealing
	digest     protocol.Digest
	isExcluded bool
	accusers   protocol.PartySet
	// answers holds the revealed shares, at index accuser-1.
	answers [protocol.PartyCount][]byte
	// verdicts caches verifyDealing for the shares of each party, at index party-1.
	verdicts [protocol.PartyCount]verdict
}

// NewParticipant returns a Participant that expects the log from its beginning.
func NewParticipant(membership *protocol.Membership, self protocol.PartyID, signerKey ed25519.PrivateKey, encryptionKey *ecdh.PrivateKey) *Participant {
	decryptionKey, err := hpke.NewDHKEMPrivateKey(encryptionKey)
	if err != nil {
		panic(err) // It fails only for an unsupported curve.
	}
	p := &Participant{
		membership: membership, self: self, signerKey: signerKey, decryptionKey: decryptionKey,
		commitments: make(map[[32]byte][]byte), lateAcknowledgements: make(map[uint64][]byte),
	}
	if genesis := membership.GetEpoch(0); p.isListedIn(genesis) {
		p.keysDigest = genesis.ComputeKeysDigest()
	}
	return p
}

// Observe takes the next ceremony entry, whose inclusion in the log the caller
// has verified, and returns this party's shares of the keys that it activates.
// The caller zeroes them after copying. Observe retains neither argument.
//
// Replayed entries are ignored. After an error the Participant stays usable, and
// the caller goes on with the next entry: an error at an activation can mean that
// a dealer cheated this party, and that the other six hold the keys.
func (p *Participant) Observe(entry, attachment []byte) (shares []Share, err error) {
	if len(p.open) == 0 && !p.IsMemberOf(p.membership) && len(entry) > 0 && EntryType(entry[0]) != TypeStart && EntryType(entry[0]) != TypeAbandonment {
		return nil, nil
	}
	parsed, err := ParseEntry(p.getSenders(entry), entry)
	if err != nil {
		return nil, err
	}
	if parsed.Type == TypeStart {
		p.observeStart(parsed.Ceremony)
		return nil, nil
	}
	if parsed.Type == TypeAbandonment {
		p.isAbandoned = p.isAbandoned || parsed.Abandonment.RecipientsDigest == p.keysDigest
		return nil, nil
	}
	index := slices.IndexFunc(p.open, func(c *openCeremony) bool { return c.ID == parsed.CeremonyID })
	if index < 0 {
		if parsed.Type == TypeAcknowledgement && parsed.Message.Sender == p.self {
			delete(p.lateAcknowledgements, parsed.CeremonyID)
		}
		return nil, nil
	}
	switch c := p.open[index]; parsed.Type {
	case TypeExclusion:
		if dealing := c.dealings[parsed.Exclusion.Dealer-1]; dealing != nil {
			dealing.isExcluded = true
		}
	case TypeSelection:
		if parsed.Selection.Round > c.selection.Round {
			c.selection, c.isSelected, c.ownAcknowledgement = parsed.Selection, true, nil
		}
	case TypeActivation:
		p.closeCeremony(index)
		shares, err = p.observeActivation(c, parsed, attachment)
	case TypeAbort:
		p.closeCeremony(index)
	default:
		err = p.observeMessage(c, parsed.Message, attachment)
	}
	if err != nil {
		return nil, fmt.Errorf("%v entry of ceremony %d: %w", parsed.Type, parsed.CeremonyID, err)
	}
	return shares, nil
}

func (p *Participant) closeCeremony(index int) {
	clear(p.open[index].ownSeed)
	p.open = slices.Delete(p.open, index, index+1)
}

func (p *Participant) observeStart(ceremony *Ceremony) {
	c := p.assignRoles(ceremony)
	if c == nil || ceremony.ID <= p.lastCeremonyID {
		return
	}
	if len(p.open) == MaxOpenCeremonies {
		// The replica omitted the end of a ceremony.
		p.closeCeremony(0)
	}
	p.lastCeremonyID, p.open = ceremony.ID, append(p.open, c)
}

func (p *Participant) observeMessage(c *openCeremony, m *Message, attachment []byte) error {
	if m.Type == TypeDealing || m.Type == TypeAnswer {
		if err := m.setPayload(attachment); err != nil {
			return err
		}
	}
	if err := c.checkMessage(p.membership, m); err != nil {
		return err
	}
	switch m.Type {
	case TypeDealing:
		if c.dealings[m.Sender-1] == nil {
			dealing, err := c.SplitDealing(slices.Clone(m.Payload))
			if err != nil {
				return err
			}
			c.dealings[m.Sender-1] = &observedDealing{Dealing: dealing, digest: m.Digest}
		}
	case TypeComplaint:
		if dealing := c.dealings[m.Subject-1]; dealing != nil && dealing.digest == m.Digest && !dealing.accusers.Contains(m.Sender) {
			dealing.accusers, c.isSelected = dealing.accusers.With(m.Sender), false
		}
	case TypeAnswer:
		if dealing := c.dealings[m.Sender-1]; dealing != nil && dealing.answers[m.Subject-1] == nil {
			dealing.answers[m.Subject-1], dealing.verdicts[m.Subject-1] = slices.Clone(m.Payload), verdictUnknown
		}
	case TypeAcknowledgement:
		if m.Sender == p.self {
			c.acknowledgedRound = max(c.acknowledgedRound, m.Round)
		}
	}
	return nil
}

// observeActivation does not verify the dealings again: at least four honest
// parties did so before they acknowledged. It checks only that each summed share
// matches the acknowledged commitments and public key.
func (p *Participant) observeActivation(c *openCeremony, entry *Entry, commitments []byte) ([]Share, error) {
	if !c.isRecipient || c.Resharing != nil && p.commitments[[32]byte(c.Resharing.PublicKeys)] != nil {
		return nil, nil
	}
	outcome := &entry.Outcome
	if sha256.Sum256(commitments) != outcome.CommitmentsDigest {
		return nil, errors.New("attachment does not match its digest")
	}
	if len(entry.PublicKeys) != c.GetKeyCount()*curve.CompressedSize || len(commitments) != c.GetKeyCount()*c.getKeyCommitmentsSize() {
		return nil, fmt.Errorf("got %d bytes of public keys and %d of commitments for %d keys", len(entry.PublicKeys), len(commitments), c.GetKeyCount())
	}
	sums := make([]edwards25519.Scalar, c.GetKeyCount())
	defer clear(sums)
	weights := c.listWeights(outcome.Dealers)
	for i, dealer := range outcome.Dealers.ListMembers() {
		if err := p.addShares(sums, c, dealer, weights[i]); err != nil {
			return nil, fmt.Errorf("dealing of %v: %w", dealer, err)
		}
	}
	keys := c.decodeGroupKeys(entry.PublicKeys, slices.Clone(commitments))
	keyShares := make([]frost.KeyShare, len(keys))
	defer clear(keyShares)
	for i := range keys {
		keyShares[i] = frost.KeyShare{PublicKey: keys[i].PublicKey, Secret: [32]byte(sums[i].Bytes())}
	}
	if err := frost.VerifyKeyShares(p.self, keys, keyShares); err != nil {
		return nil, err
	}
	if !outcome.Holders.Contains(p.self) {
		result := hashResult(entry.PublicKeys, outcome.CommitmentsDigest)
		p.lateAcknowledgements[c.ID] = p.signMessage(c, Header{Type: TypeAcknowledgement, Round: outcome.Round, Dealers: outcome.Dealers, Digest: result}, nil)
	}
	shares := make([]Share, len(keyShares))
	for i := range shares {
		shares[i], p.commitments[keys[i].PublicKey] = Share{keyShares[i], c.IsLogKey, c.getRootPrefix(i)}, keys[i].Commitments
	}
	return shares, nil
}

// addShares adds this party's shares from one dealer, times weight, to sums.
func (p *Participant) addShares(sums []edwards25519.Scalar, c *openCeremony, dealer protocol.PartyID, weight *edwards25519.Scalar) error {
	if c.dealings[dealer-1] == nil {
		return errors.New("entry was omitted")
	}
	shares, err := p.readShares(c, dealer, p.self)
	if err != nil {
		return err
	}
	defer clear(shares)
	var share edwards25519.Scalar
	defer func() { share = edwards25519.Scalar{} }()
	for i := range sums {
		if err := decodeShare(&share, shares, i); err != nil {
			return err
		}
		sums[i].MultiplyAdd(weight, &share, &sums[i])
	}
	return nil
}

// readShares returns a copy of the shares of recipient, which the caller zeroes:
// the dealer's answer if there is one, and otherwise the decrypted ciphertext.
func (p *Participant) readShares(c *openCeremony, dealer, recipient protocol.PartyID) ([]byte, error) {
	dealing := c.dealings[dealer-1]
	if answer := dealing.answers[recipient-1]; answer != nil {
		return slices.Clone(answer), nil
	}
	return c.decryptAsRecipient(p.decryptionKey, sharesDomain, dealer, recipient, dealing.Ciphertexts[recipient-1])
}

// GetPendingMessages returns the bodies of the messages that this party owes,
// given the entries so far. A message is returned, with the same bytes, until
// the log makes it unnecessary. The caller must not modify the bodies.
//
// This method creates and verifies dealings, which takes time. Call it once all
// available entries are observed, so that it skips the ceremonies that have ended.
func (p *Participant) GetPendingMessages() ([][]byte, error) {
	if p.membership.GetParty(p.self).SignerKey.Equal(p.signerKey.Public()) && !p.isListedIn(p.membership) {
		return nil, fmt.Errorf("encryption key is not that of %v in epoch %d", p.self, p.membership.Epoch)
	}
	var messages [][]byte
	for _, c := range p.open {
		owed, err := p.listOwedMessages(c)
		if err != nil {
			return nil, fmt.Errorf("ceremony %d: %w", c.ID, err)
		}
		messages = append(messages, owed...)
	}
	for _, id := range slices.Sorted(maps.Keys(p.lateAcknowledgements)) {
		messages = append(messages, p.lateAcknowledgements[id])
	}
	return messages, nil
}
