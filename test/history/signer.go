package history

import (
	"bytes"
	"errors"
	"fmt"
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
	jobs map[uint64]*wire.SignerJob
}

func (c *Checker) newSignerConnection(party protocol.PartyID) *signerConnection {
	return &signerConnection{checker: c, party: party, pools: make(map[uint64][]digest), jobs: make(map[uint64]*wire.SignerJob)}
}

// observeCommand must be called before the signer can receive command.
func (s *signerConnection) observeCommand(command *wire.SignerCommand) {
	if job := command.GetJob(); job != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.jobs[job.Id] = job
	}
}

// observeEvent must be called in the order in which the signer sent its events.
func (s *signerConnection) observeEvent(event *wire.SigningEvent) {
	if commitments := event.GetCommitments(); commitments != nil {
		s.observeCommitments(event.PoolId, commitments)
	} else if response := event.GetResponse(); response != nil {
		s.observeResponse(response)
	}
}

func (s *signerConnection) observeCommitments(poolID uint64, announced *wire.NonceCommitments) {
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

func (s *signerConnection) observeResponse(response *wire.SigningResponse) {
	c := s.checker
	s.mutex.Lock()
	job := s.jobs[response.JobId]
	delete(s.jobs, response.JobId)
	s.mutex.Unlock()
	if len(response.Shares) == 0 {
		c.addCount(RefusedJobs, 1)
		return
	}
	request := job.GetRequest()
	shareCount := max(1, len(request.GetIndexes()))
	if request == nil || len(response.Shares) != shareCount*frost.ShareSize {
		c.addViolation(UngatedShare, "the signer of %s sent %d bytes of shares for job %d; job is open: %t, with %d indexes",
			s.party, len(response.Shares), response.JobId, job != nil, len(request.GetIndexes()))
		return
	}
	c.addCount(Shares, shareCount)
	s.consumeNonces(request, uint64(shareCount))
	releasedAt := c.convertTime(time.Now())
	c.enqueueCheck(func() {
		if err := c.checkGate(s.party, job, releasedAt); err != nil {
			c.addViolation(UngatedShare, "the signer of %s released shares for indexes %v at size %d: %v", s.party, request.Indexes, request.Checkpoint.GetSize(), err)
		}
	})
}

func (s *signerConnection) consumeNonces(request *wire.SigningRequest, count uint64) {
	c, pool, first := s.checker, s.pools[request.PoolId], request.FirstSequence
	if first > uint64(len(pool)) || count > uint64(len(pool))-first {
		c.addViolation(ReusedNonce, "the signer of %s used %d nonces from number %d of pool %d, for which it announced %d on this connection", s.party, count, first, request.PoolId, len(pool))
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for offset, commitment := range pool[first : first+count] {
		if c.commitments[commitment] {
			c.addViolation(ReusedNonce, "the signer of %s sent a second share for nonce %d of pool %d, for indexes %v", s.party, first+uint64(offset), request.PoolId, request.Indexes)
		}
		c.commitments[commitment] = true
	}
}

// checkGate returns an error unless job justifies the shares that party released.
func (c *Checker) checkGate(party protocol.PartyID, job *wire.SignerJob, releasedAt tick) error {
	request, proven := job.Request, job.Entries
	head, err := c.verifyWireCheckpoint(request.Checkpoint)
	if err != nil {
		return err
	}
	groupSize := payoutGroupSize
	if len(request.Indexes) == 0 {
		groupSize = quorumSize
	}
	if request.Signers >= 1<<partyCount || bits.OnesCount32(request.Signers) != groupSize || request.Signers>>(party-1)&1 == 0 {
		return fmt.Errorf("the group is %07b, expected %d members with this party", request.Signers, groupSize)
	}
	if len(request.Indexes) == 0 {
		return nil
	}
	if len(proven.GetEntries()) != len(request.Indexes) || len(proven.GetAttachments()) != len(request.Indexes) {
		return fmt.Errorf("the job has %d entries and %d openings", len(proven.GetEntries()), len(proven.GetAttachments()))
	}
	remainder := multiproof{request.Indexes, proven.Entries, proven.Proof}
	if root := remainder.computeHash(0, head.size); !bytes.Equal(root, head.root[:]) || len(remainder.indexes)+len(remainder.hashes) > 0 {
		return errors.New("the multiproof does not include the entries under the checkpoint")
	}
	for position, opening := range proven.Attachments {
		entry, err := parseRequestEntry(proven.Entries[position])
		salt := opening[:min(saltSize, len(opening))]
		if err == nil {
			err = entry.checkOpening(salt, opening[len(salt):])
		}
		if err != nil {
			return fmt.Errorf("index %d: %w", request.Indexes[position], err)
		}
		c.addRelease(entry.requestID, release{c.hashContent(entry.keyID, opening[saltSize:]), releasedAt})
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
		if party := protocol.PartyID(line.Party); line.Party >= 1 && line.Party <= partyCount && c.verifier.verifyCosignature(party, body, line.Timestamp, line.Signature) {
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
	entries [][]byte
	hashes  []byte
}

// computeHash returns the hash of leaves begin to end, or nil if the proof is too short.
func (m *multiproof) computeHash(begin, end uint64) (hash []byte) {
	switch {
	case len(m.indexes) == 0 || m.indexes[0] < begin || m.indexes[0] >= end:
		if len(m.hashes) >= 32 {
			hash, m.hashes = m.hashes[:32], m.hashes[32:]
		}
	case end-begin == 1:
		hash = rfc6962.DefaultHasher.HashLeaf(m.entries[0])
		m.indexes, m.entries = m.indexes[1:], m.entries[1:]
	default:
		middle := begin + 1<<(bits.Len64(end-begin-1)-1)
		if left, right := m.computeHash(begin, middle), m.computeHash(middle, end); left != nil && right != nil {
			hash = rfc6962.DefaultHasher.HashChildren(left, right)
		}
	}
	return hash
}
