package history

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// release is the first share for a request ID.
type release struct {
	content    digest
	releasedAt tick
}

// signerConnection observes the signing messages of one connection of a signer.
// Commitments, signing packages and shares are opaque to it.
type signerConnection struct {
	checker *Checker
	party   protocol.PartyID
	// pools holds each pool's commitments by sequence number. Only observeEvent uses it.
	pools map[uint64][]digest

	mutex sync.Mutex // guards jobs
	// jobs holds the unanswered jobs by ID.
	jobs map[uint64]*signerJob
}

// signerJob is a job, and the first evidence that was sent for it or nil.
type signerJob struct {
	*wire.SignerJob
	evidence *wire.JobEvidence
}

func (c *Checker) newSignerConnection(party protocol.PartyID) *signerConnection {
	return &signerConnection{checker: c, party: party, pools: make(map[uint64][]digest), jobs: make(map[uint64]*signerJob)}
}

// observeCommand must be called before the signer can receive command.
func (s *signerConnection) observeCommand(command *wire.SignerCommand) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if job := command.GetJob(); job != nil {
		s.jobs[job.Id] = &signerJob{SignerJob: job}
	} else if evidence := command.GetEvidence(); evidence != nil {
		if job := s.jobs[evidence.JobId]; job != nil && job.evidence == nil {
			job.evidence = evidence
		}
	}
}

// observeEvent must be called in the order in which the signer sent its events.
func (s *signerConnection) observeEvent(event *wire.SignerEvent) {
	if commitments := event.GetCommitments(); commitments != nil {
		s.observeCommitments(commitments)
	} else if result := event.GetResult(); result != nil {
		s.observeResult(result)
	}
}

func (s *signerConnection) observeCommitments(announced *wire.NonceCommitments) {
	poolID := announced.PoolId
	c, pool := s.checker, s.pools[poolID]
	if announced.FirstSequence == 0 {
		pool = nil
	}
	if announced.FirstSequence != uint64(len(pool)) || len(announced.Commitments)%frost.CommitmentSize != 0 {
		c.addViolation(InvalidResponse, "the signer of %s announced %d bytes from sequence number %d in pool %d of length %d",
			s.party, len(announced.Commitments), announced.FirstSequence, poolID, len(pool))
		return
	}
	c.addCount(Commitments, len(announced.Commitments)/frost.CommitmentSize)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for commitment := range slices.Chunk(announced.Commitments, frost.CommitmentSize) {
		hash := c.hashBytes(commitment)
		if _, isKnown := c.commitments[hash]; isKnown {
			c.addViolation(RepeatedCommitment, "the signer of %s announced commitment %x again, as number %d of pool %d", s.party, commitment, len(pool), poolID)
		} else {
			c.commitments[hash] = false
		}
		pool = append(pool, hash)
	}
	s.pools[poolID] = pool
}

func (s *signerConnection) observeResult(result *wire.SignerResult) {
	c := s.checker
	s.mutex.Lock()
	job := s.jobs[result.JobId]
	delete(s.jobs, result.JobId)
	s.mutex.Unlock()
	if len(result.Shares) == 0 {
		c.addCount(RefusedJobs, 1)
		return
	}
	if job == nil || job.evidence == nil {
		c.addViolation(UngatedShare, "the signer of %s sent shares for job %d without evidence; job is open: %t", s.party, result.JobId, job != nil)
		return
	}
	offsets := job.evidence.NonceOffsets
	if job.Kind == wire.Job_KIND_CHECKPOINT {
		offsets = []uint32{0}
	}
	if len(result.Shares) != len(offsets)*frost.ShareSize {
		c.addViolation(UngatedShare, "the signer of %s sent %d bytes of shares for job %d, whose evidence has %d items", s.party, len(result.Shares), job.Id, len(offsets))
		return
	}
	c.addCount(Shares, len(offsets))
	s.consumeNonces(job.Nonces, offsets)
	releasedAt := c.convertTime(time.Now())
	c.enqueueCheck(func() {
		if err := c.checkGate(s.party, job, releasedAt); err != nil {
			c.addViolation(UngatedShare, "the signer of %s released shares for indexes %v at size %d: %v", s.party, job.evidence.Indexes, job.evidence.Checkpoint.GetSize(), err)
		}
	})
}

func (s *signerConnection) consumeNonces(nonces *wire.NonceRange, offsets []uint32) {
	c, pool := s.checker, s.pools[nonces.GetPoolId()]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, offset := range offsets {
		sequence := nonces.GetFirstSequence() + uint64(offset)
		if offset >= nonces.GetCount() || sequence >= uint64(len(pool)) {
			c.addViolation(ReusedNonce, "the signer of %s used offset %d of the nonces {%v}; it announced %d for that pool on this connection", s.party, offset, nonces, len(pool))
			return
		}
		if c.commitments[pool[sequence]] {
			c.addViolation(ReusedNonce, "the signer of %s sent a second share for nonce %d of pool %d", s.party, sequence, nonces.PoolId)
		}
		c.commitments[pool[sequence]] = true
	}
}

// checkGate returns an error unless job justifies the shares that party released.
func (c *Checker) checkGate(party protocol.PartyID, job *signerJob, releasedAt tick) error {
	evidence := job.evidence
	head, err := c.verifyWireCheckpoint(evidence.Checkpoint)
	if err != nil {
		return err
	}
	groupSize := payoutGroupSize
	if job.Kind == wire.Job_KIND_CHECKPOINT {
		groupSize = quorumSize
	}
	if job.Signers >= 1<<partyCount || bits.OnesCount32(job.Signers) != groupSize || job.Signers>>(party-1)&1 == 0 {
		return fmt.Errorf("the group is %07b, expected %d members with this party", job.Signers, groupSize)
	}
	if job.Kind == wire.Job_KIND_CHECKPOINT {
		return nil
	}
	if count := len(evidence.NonceOffsets); len(evidence.Indexes) != count || len(evidence.Entries) != count || len(evidence.Salts) != count*saltSize ||
		len(job.Messages) != len(job.NonceOffsets) || len(job.PublicKeys) != len(job.NonceOffsets)*ed25519.PublicKeySize {
		return errors.New("the lists of the job or of its evidence differ in length")
	}
	remainder := newMultiproof(evidence)
	if root := remainder.computeHash(0, head.size); !bytes.Equal(root, head.root[:]) || len(remainder.indexes)+len(remainder.hashes) > 0 {
		return errors.New("the multiproof does not include the entries under the checkpoint")
	}
	for position, index := range evidence.Indexes {
		entry, err := parseRequestEntry(remainder.entries[index])
		if err != nil {
			return fmt.Errorf("index %d: %w", index, err)
		}
		item, found := slices.BinarySearch(job.NonceOffsets, evidence.NonceOffsets[position])
		if !found || [ed25519.PublicKeySize]byte(job.PublicKeys[item*ed25519.PublicKeySize:]) != entry.publicKey {
			return fmt.Errorf("index %d: the job has no item with the entry's public key at offset %d", index, evidence.NonceOffsets[position])
		}
		if err := entry.checkOpening(evidence.Salts[position*saltSize:][:saltSize], job.Messages[item]); err != nil {
			return fmt.Errorf("index %d: %w", index, err)
		}
		c.addRelease(entry.requestID, release{c.hashContent(entry.keyID, job.Messages[item]), releasedAt})
	}
	return nil
}

func (c *Checker) addRelease(requestID string, current release) {
	id := c.hashID(requestID)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	first, isKnown := c.releases[id]
	if isKnown && first.content != current.content {
		c.addViolation(DuplicateID, "request %q has shares for two different keys or messages", requestID)
	} else if !isKnown || current.releasedAt < first.releasedAt {
		c.releases[id] = current
	}
}

// verifyWireCheckpoint requires five distinct valid cosignatures, and records the tree head.
func (c *Checker) verifyWireCheckpoint(cosigned *wire.Checkpoint) (treeHead, error) {
	if len(cosigned.GetRoot()) != 32 {
		return treeHead{}, fmt.Errorf("the checkpoint's root has %d bytes", len(cosigned.GetRoot()))
	}
	head := treeHead{cosigned.Size, [32]byte(cosigned.Root)}
	body := c.verifier.formatBody(head)
	var cosigners protocol.PartySet
	for _, line := range cosigned.Cosignatures {
		if party := protocol.PartyID(line.Party); line.Party >= 1 && line.Party <= partyCount && c.verifier.verifyCosignature(party, body, head.size, line.Timestamp, line.Signature) {
			cosigners = cosigners.With(party)
		}
	}
	c.observeHead(head, cosigners, "a signer's job")
	if cosigners.Count() < quorumSize {
		return head, fmt.Errorf("the checkpoint has valid cosignatures of %s, expected %d parties", cosigners, quorumSize)
	}
	return head, nil
}

// multiproof is the unconsumed part of a proof: the hashes, from left to right,
// of the maximal subtrees without any of the indexes.
type multiproof struct {
	indexes []uint64
	entries map[uint64][]byte
	hashes  []byte
}

func newMultiproof(evidence *wire.JobEvidence) *multiproof {
	entries := make(map[uint64][]byte, len(evidence.Indexes))
	for position, index := range evidence.Indexes {
		entries[index] = evidence.Entries[position]
	}
	return &multiproof{slices.Sorted(maps.Keys(entries)), entries, evidence.Proof}
}

// computeHash returns the hash of leaves begin to end, or nil if the proof is too short.
func (m *multiproof) computeHash(begin, end uint64) (hash []byte) {
	switch {
	case len(m.indexes) == 0 || m.indexes[0] < begin || m.indexes[0] >= end:
		if len(m.hashes) >= 32 {
			hash, m.hashes = m.hashes[:32], m.hashes[32:]
		}
	case end-begin == 1:
		hash = rfc6962.DefaultHasher.HashLeaf(m.entries[begin])
		m.indexes = m.indexes[1:]
	default:
		middle := begin + 1<<(bits.Len64(end-begin-1)-1)
		if left, right := m.computeHash(begin, middle), m.computeHash(middle, end); left != nil && right != nil {
			hash = rfc6962.DefaultHasher.HashChildren(left, right)
		}
	}
	return hash
}
