package dkg

import (
	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// MaxCeremonyKeys lets a dealing fit one envelope, and the key IDs one entry.
	MaxCeremonyKeys = 1000
	// MaxOpenCeremonies bounds the dealings that a signer holds in memory.
	MaxOpenCeremonies = 4

	// maxAccusers is the number of complaints that a dealer may answer. One more
	// includes an honest accuser, and so proves that the dealer cheated.
	maxAccusers = protocol.MaxFaulty

	formatVersion = 1
	// rootStartVersion is that of a start entry that names a root key. A program that does
	// not know roots cannot parse it, and so never takes a root for a payout key.
	rootStartVersion = 2
)

// Ceremony holds the parameters of one run of the protocol, from its start entry.
type Ceremony struct {
	ID uint64
	// Epoch is 0 for key generation, and otherwise the epoch of the recipients.
	Epoch    uint32
	IsLogKey bool
	// KeyIDs is empty for the log key and in a resharing. It has PREFIX* for the root of a namespace.
	KeyIDs []string
	// Resharing is nil for key generation.
	Resharing *Resharing `json:",omitempty"`
	// Context is a hash of the dealers' keys and the start entry. Every signature,
	// proof and ciphertext of the ceremony is bound to it.
	Context protocol.Digest
}

// GetKeyCount returns the number of keys that the ceremony deals.
func (c *Ceremony) GetKeyCount() int {
	if c.IsLogKey {
		return 1
	}
	if c.Resharing != nil {
		return len(c.Resharing.PublicKeys) / curve.CompressedSize
	}
	return len(c.KeyIDs)
}

// getRootPrefix returns the prefix of the namespace whose root is the key at index, or "".
func (c *Ceremony) getRootPrefix(index int) string {
	if c.Resharing != nil && c.Resharing.RootPrefixes != nil {
		return c.Resharing.RootPrefixes[index]
	}
	if index < len(c.KeyIDs) {
		if prefix, isRoot := protocol.CutNamespace(c.KeyIDs[index]); isRoot {
			return prefix
		}
	}
	return ""
}

func (c *Ceremony) getStartVersion() uint8 {
	for index := range c.GetKeyCount() {
		if c.getRootPrefix(index) != "" {
			return rootStartVersion
		}
	}
	return formatVersion
}

// GetThreshold returns the number of shares that a signature needs.
func (c *Ceremony) GetThreshold() int {
	if c.IsLogKey {
		return protocol.LogThreshold
	}
	return protocol.PayoutThreshold
}

// getRequiredHolders returns the number of acknowledgements that activate the
// keys: enough to leave a threshold of honest holders.
func (c *Ceremony) getRequiredHolders() int {
	if c.Resharing != nil {
		return protocol.PartyCount
	}
	return c.GetThreshold() + protocol.MaxFaulty
}

// getSharesSize returns the size of one party's shares of all keys.
func (c *Ceremony) getSharesSize() int { return c.GetKeyCount() * curve.ScalarSize }

// getKeyCommitmentsSize returns the size of one frost.GroupKey's Commitments.
func (c *Ceremony) getKeyCommitmentsSize() int { return c.GetThreshold() * curve.CompressedSize }

func (c *Ceremony) getSeedCiphertextSize() int {
	if c.Resharing != nil {
		return 0
	}
	return seedSize + hpkeOverhead
}

// getPayloadSize returns the only valid payload size for a message of the given
// type. For a dealing, it fixes the number of commitments of every key.
func (c *Ceremony) getPayloadSize(messageType EntryType) int {
	switch messageType {
	case TypeDealing:
		return c.GetKeyCount()*c.getContributionSize() + protocol.PartyCount*(c.getSharesSize()+hpkeOverhead) + c.getSeedCiphertextSize() + c.getCurrentCommitmentsSize()
	case TypeAnswer:
		return c.getSharesSize()
	case TypeAcknowledgement:
		return keyCountSize + c.GetKeyCount()*(curve.CompressedSize+c.getKeyCommitmentsSize())
	default:
		return 0
	}
}
