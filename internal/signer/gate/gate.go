// Package gate decides what a signer signs, and is the only code in a signer that
// computes a share. Every message that it signs comes from the log: the opening
// of a request entry's commitment, or the body of a cosigned checkpoint. It
// trusts only the membership that the signer has proven from the genesis.
package gate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/signer/nonce"
	"github.com/purlane/custody/internal/signer/share"
	"github.com/purlane/custody/internal/tlog/treehash"
	"github.com/purlane/custody/receipt"
)

const publicKeySize = 32

// ErrNoShare is normal just after an activation, which a signer learns of later
// than a coordinator.
var ErrNoShare = errors.New("no share")

// Gate is safe for concurrent use.
type Gate struct {
	self   protocol.PartyID
	log    *LogVerifier
	shares *share.Store
	// derivedKeys holds only what the gate has computed itself.
	derivedKeys derive.Cache
}

// New returns the gate of party self.
func New(self protocol.PartyID, log *LogVerifier, shares *share.Store) *Gate {
	return &Gate{self: self, log: log, shares: shares}
}

// Job is a checked signing package. It holds no secret, and is not authorized.
type Job struct {
	kind    wire.Job_Kind
	signers protocol.PartySet
	// commitmentSums is the package of KIND_CHECKPOINT.
	commitmentSums []byte
	// These have an element for each item of KIND_PAYOUTS.
	nonceOffsets []uint32
	publicKeys   [][publicKeySize]byte
	messages     [][]byte
	prepared     []frost.PreparedShare
}

// IsCheckpoint reports whether the job is for the log key.
func (j *Job) IsCheckpoint() bool { return j.kind == wire.Job_KIND_CHECKPOINT }

// PrepareJobs does the work that needs neither the log nor a secret. It returns a job or an error for each request.
func (g *Gate) PrepareJobs(requests ...*wire.SignerJob) ([]*Job, []error) {
	jobs, errs := make([]*Job, len(requests)), make([]error, len(requests))
	packages := make([]*frost.Package, len(requests))
	for i, request := range requests {
		if jobs[i], errs[i] = g.decodeJob(request); errs[i] == nil && !jobs[i].IsCheckpoint() {
			packages[i] = &frost.Package{Signers: jobs[i].signers, Points: request.SigningPackage, PublicKeys: jobs[i].publicKeys, Messages: jobs[i].messages}
		}
	}
	for i, prepared := range g.preparePackages(packages, errs, frost.PrepareShares) {
		if errs[i] != nil {
			jobs[i] = nil
		} else {
			jobs[i].prepared = prepared
		}
	}
	return jobs, errs
}

// preparePackages skips the nil packages, and sets errs for the invalid ones. It checks them
// together, and only after a failure one at a time, so that no job is refused for another's fault.
func (g *Gate) preparePackages(
	packages []*frost.Package, errs []error, prepare func(protocol.PartyID, ...frost.Package) ([][]frost.PreparedShare, error),
) [][]frost.PreparedShare {
	results := make([][]frost.PreparedShare, len(packages))
	var present []frost.Package
	var indexes []int
	for i, p := range packages {
		if p != nil {
			present, indexes = append(present, *p), append(indexes, i)
		}
	}
	if len(present) > 1 {
		if together, err := prepare(g.self, present...); err == nil {
			for k, i := range indexes {
				results[i] = together[k]
			}
			return results
		}
	}
	for _, i := range indexes {
		var alone [][]frost.PreparedShare
		if alone, errs[i] = prepare(g.self, *packages[i]); errs[i] == nil {
			results[i] = alone[0]
		}
	}
	return results
}

// decodeJob checks all of request but its signing package.
func (g *Gate) decodeJob(request *wire.SignerJob) (*Job, error) {
	job := &Job{kind: request.Kind, signers: protocol.PartySet(request.Signers)}
	var threshold int
	switch request.Kind {
	case wire.Job_KIND_PAYOUTS:
		threshold = protocol.PayoutThreshold
	case wire.Job_KIND_CHECKPOINT:
		threshold = protocol.LogThreshold
	default:
		return nil, fmt.Errorf("job has kind %v, which is not signed", request.Kind)
	}
	if request.Signers > uint32(protocol.AllParties) || job.signers.Count() != threshold || !job.signers.Contains(g.self) {
		return nil, fmt.Errorf("signers is %#b, expected %d parties including %s", request.Signers, threshold, g.self)
	}
	if request.Kind == wire.Job_KIND_CHECKPOINT {
		job.commitmentSums = request.SigningPackage
		return job, nil
	}

	itemCount := len(request.NonceOffsets)
	if len(request.Messages) != itemCount || len(request.PublicKeys) != itemCount*publicKeySize {
		return nil, fmt.Errorf("got %d messages and %d bytes of public keys for %d items", len(request.Messages), len(request.PublicKeys), itemCount)
	}
	if err := checkOffsets(request.NonceOffsets, int(request.Nonces.GetCount())); err != nil {
		return nil, err
	}
	job.nonceOffsets, job.messages, job.publicKeys = request.NonceOffsets, request.Messages, make([][publicKeySize]byte, itemCount)
	for i := range job.publicKeys {
		job.publicKeys[i] = [publicKeySize]byte(request.PublicKeys[i*publicKeySize:])
	}
	return job, nil
}

// checkOffsets ensures that there is an item, and that each has its own nonce.
func checkOffsets(offsets []uint32, nonceCount int) error {
	if len(offsets) == 0 {
		return errors.New("nonce_offsets is empty")
	}
	for i, offset := range offsets {
		if offset >= uint32(nonceCount) || i > 0 && offset <= offsets[i-1] {
			return fmt.Errorf("nonce offset %d is not ascending or not below %d", offset, nonceCount)
		}
	}
	return nil
}

// SignJob returns a share for each item that evidence names, or no share. All of
// batch is erased when it returns.
func (g *Gate) SignJob(job *Job, evidence *wire.JobEvidence, batch *nonce.Batch) ([]byte, error) {
	if job.IsCheckpoint() {
		shares, errs := g.SignCheckpoints(CheckpointJob{job, evidence.Checkpoint, batch})
		return shares[0], errs[0]
	}
	return batch.UseNonces(func(nonces []*frost.Nonce) ([]byte, error) { return g.signPayouts(job, evidence, nonces) })
}

func (g *Gate) signPayouts(job *Job, evidence *wire.JobEvidence, nonces []*frost.Nonce) ([]byte, error) {
	itemCount := len(evidence.NonceOffsets)
	if err := checkOffsets(evidence.NonceOffsets, len(nonces)); err != nil {
		return nil, err
	}
	// A salt of another size would move bytes into or out of the message under
	// the same commitment.
	if len(evidence.Indexes) != itemCount || len(evidence.Salts) != itemCount*protocol.SaltSize {
		return nil, fmt.Errorf("got %d indexes and %d bytes of salts for %d items", len(evidence.Indexes), len(evidence.Salts), itemCount)
	}
	if err := g.log.VerifyInclusion(evidence.Checkpoint, evidence.Indexes, evidence.Entries, evidence.Proof); err != nil {
		return nil, err
	}
	items := make([]int, itemCount)
	for i, offset := range evidence.NonceOffsets {
		var found bool
		if items[i], found = slices.BinarySearch(job.nonceOffsets, offset); !found {
			return nil, fmt.Errorf("the job has no item with nonce offset %d", offset)
		}
	}
	commitments := treehash.ComputeCommitments(itemCount, func(i int) (salt, message []byte) {
		return evidence.Salts[i*protocol.SaltSize:][:protocol.SaltSize], job.messages[items[i]]
	})
	keys := newKeySelection(g.shares, itemCount)
	for i, item := range items {
		keyID, err := authorizePayout(evidence.Entries[i], &commitments[i], &job.publicKeys[item], job.messages[item])
		if err == nil {
			err = keys.addKey(keyID, &job.publicKeys[item])
		}
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", evidence.Indexes[i], err)
		}
	}
	secrets, err := keys.verifyDerivations(&g.derivedKeys)
	if err != nil {
		return nil, err
	}
	inputs := make([]frost.ShareInput, itemCount)
	for i, offset := range evidence.NonceOffsets {
		inputs[i] = frost.ShareInput{Prepared: &job.prepared[items[i]], Secret: secrets[i].secret, Tweak: secrets[i].tweak, Nonce: nonces[offset]}
	}
	return frost.AppendShares(nil, inputs)
}

// authorizePayout returns the logged key ID if loggedEntry is a request to sign message with
// publicKey. commitment is that of message, under the salt of the evidence.
func authorizePayout(loggedEntry []byte, commitment *[32]byte, publicKey *[publicKeySize]byte, message []byte) (keyID []byte, err error) {
	entry, err := receipt.ParseRequestEntry(loggedEntry) // It accepts type 1 only.
	switch {
	case err != nil:
		return nil, fmt.Errorf("not a request: %w", err)
	case entry.PublicKey != *publicKey:
		return nil, errors.New("its public key is not the job's")
	case len(message) == 0 || *commitment != entry.Commitment:
		return nil, errors.New("its commitment does not match the salt and the job's message")
	}
	return entry.KeyID, nil
}

// CheckpointJob is a job for the log key, with its evidence and its nonce.
type CheckpointJob struct {
	Job        *Job
	Checkpoint *wire.Checkpoint
	Nonces     *nonce.Batch
}

// SignCheckpoints is SignJob for each of jobs. They share only the arithmetic on their public values.
func (g *Gate) SignCheckpoints(jobs ...CheckpointJob) (shares [][]byte, errs []error) {
	shares, errs = make([][]byte, len(jobs)), make([]error, len(jobs))
	publicKey, secret := g.shares.FindLogSecret()
	packages := make([]*frost.Package, len(jobs))
	for i, signed := range jobs {
		head, err := g.log.verifyCheckpoint(signed.Checkpoint)
		switch {
		case err != nil:
			errs[i] = err
		case secret == nil:
			errs[i] = fmt.Errorf("%w of the log key", ErrNoShare)
		default:
			packages[i] = &frost.Package{
				Signers: signed.Job.signers, Points: signed.Job.commitmentSums, PublicKeys: [][publicKeySize]byte{publicKey}, Messages: [][]byte{head.Body()},
			}
		}
	}
	for i, prepared := range g.preparePackages(packages, errs, frost.PrepareSharesFromSums) {
		shares[i], errs[i] = jobs[i].Nonces.UseNonces(func(nonces []*frost.Nonce) ([]byte, error) {
			if len(nonces) != 1 {
				return nil, fmt.Errorf("got %d nonces for a checkpoint, expected 1", len(nonces))
			}
			if errs[i] != nil {
				return nil, errs[i]
			}
			return prepared[0].AppendShare(nil, secret, nonces[0])
		})
	}
	return shares, errs
}
