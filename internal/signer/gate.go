package signer

import (
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// errNoShare is normal just after an activation, which a signer learns of later
// than a coordinator.
var errNoShare = errors.New("no share")

// workspace is the locked memory of one worker.
type workspace struct {
	nonces       [wire.MaxSigningItems]frost.Nonce
	shares       [wire.MaxSigningItems]frost.KeyShare
	entropyState [32]byte
}

// gate decides what is signed. Every message that it signs comes from the log:
// the opening of an entry's commitment, or the body of a cosigned checkpoint.
type gate struct {
	self   protocol.PartyID
	log    *logVerifier
	shares *shareStore
}

// signJob returns the signature shares for all of the job's items, or for none.
// The job's nonces are in space, and are zero when signJob returns.
func (g *gate) signJob(job *wire.SignerJob, space *workspace) ([]byte, error) {
	request := job.Request
	nonces, shares := space.nonces[:request.CountNonces()], space.shares[:request.CountNonces()]
	defer clear(nonces)
	defer clear(shares)

	if job.RelayError != "" {
		return nil, fmt.Errorf("relay: %s", job.RelayError)
	}
	authorize, threshold := g.authorizePayouts, protocol.PayoutThreshold
	if len(request.Indexes) == 0 {
		authorize, threshold = g.authorizeCheckpoint, protocol.LogThreshold
	}
	signers := protocol.PartySet(request.Signers)
	if request.Signers > uint32(protocol.AllParties) || signers.Count() != threshold || !signers.Contains(g.self) {
		return nil, fmt.Errorf("signers is %#b, expected %d parties including %s", request.Signers, threshold, g.self)
	}
	items, err := authorize(job, shares)
	if err != nil {
		return nil, err
	}
	return frost.Sign(g.self, signers, request.SigningPackage, items, nonces)
}

// authorizePayouts returns the logged messages with their keys' shares, which it
// loads into shares.
func (g *gate) authorizePayouts(job *wire.SignerJob, shares []frost.KeyShare) ([]frost.SignItem, error) {
	indexes := job.Request.Indexes
	if err := g.log.verifyInclusion(job.Request.Checkpoint, indexes, job.Entries); err != nil {
		return nil, err
	}
	items := make([]frost.SignItem, len(indexes))
	for i, index := range indexes {
		entry, err := receipt.ParseRequestEntry(job.Entries.Entries[i]) // It accepts type 1 only.
		if err != nil {
			return nil, fmt.Errorf("entry %d is not a request: %w", index, err)
		}
		// The signer, not the relay, splits the opening. A shorter salt would
		// move its last bytes into the message under the same commitment.
		opening := job.Entries.Attachments[i]
		if len(opening) <= protocol.SaltSize {
			return nil, fmt.Errorf("opening of entry %d has %d bytes, expected a %d-byte salt and a message", index, len(opening), protocol.SaltSize)
		}
		salt, message := opening[:protocol.SaltSize], opening[protocol.SaltSize:]
		if receipt.ComputeCommitment(salt, message) != entry.Commitment {
			return nil, fmt.Errorf("opening of entry %d does not match its commitment", index)
		}
		shares[i].PublicKey = entry.PublicKey
		items[i] = frost.SignItem{Share: &shares[i], Message: message}
	}
	if missing := g.shares.loadPayoutShares(shares); missing >= 0 {
		return nil, fmt.Errorf("%w of the key of entry %d", errNoShare, indexes[missing])
	}
	return items, nil
}

// authorizeCheckpoint returns the checkpoint's body with the log key's share,
// which it loads into shares.
func (g *gate) authorizeCheckpoint(job *wire.SignerJob, shares []frost.KeyShare) ([]frost.SignItem, error) {
	head, err := g.log.verifyCheckpoint(job.Request.Checkpoint)
	if err != nil {
		return nil, err
	}
	if !g.shares.loadLogShare(&shares[0]) {
		return nil, fmt.Errorf("%w of the log key", errNoShare)
	}
	return []frost.SignItem{{Share: &shares[0], Message: head.Body()}}, nil
}
