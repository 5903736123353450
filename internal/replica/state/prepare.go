package state

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// errNotAuthenticated does not say which of its two causes applies, so that it
// is the same at every replica and every time.
var errNotAuthenticated = errors.New("envelope is not signed by the current key of a known submitter")

// Prepared is an envelope with the results of the work that needs no order. It
// is immutable. Apply redoes any part that later blocks have made obsolete.
type Prepared struct {
	Envelope *protocol.Envelope
	// EffectKey is equal for governance or ceremony envelopes of which only the
	// first can have an effect. It is empty for the others.
	EffectKey string

	// For a submitter's envelope: the key that the signature was checked
	// against, if any, and whether that check passed.
	checkedKey ed25519.PublicKey
	isSigned   bool
	// getBatch builds batch with prober. Prepare calls it only for a signed envelope.
	prober    Prober
	batchOnce sync.Once
	batch     *requestBatch

	// For the other kinds: the authenticated body, or why there is none. A
	// proposal that was already decided or expired can lack its operations.
	proposal        *governance.ApprovedProposal
	ceremonyMessage *dkg.Message
	bodyErr         error
	// latestMembership is the pending or else the current membership at that check.
	latestMembership *protocol.Membership
}

// requestBatch holds what Apply needs of each request, by position.
type requestBatch struct {
	commitments [][sha256.Size]byte
	messages    []checkedMessage
	// keyNumbers has keytable.Absent for a key that was not active yet.
	keyNumbers []keytable.Number
	lookup     idLookup
	approvals  checkedApprovals
	// derivedKeys is the only field that a KindKeys envelope uses.
	derivedKeys derivedKeys
}

// checkedMessage is the result of binding a message to its request.
type checkedMessage struct {
	amount receipt.Amount // zero for an opaque message
	err    error
	// firstPayoutPosition is that of a replacement's `replaces` in the lookup, and otherwise 0.
	firstPayoutPosition int
	// beforeVersion5 is the result under the earlier rules, if that differs.
	beforeVersion5 *checkedMessage
}

func (m *checkedMessage) isReplacement() bool { return m.firstPayoutPosition != 0 }

// replacementBeforeVersion3 is the verdict of block versions 1 and 2 on a replacement.
var replacementBeforeVersion3 = checkedMessage{err: invalidMessageError{errors.New("a payout with replaces needs block version 3")}}

// privatePayoutBeforeVersion5 is the verdict of the earlier block versions on a payout of version 4.
var privatePayoutBeforeVersion5 = checkedMessage{err: errPrivatePayoutNotActive}

// Prepare verifies signatures, checks messages and reads the request ID index.
// It may run at any time before Apply, and concurrently for many envelopes.
func (m *Machine) Prepare(envelope *protocol.Envelope) *Prepared {
	return m.PrepareWith(envelope, m.log)
}

// PrepareWith is Prepare with another way to start the lookup of the request IDs.
func (m *Machine) PrepareWith(envelope *protocol.Envelope, prober Prober) *Prepared {
	return m.prepareEnvelopes([]*protocol.Envelope{envelope}, prober)[0]
}

// PrepareAll is Prepare for each of envelopes. It checks each submitter's signature by itself, but
// in the lanes of one vector computation, which takes about as long as a single check.
func (m *Machine) PrepareAll(envelopes []*protocol.Envelope) []*Prepared {
	return m.prepareEnvelopes(envelopes, m.log)
}

func (m *Machine) prepareEnvelopes(envelopes []*protocol.Envelope, prober Prober) []*Prepared {
	results := make([]*Prepared, len(envelopes))
	// signedMessages has an element for each of checked.
	var checked []*Prepared
	var signedMessages []curve.SignedMessage
	for position, envelope := range envelopes {
		prepared := &Prepared{Envelope: envelope, prober: prober}
		results[position] = prepared
		if !envelope.Kind.HasSubmitter() {
			m.parseBody(prepared)
		} else if submitter := m.getSubmitter(envelope.SubmitterID); submitter != nil {
			prepared.checkedKey = submitter.PublicKey
			checked, signedMessages = append(checked, prepared), append(signedMessages, envelope.BuildSignedMessage(m.clusterID, submitter.PublicKey))
		}
	}
	for i, isSigned := range curve.VerifySignatures(signedMessages) {
		if checked[i].isSigned = isSigned; isSigned {
			m.getBatch(checked[i])
		}
	}
	return results
}

// parseBody authenticates a governance or ceremony envelope.
func (m *Machine) parseBody(prepared *Prepared) {
	current, pending := m.GetMemberships()
	prepared.latestMembership = cmp.Or(pending, current)
	if prepared.Envelope.Kind == protocol.KindGovernance {
		isDecided := func(proposal *governance.ApprovedProposal) bool { return m.findDecision(proposal) != nil }
		prepared.proposal, prepared.bodyErr = governance.ParseBody(current, prepared.Envelope.Body, isDecided)
		if prepared.bodyErr == nil && !isDecided(prepared.proposal) {
			prepared.EffectKey = getEffectKey(prepared.proposal)
		}
		return
	}
	prepared.ceremonyMessage, prepared.bodyErr = dkg.ParseMessage(prepared.latestMembership, prepared.Envelope.Body)
	if message := prepared.ceremonyMessage; prepared.bodyErr == nil {
		prepared.EffectKey = fmt.Sprint(message.CeremonyID, message.Type, message.Sender, message.Subject, message.Round)
	}
}

// getEffectKey gives all self-revocations of one key the same result, because its holder
// can sign any number of them.
func getEffectKey(proposal *governance.ApprovedProposal) string {
	if proposal.IsSelfRevocation() {
		return fmt.Sprintf("%s %x", proposal.Operations[0].SubmitterID, proposal.Operations[0].PublicKey)
	}
	return fmt.Sprint(proposal.Digest, proposal.CanWiden())
}

func (m *Machine) getBatch(prepared *Prepared) *requestBatch {
	prepared.batchOnce.Do(func() { prepared.batch = m.prepareBatch(prepared.Envelope, prepared.prober) })
	return prepared.batch
}

func (m *Machine) prepareBatch(envelope *protocol.Envelope, prober Prober) *requestBatch {
	requests := envelope.Requests
	if envelope.Kind == protocol.KindKeys {
		return &requestBatch{derivedKeys: m.deriveMissingKeys(requests, nil)}
	}
	batch := &requestBatch{
		commitments: envelope.ListCommitments(),
		messages:    make([]checkedMessage, len(requests)),
		keyNumbers:  m.table.FindAll(len(requests), func(position int) []byte { return requests[position].KeyID }),
	}
	ids := make([][]byte, len(requests))
	for position := range requests {
		request := &requests[position]
		ids[position] = request.ID
		if len(request.Opening) == 0 {
			continue
		}
		amount, isPayout, err := receipt.CheckMessage(request.GetMessage(), request.ID, request.KeyID)
		if err != nil {
			err = invalidMessageError{err}
		}
		batch.messages[position] = checkedMessage{amount: amount, err: err}
		if err := receipt.CheckUUIDAccount(request.GetMessage()); isPayout && err != nil {
			batch.messages[position].beforeVersion5 = &checkedMessage{err: invalidMessageError{err}}
		}
		if receipt.IsPrivate(request.GetMessage()) {
			batch.messages[position].beforeVersion5 = &privatePayoutBeforeVersion5
		}
		if isPayout && receipt.IsReplacement(request.GetMessage()) {
			payout, _ := receipt.ParsePayout(request.GetMessage()) // CheckMessage has parsed it.
			batch.messages[position].firstPayoutPosition = len(ids)
			ids = append(ids, []byte(payout.Replaces))
		}
	}
	batch.lookup = startLookup(prober, envelope.Kind, ids)
	batch.approvals = m.checkApprovals(envelope, checkedApprovals{})
	return batch
}

// isSignedBy reports whether the current key of submitter, which may be nil,
// signed the envelope.
func (m *Machine) isSignedBy(prepared *Prepared, submitter *governance.Submitter) bool {
	if submitter == nil {
		return false
	}
	if submitter.PublicKey.Equal(prepared.checkedKey) {
		return prepared.isSigned
	}
	return prepared.Envelope.VerifySignature(m.clusterID, submitter.PublicKey)
}

// Admit returns an error unless the envelope is authenticated and can still have
// an outcome that is not known yet.
func (m *Machine) Admit(prepared *Prepared) error {
	prepared = m.renewPrepared(prepared)
	envelope := prepared.Envelope
	if prepared.bodyErr != nil {
		return prepared.bodyErr
	}
	if envelope.Kind.HasSubmitter() && !m.isSignedBy(prepared, m.getSubmitter(envelope.SubmitterID)) {
		return errNotAuthenticated
	}
	// Applied proposals are public and revoked keys may be stolen, so ordering
	// such envelopes would let anybody fill the block store.
	if m.FindOutcome(prepared) != nil {
		return errors.New("submitter is revoked, or proposal is already applied, rejected or expired")
	}
	// One that expired unordered would leave its submitter free to send the next.
	if proposal := prepared.proposal; proposal != nil && proposal.IsSelfRevocation() && proposal.ExpiryMS < envelope.NotAfterMS {
		return fmt.Errorf("self-revocation expires at %d ms, expected no earlier than its envelope's not_after_ms %d", proposal.ExpiryMS, envelope.NotAfterMS)
	}
	if prepared.proposal != nil {
		if err := prepared.proposal.CheckActivation(envelope.NotAfterMS); err != nil {
			return err
		}
	}
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if envelope.NotAfterMS < m.timestampMS {
		return fmt.Errorf("envelope has not_after_ms %d, which is before the block time %d", envelope.NotAfterMS, m.timestampMS)
	}
	if envelope.Kind == protocol.KindCeremony {
		return m.registry.Admit(prepared.ceremonyMessage)
	}
	return nil
}
