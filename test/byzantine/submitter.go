package byzantine

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"log/slog"
	"sync"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// attackInterval separates the envelopes of one behaviour.
	attackInterval = 100 * time.Millisecond
	// bulkRequestCount messages of the largest size make an envelope of 256 KiB.
	bulkRequestCount = 16
	replayCount      = 3
)

// Submitter is a faulty submitter, and so a faulty coordinator of payouts. Its
// key is registered as ID, and is granted KeyID.
type Submitter struct {
	Behaviors
	Genesis   *protocol.Membership
	ID, KeyID string
	Key       ed25519.PrivateKey
	// FaultyParties do not count towards RefilledNonce.
	FaultyParties protocol.PartySet
	// LoggedRequestID is in the log, so a request with this ID is never logged.
	LoggedRequestID string
	GetLeader       func() protocol.PartyID
	// RecordRequest is called for each request that may be logged, before it is sent.
	RecordRequest func(client.Request)
	// ForgeEnvelope returns an envelope of ForgeApprovals, none of whose requestCount requests may be signed.
	ForgeEnvelope func(round int) (builder *protocol.EnvelopeBuilder, requestCount int)

	lastCallID uint64
	linkMutex  sync.Mutex // guards links and their pools
	links      [protocol.PartyCount + 1]*submitterLink
}

type submitterLink struct {
	party           protocol.PartyID
	conn            *transport.Conn
	governanceState jobGovernanceState
	// The pool's nonces from nextSequence up to endSequence are announced and unused.
	poolID, nextSequence, endSequence uint64
}

// Run attacks until ctx ends.
func (s *Submitter) Run(ctx context.Context) error {
	identity, err := transport.NewIdentity(s.Key)
	if err != nil {
		return err
	}
	var dialers sync.WaitGroup
	defer dialers.Wait()
	for _, id := range protocol.AllParties.ListMembers() {
		endpoint := transport.Endpoint{Address: s.Genesis.GetParty(id).Address, Key: s.Genesis.GetParty(id).ReplicaKey}
		dialers.Go(func() {
			identity.Maintain(ctx, endpoint, transport.LaneClient, slog.New(slog.DiscardHandler), func(conn *transport.Conn) { s.serveConnection(id, conn) })
		})
	}
	for round := 0; wait.SleepFor(ctx, attackInterval) == nil; round++ {
		if s.recordAction(SubmitToLeaderOnly) {
			// The sizes alternate around the limit of what a leader proposes without acknowledgements.
			envelope := newRefusedEnvelope(s.Genesis, s.ID, s.Key, 1+round%2*(bulkRequestCount-1))
			s.submitEnvelope(protocol.NewPartySet(s.GetLeader()), envelope, func(*submitterLink) {})
		}
		if s.recordAction(SubmitToFollowerOnly) {
			predecessor := (s.GetLeader()+protocol.PartyCount-2)%protocol.PartyCount + 1
			s.submitEnvelope(protocol.NewPartySet(predecessor), newRefusedEnvelope(s.Genesis, s.ID, s.Key, 1), func(*submitterLink) {})
		}
		if s.recordAction(ReplayCommitments) {
			s.replayCommitments()
		}
		if s.recordAction(ForgeApprovals) {
			builder, requestCount := s.ForgeEnvelope(round)
			s.requestForgedShares(signEnvelope(builder, s.Genesis, s.Key), requestCount)
		}
		if s.recordAction(SendUnloggedPackages) {
			s.sendUnloggedPackages(round%4 == 0)
		}
	}
	return nil
}

func (s *Submitter) serveConnection(id protocol.PartyID, conn *transport.Conn) {
	l := &submitterLink{party: id, conn: conn}
	s.linkMutex.Lock()
	s.links[id] = l
	s.linkMutex.Unlock()
	conn.Send(&wire.ClientRequest{Body: &wire.ClientRequest_PoolDepth{PoolDepth: SubmitterPoolDepth}})
	go func() {
		for wait.SleepFor(conn.Context(), attackInterval/10) == nil {
			s.drainPool(l)
		}
	}()
	for response := new(wire.ClientResponse); conn.Receive(response) == nil; {
		switch body := response.Body.(type) {
		case *wire.ClientResponse_Commitments:
			s.linkMutex.Lock()
			l.poolID, l.endSequence = body.Commitments.PoolId, l.endSequence+uint64(len(body.Commitments.Commitments)/frost.CommitmentSize)
			s.linkMutex.Unlock()
			if body.Commitments.FirstSequence >= SubmitterPoolDepth && !s.FaultyParties.Contains(id) {
				s.addEvents(RefilledNonce, len(body.Commitments.Commitments)/frost.CommitmentSize)
			}
		case *wire.ClientResponse_ClosedPool:
			return
		case *wire.ClientResponse_Result:
			l.governanceState.classifyResult(&s.Behaviors, body.Result)
		case *wire.ClientResponse_Outcome:
			s.countEvent(OrderedEnvelope)
		}
	}
}

// submitEnvelope opens a call at each recipient, and calls sendJobs for its link.
func (s *Submitter) submitEnvelope(recipients protocol.PartySet, envelope []byte, sendJobs func(*submitterLink)) {
	s.lastCallID++
	request := transport.Marshal(&wire.ClientRequest{Body: &wire.ClientRequest_Submit{Submit: &wire.Submit{SubmissionId: s.lastCallID, Envelope: envelope}}})
	s.linkMutex.Lock()
	defer s.linkMutex.Unlock()
	for _, id := range recipients.ListMembers() {
		if l := s.links[id]; l != nil {
			l.conn.SendFrame(request)
			sendJobs(l)
		}
	}
}

// newJob returns a job for the first positions of a call, or nil if the pool has too few nonces.
func (s *Submitter) newJob(l *submitterLink, callID uint64, positionCount int) *wire.Job {
	if l.nextSequence+uint64(positionCount) > l.endSequence {
		return nil
	}
	signers := protocol.NewPartySet(4, 5, 6, 7)
	if !signers.Contains(l.party) {
		signers = protocol.NewPartySet(1, 2, 3, 4)
	}
	job := &wire.Job{
		SessionId: callID, SubmissionId: callID, Kind: wire.Job_KIND_PAYOUTS, PoolId: l.poolID, FirstSequence: l.nextSequence,
		Signers: uint32(signers), SigningPackage: forgePackage(positionCount * frost.PackageItemSize),
	}
	for position := range uint32(positionCount) {
		job.Positions = append(job.Positions, position)
	}
	l.nextSequence += uint64(positionCount)
	return job
}

// replayCommitments has several requests logged, and asks for a share of each on the same nonce.
func (s *Submitter) replayCommitments() {
	builder := protocol.NewEnvelopeBuilder(s.ID)
	for range replayCount {
		request := client.Request{RequestID: rand.Text(), KeyID: s.KeyID, Message: []byte(rand.Text())}
		s.RecordRequest(request)
		builder.AddRequest(request.RequestID, request.KeyID, request.Message)
	}
	s.submitEnvelope(protocol.AllParties, signEnvelope(builder, s.Genesis, s.Key), func(l *submitterLink) {
		if job := s.newJob(l, s.lastCallID, 1); job != nil {
			l.governanceState.addReplayedSession(job.SessionId)
			for job.Positions[0] = range uint32(replayCount) {
				l.conn.Send(newJobRequest(job))
			}
		}
	})
}

// sendUnloggedPackages has every signer prepare a full job for requests that the
// log refuses as conflicts or, if isUnsigned, that no replica admits.
func (s *Submitter) sendUnloggedPackages(isUnsigned bool) {
	builder := protocol.NewEnvelopeBuilder(s.ID)
	for range wire.BaseSigningItems {
		builder.AddRequest(s.LoggedRequestID, s.KeyID, []byte("pay the attacker "+rand.Text()))
	}
	envelope := signEnvelope(builder, s.Genesis, s.Key)
	if isUnsigned {
		clear(envelope[len(envelope)-ed25519.SignatureSize:])
	}
	s.requestForgedShares(envelope, wire.BaseSigningItems)
}

// requestForgedShares submits envelope with an early job for its first requestCount requests, which must get no share.
func (s *Submitter) requestForgedShares(envelope []byte, requestCount int) {
	s.submitEnvelope(protocol.AllParties, envelope, func(l *submitterLink) {
		if job := s.newJob(l, s.lastCallID, requestCount); job != nil {
			l.governanceState.addForgedSession(job.SessionId)
			l.conn.Send(newJobRequest(job))
		}
	})
}

// drainPool names all announced nonces in jobs without a call.
func (s *Submitter) drainPool(l *submitterLink) {
	if !s.isEnabled(DrainPools) {
		return
	}
	s.linkMutex.Lock()
	defer s.linkMutex.Unlock()
	for job := s.newJob(l, 0, wire.BaseSigningItems); job != nil; job = s.newJob(l, 0, wire.BaseSigningItems) {
		job.SigningPackage = nil
		l.conn.Send(newJobRequest(job))
	}
}

func signEnvelope(builder *protocol.EnvelopeBuilder, membership *protocol.Membership, key ed25519.PrivateKey) []byte {
	return builder.Sign(membership.ClusterID(), time.Now().Add(protocol.DefaultEnvelopeLifetime), key)
}

// newRefusedEnvelope returns an envelope of large requests for an unknown key, which yield no entry.
func newRefusedEnvelope(membership *protocol.Membership, submitterID string, key ed25519.PrivateKey, requestCount int) []byte {
	builder := protocol.NewEnvelopeBuilder(submitterID)
	for range requestCount {
		builder.AddRequest(rand.Text(), "no-such-key", make([]byte, protocol.MaxMessageSize))
	}
	return signEnvelope(builder, membership, key)
}
