package dkg

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
)

// Resharing holds the parameters of a ceremony that deals existing keys to the next
// membership. See docs/design/membership.md.
type Resharing struct {
	ResharingHeader
	// Recipients is the identity of the next membership.
	Recipients []byte
	PublicKeys []byte
	// RootPrefixes is nil unless a key is a root. It then has, for each key, the prefix
	// of its namespace or "". A new signer reads no earlier entry that would tell it.
	RootPrefixes []string `json:",omitempty"`
}

// ResharingHeader is the part of a Resharing that has a fixed size.
type ResharingHeader struct {
	// DealersDigest is the keys digest of the current membership, and
	// CommitmentsDigest covers the keys' current commitments.
	DealersDigest, CommitmentsDigest protocol.Digest
	Holders                          protocol.PartySet
	// TotalKeyCount counts the keys of all ceremonies of the refresh, the log key too.
	TotalKeyCount uint32
}

func (r *Resharing) appendTo(entry []byte) []byte {
	builder := cryptobyte.NewBuilder(appendFields(entry, r.ResharingHeader))
	builder.AddUint16LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(r.Recipients) })
	if r.RootPrefixes != nil {
		builder.AddUint16LengthPrefixed(func(list *cryptobyte.Builder) {
			for _, prefix := range r.RootPrefixes {
				list.AddUint8LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes([]byte(prefix)) })
			}
		})
	}
	return append(builder.BytesOrPanic(), r.PublicKeys...)
}

// parseResharing does not retain input.
func parseResharing(input *cryptobyte.String, isLogKey, hasRoots bool) (*Resharing, error) {
	r := new(Resharing)
	var recipients, prefixes cryptobyte.String
	if !readFields(input, &r.ResharingHeader) || !input.ReadUint16LengthPrefixed(&recipients) || hasRoots && !input.ReadUint16LengthPrefixed(&prefixes) {
		return nil, errors.New("entry is truncated")
	}
	r.Recipients, r.PublicKeys, *input = bytes.Clone(recipients), bytes.Clone(*input), nil
	keyCount := len(r.PublicKeys) / curve.CompressedSize
	if len(r.PublicKeys)%curve.CompressedSize != 0 || keyCount == 0 || keyCount > MaxCeremonyKeys || isLogKey && keyCount > 1 {
		return nil, fmt.Errorf("got %d bytes of public keys, expected the log key or 1 to %d payout keys", len(r.PublicKeys), MaxCeremonyKeys)
	}
	for !prefixes.Empty() {
		var prefix cryptobyte.String
		if !prefixes.ReadUint8LengthPrefixed(&prefix) {
			return nil, errors.New("root prefixes are truncated")
		}
		r.RootPrefixes = append(r.RootPrefixes, string(prefix))
	}
	if hasRoots && (isLogKey || len(r.RootPrefixes) != keyCount) {
		return nil, fmt.Errorf("got %d root prefixes for %d keys, or one for the log key", len(r.RootPrefixes), keyCount)
	}
	_, err := protocol.ParseIdentity(r.Recipients)
	return r, err
}

// GetRecipients returns the membership that receives shares, given the one that deals.
func (c *Ceremony) GetRecipients(dealers *protocol.Membership) *protocol.Membership {
	if c.Resharing == nil {
		return dealers
	}
	identity, err := protocol.ParseIdentity(c.Resharing.Recipients)
	if err != nil {
		panic(fmt.Sprintf("dkg: recipients of ceremony %d: %v", c.ID, err))
	}
	return dealers.NewSuccessor(&identity.Parties)
}

// getEligibleDealers returns the parties that may deal.
func (c *Ceremony) getEligibleDealers() protocol.PartySet {
	if c.Resharing == nil {
		return protocol.AllParties
	}
	return c.Resharing.Holders
}

// getMinDealers returns a number above that of the compromised parties that the keys tolerate.
func (c *Ceremony) getMinDealers() int {
	if c.Resharing == nil {
		return protocol.Quorum
	}
	return c.GetThreshold()
}

// getCurrentCommitmentsSize returns the size of Dealing.CurrentCommitments.
func (c *Ceremony) getCurrentCommitmentsSize() int {
	if c.Resharing == nil {
		return 0
	}
	return c.GetKeyCount() * c.getKeyCommitmentsSize()
}

// verifyConstantTerms checks that each constant term is the dealer's verification share.
func (c *openCeremony) verifyConstantTerms(dealing *Dealing, dealer protocol.PartyID) error {
	if c.Resharing == nil {
		return nil
	}
	if sha256.Sum256(dealing.CurrentCommitments) != c.Resharing.CommitmentsDigest {
		return errors.New("current commitments do not match the start entry")
	}
	threshold := c.GetThreshold()
	if c.currentCommitments == nil {
		decoded := make([]edwards25519.Point, c.GetKeyCount()*threshold)
		for i := range decoded {
			if err := curve.DecodeCompressedWitness(&decoded[i], dealing.CurrentCommitments[i*curve.CompressedSize:][:curve.CompressedSize]); err != nil {
				return err
			}
		}
		c.currentCommitments = decoded
	}
	var witness, constantTerm [1]edwards25519.Point
	for keyIndex := range c.GetKeyCount() {
		if _, err := c.decodeContribution(dealing, keyIndex, witness[:], constantTerm[:]); err != nil {
			return err
		}
		if expected := curve.EvaluateCommitments(c.currentCommitments[keyIndex*threshold:][:threshold], uint8(dealer)); expected.Equal(&constantTerm[0]) != 1 {
			return fmt.Errorf("key %d: constant term is not the verification share of %v", keyIndex, dealer)
		}
	}
	return nil
}
