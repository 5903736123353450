package client

import (
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// A behavior rewrites an honest response, or returns false to drop it.
type behavior func(*wire.ClientResponse) bool

// fakeParty is the replica and signer behind one connection.
type fakeParty struct {
	cluster     *fakeCluster
	id          protocol.PartyID
	conn        *transport.Conn
	submissions map[uint64]*appliedEnvelope
	// nonces is indexed by sequence number.
	nonces []frost.Nonce
	// poolDepth is the number of unused nonces.
	poolDepth       int
	requestedDepth  uint32
	repetitionCount int
	// waiting has the submissions that wait for the archive, oldest first.
	waiting []*wire.Submit
}

func (p *fakeParty) serveRequests() {
	for {
		request := new(wire.ClientRequest)
		if p.conn.Receive(request) != nil {
			return
		}
		if p.waitForArchive(request) {
			continue
		}
		switch body := request.Body.(type) {
		case *wire.ClientRequest_Ping:
			p.sendResponse(&wire.ClientResponse{Body: &wire.ClientResponse_Pong{Pong: &wire.Pong{CaughtUp: true, Readiness: p.cluster.readiness[p.id-1].Load()}}})
		case *wire.ClientRequest_PoolDepth:
			p.setPoolDepth(body.PoolDepth)
		case *wire.ClientRequest_KeyQuery:
			p.sendResponse(&wire.ClientResponse{Body: &wire.ClientResponse_Keys{Keys: listKeys(body.KeyQuery)}})
		case *wire.ClientRequest_Submit:
			p.sendResponse(&wire.ClientResponse{Body: &wire.ClientResponse_Outcome{Outcome: p.orderEnvelope(body.Submit)}})
		case *wire.ClientRequest_Job:
			result := p.runJob(body.Job)
			result.SessionId = body.Job.SessionId
			p.sendResponse(&wire.ClientResponse{Body: &wire.ClientResponse_Result{Result: result}})
			p.addNonces(body.Job.CountNonces())
		}
	}
}

func (p *fakeParty) sendResponse(response *wire.ClientResponse) {
	p.cluster.mutex.Lock()
	behave := p.cluster.behaviors[p.id-1]
	p.cluster.mutex.Unlock()
	response = proto.CloneOf(response)
	if behave == nil || behave(response) {
		p.conn.Send(response)
	}
}

// setPoolDepth adds the nonces of one job if the pool has fewer than depth.
func (p *fakeParty) setPoolDepth(depth uint32) {
	if limit := len(p.nonces) + 1024; int(depth) > limit {
		p.cluster.t.Errorf("%s is asked for a depth of %d, expected at most %d", p.id, depth, limit)
	}
	if depth > p.cluster.maxPoolDepth.Load() {
		p.cluster.maxPoolDepth.Store(depth)
	}
	if depth == p.requestedDepth {
		p.repetitionCount++
	}
	p.requestedDepth = depth
	if p.poolDepth < int(depth) && (p.repetitionCount > 1 || !p.cluster.isShortOfNonces.Load()) {
		p.poolDepth += wire.BaseSigningItems
		p.addNonces(wire.BaseSigningItems)
	}
}

// firstNonces holds the first nonces of each party. Every connection gets a copy of the
// same ones, since generating them would take a third of the tests' CPU time.
var firstNonces [protocol.PartyCount]struct {
	once        sync.Once
	nonces      [wire.BaseSigningItems]frost.Nonce
	commitments []byte
}

func (p *fakeParty) generateNonces(count int) (nonces []frost.Nonce, commitments []byte) {
	first := &firstNonces[p.id-1]
	if len(p.nonces) == 0 && count == len(first.nonces) {
		first.once.Do(func() { first.commitments = frosttest.GenerateNonces(new([32]byte), first.nonces[:]) })
		return first.nonces[:], first.commitments
	}
	nonces = make([]frost.Nonce, count)
	return nonces, frosttest.GenerateNonces(new([32]byte), nonces)
}

func (p *fakeParty) addNonces(count int) {
	added := &wire.NonceCommitments{PoolId: 1, FirstSequence: uint64(len(p.nonces))}
	nonces, commitments := p.generateNonces(count)
	p.nonces, added.Commitments = append(p.nonces, nonces...), commitments
	p.sendResponse(&wire.ClientResponse{Body: &wire.ClientResponse_Commitments{Commitments: added}})
}

func listKeys(query *wire.KeyQuery) *wire.KeyList {
	list := new(wire.KeyList)
	if query.ListsGrantedKeys {
		list.GrantedKeyIds = []string{testKeyID}
	}
	if query.AcceptsNamespaces && slices.ContainsFunc(query.KeyIds, func(keyID string) bool { return strings.HasPrefix(keyID, testPrefix) }) {
		list.Namespaces = []*wire.Key{{KeyId: testPrefix + "*", PublicKey: testGroupKey.PublicKey[:], Commitments: testGroupKey.Commitments, Holders: uint32(protocol.AllParties)}}
	}
	for _, keyID := range query.KeyIds {
		if key := map[string]*frost.GroupKey{testKeyID: testGroupKey, frozenKeyID: testGroupKey, "": testLogKey}[keyID]; key != nil {
			list.Keys = append(list.Keys, &wire.Key{KeyId: keyID, PublicKey: key.PublicKey[:], Commitments: key.Commitments, Holders: uint32(protocol.AllParties)})
		}
	}
	return list
}

func (p *fakeParty) orderEnvelope(submit *wire.Submit) *wire.Outcome {
	c := p.cluster
	envelope := assert.RequireValue(protocol.ParseFrame(submit.Envelope))
	if !envelope.VerifySignature(c.identities.Genesis.ClusterID(), p.conn.GetPeerKey()) || !envelope.IsValidAt(uint64(time.Now().UnixMilli())) {
		c.t.Errorf("envelope is expired or not signed by the TLS key")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	applied := c.applyEnvelope(envelope)
	p.submissions[submit.SubmissionId] = applied
	return &wire.Outcome{SubmissionId: submit.SubmissionId, Refusals: applied.refusals, TreeSize: applied.checkpoint.Size, TreeRoot: applied.checkpoint.Root}
}

// collectEvidence returns the job's result without shares.
func (p *fakeParty) collectEvidence(job *wire.Job) *wire.JobResult {
	c, applied := p.cluster, p.submissions[job.SubmissionId]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if applied != nil && applied.envelope.Kind == protocol.KindLookups {
		for _, position := range job.Positions {
			c.lookupItems[jobItem{job.Kind, job.SubmissionId, position}] = true
		}
	}
	switch {
	case job.Checkpoint != nil:
		return &wire.JobResult{Checkpoint: job.Checkpoint}
	case applied == nil || c.skipsOutcomeHeads && job.Kind == wire.Job_KIND_CHECKPOINT:
		return &wire.JobResult{Refusal: "no cosigned tree head"}
	case !c.skipsOutcomeHeads:
		return c.proveEntries(applied, job.Positions, applied.checkpoint)
	}
	c.requests = append(c.requests, loggedRequest{entry: []byte("later entry")})
	return c.proveEntries(applied, job.Positions, c.cosignTree())
}

func (p *fakeParty) runJob(job *wire.Job) *wire.JobResult {
	if job.Kind == wire.Job_KIND_PAYOUTS && len(job.SigningPackage) == 0 {
		return &wire.JobResult{Refusal: "no signing package"}
	}
	result := p.collectEvidence(job)
	if result.Refusal != "" || job.Kind == wire.Job_KIND_READ {
		return result
	}
	signers, nonces := protocol.PartySet(job.Signers), p.nonces[job.FirstSequence:]
	if job.Kind == wire.Job_KIND_CHECKPOINT {
		head := receipt.Checkpoint{Origin: p.cluster.identities.Genesis.Origin, Size: result.Checkpoint.Size, Root: [32]byte(result.Checkpoint.Root)}
		prepared := assert.RequireValue(frost.PrepareSharesFromSums(p.id, frost.Package{Signers: signers, Points: job.SigningPackage, PublicKeys: [][32]byte{testLogKey.PublicKey}, Messages: [][]byte{head.Body()}}))[0][0]
		result.Shares = assert.RequireValue(prepared.AppendShare(nil, &testLogShares[p.id-1].Secret, &nonces[0]))
		return result
	}
	if len(job.Messages) > 0 {
		result.Messages = job.Messages
	}
	if len(job.SigningPackage) < len(job.Positions)*frost.PackageItemSize {
		job.SigningPackage = curve.ExpandEncodings(job.SigningPackage)
	}
	var keys []derive.Key
	var publicKeys [][32]byte
	var loggedNonces []frost.Nonce
	var signingPackage []byte
	for i, position := range job.Positions {
		if index, isLogged := p.submissions[job.SubmissionId].indexes[position]; isLogged {
			p.cluster.mutex.Lock()
			key := p.cluster.computeKey([]byte(p.cluster.requests[index].keyID))
			p.cluster.mutex.Unlock()
			keys, publicKeys, loggedNonces = append(keys, key), append(publicKeys, key.PublicKey), append(loggedNonces, nonces[i])
			signingPackage = append(signingPackage, job.SigningPackage[i*frost.PackageItemSize:][:frost.PackageItemSize]...)
		}
	}
	clear(nonces[:len(job.Positions)]) // AppendShares refuses a nonce that is named again.
	for i, prepared := range assert.RequireValue(frost.PrepareShares(p.id, frost.Package{Signers: signers, Points: signingPackage, PublicKeys: publicKeys, Messages: result.Messages[:len(keys)]}))[0] {
		result.Shares = assert.RequireValue(frost.AppendShares(result.Shares, []frost.ShareInput{{Prepared: &prepared, Secret: &testShares[p.id-1].Secret, Tweak: &keys[i].Tweak, Nonce: &loggedNonces[i]}}))
	}
	result.Messages = nil
	return result
}
