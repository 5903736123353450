package signer_test

import (
	"context"
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
)

const (
	coordinatorID = 3
	poolID        = 11
)

// replica plays the replica of a real signer of party 1, whose shares come from
// real ceremonies. The test itself holds the nonces and shares of other parties.
type replica struct {
	*relaytest.Log
	t            *testing.T
	logKey       *frost.GroupKey
	keys         []frost.GroupKey
	conns        chan *transport.Conn
	conn         *transport.Conn
	commitments  []frost.Commitment // by sequence number
	nextSequence uint64
	isAnnounced  map[string]bool // by encoded commitment, over all pools and connections
}

func startReplica(t *testing.T) *replica {
	r := &replica{Log: relaytest.NewLog(t, 2), t: t, conns: make(chan *transport.Conn, 8), isAnnounced: make(map[string]bool)}
	r.RunCeremonies()
	for _, activation := range r.ListActivations() {
		if activation.IsLogKey {
			r.logKey = &activation.Keys[0]
		} else {
			r.keys = append(r.keys, activation.Keys...)
		}
	}
	endpoint := relaytest.ServeConnections(t, r.Secrets(1).ReplicaKey, func(conn *transport.Conn) {
		var hello wire.SignerHello
		if conn.Receive(&hello) == nil && hello.Purpose == wire.SignerHello_PURPOSE_SIGNING {
			r.conns <- conn
			<-conn.Context().Done()
			return
		}
		conn.Send(buildFeed(t, r.Log))
		for conn.Receive(new(wire.CeremonyUpdate)) == nil {
			continue
		}
	})
	relaytest.StartSigner(t, r.Cluster, 1, endpoint.Address)
	r.acceptSigner()
	return r
}

// buildFeed returns all ceremony entries of log.
func buildFeed(t *testing.T, log *relaytest.Log) *wire.CeremonyFeed {
	checkpoint, _ := log.WaitForCheckpoint(context.Background(), 0)
	indexes := log.ListCeremonyIndexes(0, checkpoint.Size)
	return &wire.CeremonyFeed{Checkpoint: checkpoint, Indexes: indexes, Entries: proveEntries(t, log, indexes, checkpoint.Size), CaughtUp: true}
}

func proveEntries(t *testing.T, log *relaytest.Log, indexes []uint64, size uint64) *wire.ProvenEntries {
	proof, err := multiproof.Build(log, indexes, size)
	if err != nil {
		t.Error(err)
	}
	proven := &wire.ProvenEntries{Proof: proof}
	records, _ := log.ReadRecords(indexes)
	for _, record := range records {
		proven.Entries = append(proven.Entries, slices.Clone(record.Entry))
		proven.Attachments = append(proven.Attachments, slices.Clone(record.Attachment))
	}
	return proven
}

func (r *replica) acceptSigner() {
	relaytest.WaitUntil(r.t, "the signer connects", func() bool { return len(r.conns) > 0 })
	r.conn = <-r.conns
	r.openPool(poolID)
}

// openPool waits for the whole pool, so that no older commitments are in flight later.
func (r *replica) openPool(id uint64) {
	r.conn.Send(&wire.SignerCommand{Coordinator: coordinatorID, Body: &wire.SignerCommand_OpenPool{OpenPool: id}})
	r.commitments, r.nextSequence = nil, 0
	for len(r.commitments) < wire.PoolCapacity {
		r.receiveEvent()
	}
}

func (r *replica) receiveEvent() *wire.SigningResponse {
	var event wire.SigningEvent
	if err := r.conn.Receive(&event); err != nil {
		r.t.Fatal(err)
	}
	commitments, err := frost.ParseCommitments(event.GetCommitments().GetCommitments())
	if err != nil {
		r.t.Fatal(err)
	}
	for encoded := range slices.Chunk(event.GetCommitments().GetCommitments(), frost.CommitmentSize) {
		if r.isAnnounced[string(encoded)] {
			r.t.Errorf("commitment %x was announced before", encoded)
		}
		r.isAnnounced[string(encoded)] = true
	}
	r.commitments = append(r.commitments, commitments...)
	return event.GetResponse()
}

func (r *replica) runJob(coordinator uint32, job *wire.SignerJob) *wire.SigningResponse {
	r.conn.Send(&wire.SignerCommand{Coordinator: coordinator, Body: &wire.SignerCommand_Job{Job: job}})
	for {
		if response := r.receiveEvent(); response != nil {
			return response
		}
	}
}

// attempt is a valid job and what completes its signatures.
type attempt struct {
	job     *wire.SignerJob
	signers protocol.PartySet
	items   []frost.Item
	session *frost.Session
	nonces  [][]frost.Nonce // of the signers after party 1
}

func (r *replica) newAttempt(signers protocol.PartySet, checkpoint *wire.Checkpoint, indexes []uint64, items []frost.Item) *attempt {
	a := &attempt{signers: signers, items: items}
	commitments := [][]frost.Commitment{r.commitments[r.nextSequence:][:len(items)]}
	for range signers.Count() - 1 {
		nonces := make([]frost.Nonce, len(items))
		parsed, _ := frost.ParseCommitments(frost.GenerateNonces(new([32]byte), nonces))
		a.nonces, commitments = append(a.nonces, nonces), append(commitments, parsed)
	}
	var err error
	if a.session, err = frost.NewSession(signers, items, commitments); err != nil {
		r.t.Fatal(err)
	}
	a.job = &wire.SignerJob{Request: &wire.SigningRequest{
		PoolId: poolID, FirstSequence: r.nextSequence, Signers: uint32(signers),
		Checkpoint: checkpoint, Indexes: indexes, SigningPackage: a.session.GetPackage(),
	}}
	if len(indexes) > 0 {
		a.job.Entries = proveEntries(r.t, r.Log, indexes, checkpoint.Size)
	}
	r.nextSequence += uint64(len(items))
	return a
}

// newPayoutAttempt logs a valid request and then last, or another valid request
// if last is nil, under a checkpoint that the signer has not seen.
func (r *replica) newPayoutAttempt(last *storage.Record) *attempt {
	items := []frost.Item{{Key: &r.keys[0], Message: []byte("pay 10 to Alice")}, {Key: &r.keys[1], Message: []byte("pay 20 to Bob")}}
	records := []storage.Record{
		relaytest.NewRequest(r.keys[0].PublicKey, items[0].Message), relaytest.NewRequest(r.keys[1].PublicKey, items[1].Message),
	}
	if last != nil {
		records[1] = *last
	}
	checkpoint := r.AppendRecords(records...)
	return r.newAttempt(protocol.NewPartySet(1, 2, 4, 7), checkpoint, []uint64{checkpoint.Size - 2, checkpoint.Size - 1}, items)
}

func (r *replica) newLogAttempt() *attempt {
	checkpoint := r.AppendRecords(storage.Record{Entry: []byte{3}})
	body := receipt.Checkpoint{Origin: r.Genesis.Origin, Size: checkpoint.Size, Root: [32]byte(checkpoint.Root)}.Body()
	return r.newAttempt(protocol.NewPartySet(1, 2, 4, 6, 7), checkpoint, nil, []frost.Item{{Key: r.logKey, Message: body}})
}

// collectShares runs the job, and returns its shares with those of the other signers.
func (r *replica) collectShares(t *testing.T, a *attempt) [][]byte {
	t.Helper()
	response := r.runJob(coordinatorID, a.job)
	if response.Refusal != "" {
		t.Fatalf("signer refused: %s", response.Refusal)
	}
	shares := [][]byte{response.Shares}
	for k, party := range a.signers.Members()[1:] {
		var items []frost.SignItem
		for _, item := range a.items {
			items = append(items, frost.SignItem{Share: r.FindShare(party, item.Key.PublicKey), Message: item.Message})
		}
		partyShares, err := frost.Sign(party, a.signers, a.session.GetPackage(), items, a.nonces[k])
		if err != nil {
			t.Fatal(err)
		}
		shares = append(shares, partyShares)
	}
	return shares
}

// checkNoncesReplaced checks that after replacePool a job on the old commitments
// is answered with other nonces, and consumes them.
func (r *replica) checkNoncesReplaced(t *testing.T, replacePool func()) {
	t.Helper()
	stale := r.newPayoutAttempt(nil)
	replacePool()
	if _, culprits, _ := stale.session.Aggregate(frost.NewVerifier(), r.collectShares(t, stale)); culprits != protocol.NewPartySet(1) {
		t.Errorf("culprits is %q, expected party-1, whose old nonces are erased", culprits)
	}
	r.nextSequence = stale.job.Request.FirstSequence
	checkRefused(t, r.runJob(coordinatorID, r.newPayoutAttempt(nil).job), "2 of the 2 nonces")
	r.checkAccepted(t, r.newPayoutAttempt(nil))
}

// checkAccepted checks that the signer's shares complete valid signatures.
func (r *replica) checkAccepted(t *testing.T, a *attempt) {
	t.Helper()
	shares := r.collectShares(t, a)
	signatures, _, err := a.session.Aggregate(frost.NewVerifier(), shares)
	if err != nil {
		t.Fatal(err)
	}
	for i, item := range a.items {
		if !ed25519.Verify(item.Key.PublicKey[:], item.Message, signatures[i*frost.SignatureSize:][:ed25519.SignatureSize]) {
			t.Errorf("signature %d is invalid", i)
		}
	}
}

func checkRefused(t *testing.T, response *wire.SigningResponse, expected string) {
	t.Helper()
	if len(response.Shares) != 0 || !strings.Contains(response.Refusal, expected) {
		t.Errorf("got %d bytes of shares and refusal %q, expected no shares and %q", len(response.Shares), response.Refusal, expected)
	}
}

func TestGate(t *testing.T) {
	r := startReplica(t)
	cosignBy := func(cluster *protocoltest.Cluster, parties ...protocol.PartyID) func(*wire.SignerJob) {
		return func(job *wire.SignerJob) {
			job.Request.Checkpoint = relaytest.Cosign(cluster, job.Request.Checkpoint.Size, [32]byte(job.Request.Checkpoint.Root), parties...)
		}
	}
	// The same cosigner keys serve another log.
	otherCluster, otherGenesis := *r.Cluster, *r.Genesis
	otherGenesis.Origin, otherCluster.Genesis = "example.test/other", &otherGenesis

	unknownKey, _ := frosttest.Deal("unknown", protocol.PayoutThreshold)
	unlogged := relaytest.NewRequest(r.keys[1].PublicKey, []byte("pay 1000 to Mallory"))
	otherType := relaytest.NewRequest(r.keys[1].PublicKey, []byte("pay 20 to Bob"))
	otherType.Entry[0] = receipt.TypeActivation
	shortOpening := []byte("15-byte salt...m")
	shortSaltEntry := receipt.RequestEntry{
		PublicKey: r.keys[1].PublicKey, Commitment: receipt.ComputeCommitment(shortOpening[:15], shortOpening[15:]),
		KeyID: []byte("k"), RequestID: []byte("r"), SubmitterID: []byte("s"),
	}

	for _, test := range []struct {
		name     string
		isLog    bool
		logged   *storage.Record
		alter    func(*wire.SignerJob)
		expected string
	}{
		{name: "no entries", alter: func(job *wire.SignerJob) { job.Entries = nil }, expected: "got 0 entries"},
		{name: "entry not in the log", expected: "verify inclusion", alter: func(job *wire.SignerJob) {
			job.Entries.Entries[1], job.Entries.Attachments[1] = unlogged.Entry, unlogged.Attachment
		}},
		{name: "no checkpoint", alter: func(job *wire.SignerJob) { job.Request.Checkpoint = nil }, expected: "checkpoint is missing"},
		{name: "four cosignatures", alter: cosignBy(r.Cluster, 1, 2, 3, 4), expected: "4 cosignatures"},
		{name: "one cosigner five times", alter: cosignBy(r.Cluster, 2, 2, 2, 2, 2), expected: "two cosignatures"},
		{name: "another origin", alter: cosignBy(&otherCluster, 1, 2, 3, 4, 5), expected: "invalid cosignature"},
		{name: "wrong message", alter: func(job *wire.SignerJob) { job.Entries.Attachments[1][20] ^= 1 }, expected: "does not match its commitment"},
		{name: "salt cut short", expected: "does not match its commitment", alter: func(job *wire.SignerJob) {
			job.Entries.Attachments[1] = job.Entries.Attachments[1][1:]
		}},
		{name: "logged with a short salt", logged: &storage.Record{Entry: shortSaltEntry.Append(nil), Attachment: shortOpening}, expected: "16-byte salt"},
		{name: "wrong key", expected: "verify inclusion", alter: func(job *wire.SignerJob) {
			job.Entries.Entries[1] = relaytest.NewRequest(r.keys[0].PublicKey, []byte("pay 20 to Bob")).Entry
		}},
		{name: "key without a share", logged: new(relaytest.NewRequest(unknownKey.PublicKey, []byte("m"))), expected: "no share of the key"},
		{name: "request for the log key", logged: new(relaytest.NewRequest(r.logKey.PublicKey, []byte("m"))), expected: "no share of the key"},
		{name: "wrong entry type", logged: &otherType, expected: "is not a request"},
		{name: "false group commitment", expected: "does not follow from the signing package", alter: func(job *wire.SignerJob) {
			signingPackage := slices.Clone(job.Request.SigningPackage)
			copy(signingPackage[len(signingPackage)-curve.AffineSize:], signingPackage)
			job.Request.SigningPackage = signingPackage
		}},
		{name: "too few signers", alter: func(job *wire.SignerJob) { job.Request.Signers = 0b111 }, expected: "expected 4 parties"},
		{name: "signers without this party", alter: func(job *wire.SignerJob) { job.Request.Signers = 0b11110 }, expected: "including party-1"},
		{name: "relay error", alter: func(job *wire.SignerJob) { job.RelayError = "behind" }, expected: "behind"},
		{name: "log key with four cosignatures", isLog: true, alter: cosignBy(r.Cluster, 1, 2, 3, 4), expected: "4 cosignatures"},
		{name: "log key with one cosigner five times", isLog: true, alter: cosignBy(r.Cluster, 2, 2, 2, 2, 2), expected: "two cosignatures"},
		{name: "log key with another origin", isLog: true, alter: cosignBy(&otherCluster, 1, 2, 3, 4, 5), expected: "invalid cosignature"},
		{name: "log key with four signers", isLog: true, alter: func(job *wire.SignerJob) { job.Request.Signers = 0b1111 }, expected: "expected 5 parties"},
	} {
		t.Run(test.name, func(t *testing.T) {
			newAttempt := r.newPayoutAttempt
			if test.isLog {
				newAttempt = func(*storage.Record) *attempt { return r.newLogAttempt() }
			}
			r.checkAccepted(t, newAttempt(nil))

			valid := newAttempt(test.logged).job
			altered := proto.CloneOf(valid)
			if test.alter != nil {
				test.alter(altered)
			}
			checkRefused(t, r.runJob(coordinatorID, altered), test.expected)
			// The refusal has deleted the nonces.
			checkRefused(t, r.runJob(coordinatorID, valid), "used or unknown")
		})
	}

	t.Run("another root at a verified size", func(t *testing.T) {
		first := r.newLogAttempt()
		r.checkAccepted(t, first)
		second := r.newLogAttempt()
		second.job.Request.Checkpoint = proto.CloneOf(first.job.Request.Checkpoint)
		second.job.Request.Checkpoint.Root[0] ^= 1
		checkRefused(t, r.runJob(coordinatorID, second.job), "invalid cosignature")
	})
}

func TestNonceIsUsedOnce(t *testing.T) {
	r := startReplica(t)
	t.Run("replay and overlap", func(t *testing.T) {
		first := r.newPayoutAttempt(nil)
		r.checkAccepted(t, first)
		checkRefused(t, r.runJob(coordinatorID, first.job), "2 of the 2 nonces")
		r.nextSequence--
		checkRefused(t, r.runJob(coordinatorID, r.newPayoutAttempt(nil).job), "1 of the 2 nonces")
	})
	t.Run("concurrent jobs", func(t *testing.T) {
		job := r.newPayoutAttempt(nil).job
		const jobCount = 100
		for range jobCount {
			r.conn.Send(&wire.SignerCommand{Coordinator: coordinatorID, Body: &wire.SignerCommand_Job{Job: job}})
		}
		acceptedCount := 0
		for responseCount := 0; responseCount < jobCount; {
			if response := r.receiveEvent(); response != nil {
				responseCount++
				acceptedCount += min(len(response.Shares), 1)
			}
		}
		if acceptedCount != 1 {
			t.Errorf("%d jobs got shares from the same nonces, expected 1", acceptedCount)
		}
	})
	t.Run("another coordinator", func(t *testing.T) {
		valid := r.newPayoutAttempt(nil)
		checkRefused(t, r.runJob(coordinatorID+1, valid.job), "is not a pool of party-4")
		r.checkAccepted(t, valid)
	})
	t.Run("pool reopened under the same ID", func(t *testing.T) {
		r.checkNoncesReplaced(t, func() { r.openPool(poolID) })
	})
	t.Run("new connection", func(t *testing.T) {
		r.checkNoncesReplaced(t, func() {
			r.conn.Close()
			r.acceptSigner()
		})
	})
}
