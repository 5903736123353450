package history

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/receipt"
)

// Call is one request with its answer.
type Call struct {
	// Request has only its RequestID if IsFetch is set.
	Request client.Request
	IsFetch bool
	// SentAt is no later than the real send, and CompletedAt no earlier than the answer.
	SentAt, CompletedAt time.Time
	Result              client.Result
}

// attempt is a Call without its message and answer.
type attempt struct {
	requestID           string
	key, content        digest
	sentAt, completedAt tick
	isFetch             bool
	// approverCount counts the genuine approvers whose approvals the call carried.
	approverCount uint8
}

// failure is a call that got no receipt.
type failure struct {
	attempt
	code client.Code
}

// acknowledgement sums up the receipts of one log index, in 24 bytes.
type acknowledgement struct {
	// entry is 0 without a receipt.
	entry, content digest
	// sentAt is never if all the receipts were fetched.
	sentAt, acknowledgedAt tick
}

const pageSize = 4096

type acknowledgementPage [pageSize]acknowledgement

// RecordOutcome records one request of the load, and its latency. It has the
// type of loadgen.Options.OnResult, and ignores the load generator's own verdict.
func (c *Checker) RecordOutcome(outcome loadgen.Outcome) {
	c.RecordCall(Call{Request: outcome.Request, SentAt: outcome.ScheduledAt, CompletedAt: outcome.CompletedAt, Result: outcome.Result})
	isMiss := outcome.Result.Receipt == nil
	if outcome.Kind == loadgen.KindConflict {
		isMiss = outcome.Result.Err == nil || outcome.Result.Err.Code != client.CodeRequestIDConflict
	}
	scheduledAt, latency := c.convertTime(outcome.ScheduledAt), outcome.CompletedAt.Sub(outcome.ScheduledAt)
	c.enqueueCheck(func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.latencies.addSample(scheduledAt, latency, isMiss)
	})
}

// RecordCall queues call for checking. The caller must not modify its receipt afterwards.
func (c *Checker) RecordCall(call Call) {
	sent := attempt{
		call.Request.RequestID, c.hashID(call.Request.KeyID), c.hashContent(call.Request.KeyID, call.Request.Message),
		c.convertTime(call.SentAt), c.convertTime(call.CompletedAt), call.IsFetch, 0,
	}
	sent.approverCount = c.countCarriedApprovers(sent.content, call.Request)
	c.recordPayment(sent.content, call.Request.Message)
	result := call.Result
	c.enqueueCheck(func() {
		if (result.Receipt == nil) == (result.Err == nil) {
			c.addViolation(InvalidReceipt, "request %q has receipt %t and error %v, expected exactly one", sent.requestID, result.Receipt != nil, result.Err)
		} else if result.Err != nil {
			c.addFailure(failure{sent, result.Err.Code})
		} else if !c.checkReceipt(sent, result.Receipt) {
			// The request was sent, so its entry is no second violation.
			c.addFailure(failure{sent, client.CodeUnavailable})
		}
	})
}

func (c *Checker) addFailure(failed failure) {
	if failed.code == client.CodeUnavailable {
		c.addCount(UnknownOutcomes, 1)
	} else {
		c.addCount(Refusals, 1)
	}
	id := c.hashID(failed.requestID)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failures[id] = append(c.failures[id], failed)
}

// checkReceipt reports whether signed is a valid receipt of sent, and if so records it.
func (c *Checker) checkReceipt(sent attempt, signed *receipt.Receipt) bool {
	if err := c.verifyReceipt(signed); err != nil {
		c.addViolation(InvalidReceipt, "request %q at index %d: %v", sent.requestID, signed.Proof.Index, err)
		return false
	}
	content := c.hashContent(signed.KeyID, signed.Message)
	if signed.RequestID != sent.requestID || !sent.isFetch && content != sent.content {
		c.addViolation(MismatchedReceipt, "request %q got a receipt for request %q with key %q at index %d; equal key and message: %t",
			sent.requestID, signed.RequestID, signed.KeyID, signed.Proof.Index, content == sent.content)
		return false
	}
	if sent.isFetch {
		sent.sentAt = never
		c.addCount(FetchedReceipts, 1)
	} else {
		c.addCount(Receipts, 1)
	}
	c.addAcknowledgement(signed, acknowledgement{c.hashEntry(signed.Entry), content, sent.sentAt, sent.completedAt})
	return true
}

func (c *Checker) hashEntry(entry []byte) digest { return max(1, c.hashBytes(entry)) }

func (c *Checker) verifyInclusion(entry []byte, inclusion receipt.Proof) error {
	head := c.observeNote(inclusion.Checkpoint, "a receipt")
	if head.err != nil {
		return head.err
	}
	path := make([][]byte, len(inclusion.Hashes))
	for level := range path {
		path[level] = inclusion.Hashes[level][:]
	}
	hasher := rfc6962.DefaultHasher
	if err := proof.VerifyInclusion(hasher, inclusion.Index, head.size, hasher.HashLeaf(entry), path, head.root[:]); err != nil {
		return fmt.Errorf("inclusion at size %d: %w", head.size, err)
	}
	return nil
}

func (c *Checker) verifyReceipt(signed *receipt.Receipt) error {
	if err := c.verifyInclusion(signed.Entry, signed.Proof); err != nil {
		return err
	}
	entry, err := parseRequestEntry(signed.Entry)
	if err != nil {
		return err
	}
	if entry.requestID != signed.RequestID || entry.keyID != signed.KeyID {
		return fmt.Errorf("entry has request %q and key %q, the receipt %q and %q", entry.requestID, entry.keyID, signed.RequestID, signed.KeyID)
	}
	if err := entry.checkOpening(signed.Salt, signed.Message); err != nil {
		return err
	}
	if !ed25519.Verify(entry.publicKey[:], signed.Message, signed.Signature) {
		return errors.New("the signature does not verify under the entry's public key")
	}
	return nil
}

func (c *Checker) addAcknowledgement(signed *receipt.Receipt, current acknowledgement) {
	index := signed.Proof.Index
	noncePoint, signature := c.hashBytes(signed.Signature[:32]), c.hashPair(current.entry, c.hashBytes(signed.Signature))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastAcknowledgedID = signed.RequestID
	// One signature may be delivered twice for its entry.
	if first, isKnown := c.signatures[noncePoint]; !isKnown {
		c.signatures[noncePoint] = signature
	} else if first != signature {
		c.addViolation(RepeatedNoncePoint, "nonce point %x of request %q at index %d is also in another signature", signed.Signature[:32], signed.RequestID, index)
	}
	c.addAcknowledgedEntry(signed.RequestID, index, current)
}

// addAcknowledgedEntry requires c.mutex.
func (c *Checker) addAcknowledgedEntry(requestID string, index uint64, current acknowledgement) {
	id := c.hashID(requestID)
	if first, isKnown := c.indexes[id]; !isKnown {
		c.indexes[id] = index
	} else if first != index {
		c.addViolation(DuplicateID, "request %q is acknowledged at indexes %d and %d", requestID, first, index)
	}
	if c.pages[index/pageSize] == nil {
		c.pages[index/pageSize] = new(acknowledgementPage)
	}
	switch stored := &c.pages[index/pageSize][index%pageSize]; stored.entry {
	case 0:
		*stored = current
	case current.entry:
		stored.sentAt, stored.acknowledgedAt = min(stored.sentAt, current.sentAt), min(stored.acknowledgedAt, current.acknowledgedAt)
	default:
		c.addViolation(ForkedLog, "index %d has a receipt of request %q and one of another entry", index, requestID)
	}
}

// getAcknowledgement requires c.mutex.
func (c *Checker) getAcknowledgement(index uint64) acknowledgement {
	if page := c.pages[index/pageSize]; page != nil {
		return page[index%pageSize]
	}
	return acknowledgement{}
}
