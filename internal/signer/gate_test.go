package signer_test

import (
	"cmp"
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
	poolID    = 11
	poolDepth = 512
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
	lastJobID    uint64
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
	r.openPool()
}

// openPool replaces the pool, and waits until it is full. It then stops refills, so
// that no commitments are in flight later.
func (r *replica) openPool() {
	r.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_ClosePool{ClosePool: poolID}})
	r.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_SetPool{SetPool: &wire.PoolSettings{PoolId: poolID, Depth: poolDepth}}})
	r.commitments, r.nextSequence = nil, 0
	for len(r.commitments) < poolDepth {
		r.receiveEvent()
	}
	r.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_SetPool{SetPool: &wire.PoolSettings{PoolId: poolID}}})
}

func (r *replica) receiveEvent() *wire.SignerResult {
	var event wire.SignerEvent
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
	return event.GetResult()
}

func (r *replica) receiveResult() *wire.SignerResult {
	for {
		if result := r.receiveEvent(); result != nil {
			return result
		}
	}
}

// attempt is a job with its evidence, and what completes its signatures.
type attempt struct {
	job      *wire.SignerJob
	evidence *wire.JobEvidence
	signers  protocol.PartySet
	items    []frost.Item
	session  *frost.Session
	nonces   [][]frost.Nonce // of the signers after party 1
}

func (r *replica) sendJob(a *attempt) {
	r.lastJobID++
	a.job.Id, a.evidence.JobId = r.lastJobID, r.lastJobID
	r.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_Job{Job: a.job}})
}

func (r *replica) sendEvidence(evidence *wire.JobEvidence) {
	r.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_Evidence{Evidence: evidence}})
}

func (r *replica) runJob(a *attempt) *wire.SignerResult {
	r.sendJob(a)
	r.sendEvidence(a.evidence)
	result := r.receiveResult()
	if result.JobId != a.job.Id {
		r.t.Fatalf("got a result of job %d, expected one of job %d", result.JobId, a.job.Id)
	}
	return result
}

// newAttempt returns a valid package for items, on the next nonces of the pool.
func (r *replica) newAttempt(kind wire.Job_Kind, signers protocol.PartySet, items []frost.Item) *attempt {
	a := &attempt{signers: signers, items: items}
	commitments := [][]frost.Commitment{r.commitments[r.nextSequence:][:len(items)]}
	for range signers.Count() - 1 {
		nonces := make([]frost.Nonce, len(items))
		parsed, _ := frost.ParseCommitments(frosttest.GenerateNonces(new([32]byte), nonces))
		a.nonces, commitments = append(a.nonces, nonces), append(commitments, parsed)
	}
	var err error
	if a.session, err = frost.NewSession(signers, items, commitments); err != nil {
		r.t.Fatal(err)
	}
	a.job = &wire.SignerJob{
		Kind: kind, Signers: uint32(signers), SigningPackage: slices.Clone(a.session.GetPackage()),
		Nonces: &wire.NonceRange{PoolId: poolID, FirstSequence: r.nextSequence, Count: uint32(len(items))},
	}
	if kind == wire.Job_KIND_CHECKPOINT {
		a.job.SigningPackage = frost.SumCommitments(commitments)
	}
	r.nextSequence += uint64(len(items))
	return a
}

// newPayoutAttempt logs two requests under a checkpoint that the signer has not
// seen. item, if set, replaces the job's second item, and record its entry.
func (r *replica) newPayoutAttempt(item *frost.Item, record *storage.Record) *attempt {
	items := []frost.Item{{Key: &r.keys[0], Message: []byte("pay 10 to Alice")}, {Key: &r.keys[1], Message: []byte("pay 20 to Bob")}}
	records := []storage.Record{
		relaytest.NewRequest(r.keys[0].PublicKey, items[0].Message), relaytest.NewRequest(r.keys[1].PublicKey, items[1].Message),
	}
	items[1], records[1] = *cmp.Or(item, &items[1]), *cmp.Or(record, &records[1])
	a := r.newAttempt(wire.Job_KIND_PAYOUTS, protocol.NewPartySet(1, 2, 4, 7), items)
	a.job.NonceOffsets, a.job.Messages = []uint32{0, 1}, [][]byte{items[0].Message, items[1].Message}
	a.job.PublicKeys = slices.Concat(items[0].Key.PublicKey[:], items[1].Key.PublicKey[:])
	checkpoint := r.AppendRecords(records...)
	a.evidence = r.buildEvidence(checkpoint, []uint32{0, 1}, checkpoint.Size-2, checkpoint.Size-1)
	return a
}

func (r *replica) buildEvidence(checkpoint *wire.Checkpoint, offsets []uint32, indexes ...uint64) *wire.JobEvidence {
	evidence := &wire.JobEvidence{Checkpoint: proto.CloneOf(checkpoint), NonceOffsets: offsets, Indexes: indexes}
	evidence.Proof = proveEntries(r.t, r.Log, slices.Compact(slices.Sorted(slices.Values(indexes))), checkpoint.Size).Proof
	entries, _ := r.ReadSaltedEntries(indexes)
	for _, salted := range entries {
		evidence.Entries, evidence.Salts = append(evidence.Entries, salted.Entry), append(evidence.Salts, salted.Salt...)
	}
	return evidence
}

func (r *replica) newLogAttempt() *attempt {
	checkpoint := r.AppendRecords(storage.Record{Entry: []byte{3}})
	body := receipt.Checkpoint{Origin: r.Genesis.Origin, Size: checkpoint.Size, Root: [32]byte(checkpoint.Root)}.Body()
	a := r.newAttempt(wire.Job_KIND_CHECKPOINT, protocol.NewPartySet(1, 2, 4, 6, 7), []frost.Item{{Key: r.logKey, Message: body}})
	a.evidence = &wire.JobEvidence{Checkpoint: proto.CloneOf(checkpoint)}
	return a
}

// aggregateShares completes the signer's shares of the items from firstItem on.
func (r *replica) aggregateShares(t *testing.T, a *attempt, result *wire.SignerResult, firstItem int) ([]byte, protocol.PartySet, error) {
	t.Helper()
	if result.Refusal != "" {
		t.Fatalf("signer refused: %s", result.Refusal)
	}
	shares := [][]byte{result.Shares}
	for k, party := range a.signers.ListMembers()[1:] {
		var items []frosttest.SignItem
		for _, item := range a.items {
			items = append(items, frosttest.SignItem{Share: r.FindShare(party, item.Key.PublicKey), Message: item.Message})
		}
		partyShares, err := frosttest.ComputeShares(party, a.signers, a.session.GetPackage(), items, a.nonces[k])
		if err != nil {
			t.Fatal(err)
		}
		shares = append(shares, partyShares[firstItem*frost.ShareSize:])
	}
	return a.session.SelectItems(func(index int) bool { return index >= firstItem }).Aggregate(frost.NewVerifier(), shares)
}

// checkShares checks that result completes valid signatures on the items from firstItem on.
func (r *replica) checkShares(t *testing.T, a *attempt, result *wire.SignerResult, firstItem int) {
	t.Helper()
	signatures, _, err := r.aggregateShares(t, a, result, firstItem)
	if err != nil {
		t.Fatal(err)
	}
	for i, item := range a.items[firstItem:] {
		if !ed25519.Verify(item.Key.PublicKey[:], item.Message, signatures[i*frost.SignatureSize:][:ed25519.SignatureSize]) {
			t.Errorf("signature %d is invalid", i)
		}
	}
}

func (r *replica) checkAccepted(t *testing.T, a *attempt) {
	t.Helper()
	r.checkShares(t, a, r.runJob(a), 0)
}

// checkNoncesReplaced checks that after replacePool a job on the old commitments
// is answered with other nonces, and consumes them.
func (r *replica) checkNoncesReplaced(t *testing.T, replacePool func()) {
	t.Helper()
	stale := r.newPayoutAttempt(nil, nil)
	replacePool()
	if _, culprits, _ := r.aggregateShares(t, stale, r.runJob(stale), 0); culprits != protocol.NewPartySet(1) {
		t.Errorf("culprits is %q, expected party-1, whose old nonces are erased", culprits)
	}
	r.nextSequence = stale.job.Nonces.FirstSequence
	checkRefused(t, r.runJob(r.newPayoutAttempt(nil, nil)), "2 of the 2 nonces")
	r.checkAccepted(t, r.newPayoutAttempt(nil, nil))
}

func checkRefused(t *testing.T, result *wire.SignerResult, expected string) {
	t.Helper()
	if len(result.Shares) != 0 || !strings.Contains(result.Refusal, expected) {
		t.Errorf("got %d bytes of shares and refusal %q, expected no shares and %q", len(result.Shares), result.Refusal, expected)
	}
}

func TestGate(t *testing.T) {
	r := startReplica(t)
	cosignBy := func(cluster *protocoltest.Cluster, parties ...protocol.PartyID) func(*attempt) {
		return func(a *attempt) {
			a.evidence.Checkpoint = relaytest.Cosign(cluster, a.evidence.Checkpoint.Size, [32]byte(a.evidence.Checkpoint.Root), parties...)
		}
	}
	// The same cosigner keys serve another log.
	otherCluster, otherGenesis := *r.Cluster, *r.Genesis
	otherGenesis.Origin, otherCluster.Genesis = "example.test/other", &otherGenesis

	key, message := &r.keys[1], []byte("pay 20 to Bob")
	logged := relaytest.NewRequest(key.PublicKey, message)
	unknownKey, _ := frosttest.Deal("unknown", protocol.PayoutThreshold)
	logKeyAsPayoutKey := &frost.GroupKey{PublicKey: r.logKey.PublicKey, Commitments: key.Commitments}
	unloggedItem := &frost.Item{Key: key, Message: []byte("pay 1000 to Mallory")}
	unlogged := relaytest.NewRequest(key.PublicKey, unloggedItem.Message)
	otherType := relaytest.NewRequest(key.PublicKey, message)
	otherType.Entry[0] = receipt.TypeActivation
	cancellation := receipt.CancellationEntry{KeyID: []byte("k"), RequestID: []byte("r"), SubmitterID: []byte("s")}
	shortOpening := []byte("15-byte salt...m")
	shortSaltEntry := receipt.RequestEntry{
		PublicKey: key.PublicKey, Commitment: receipt.ComputeCommitment(shortOpening[:15], shortOpening[15:]),
		KeyID: []byte("k"), RequestID: []byte("r"), SubmitterID: []byte("s"),
	}
	shortSaltRecord := &storage.Record{Entry: shortSaltEntry.Append(nil), Attachment: shortOpening}

	for _, test := range []struct {
		name     string
		isLog    bool
		item     *frost.Item
		record   *storage.Record
		alter    func(*attempt)
		expected string
	}{
		{name: "no entries", alter: func(a *attempt) { a.evidence.Entries = nil }, expected: "got 0 entries"},
		{name: "only a checkpoint", alter: func(a *attempt) { a.evidence = &wire.JobEvidence{Checkpoint: a.evidence.Checkpoint} }, expected: "is empty"},
		{name: "entry not in the log", item: unloggedItem, expected: "verify inclusion", alter: func(a *attempt) {
			a.evidence.Entries[1] = unlogged.Entry
			copy(a.evidence.Salts[protocol.SaltSize:], unlogged.Attachment)
		}},
		{name: "unlogged entry under a repeated index", item: unloggedItem, expected: "verify inclusion", alter: func(a *attempt) {
			a.evidence = r.buildEvidence(a.evidence.Checkpoint, []uint32{0, 1}, a.evidence.Indexes[0], a.evidence.Indexes[0])
			a.evidence.Entries[1] = unlogged.Entry
			copy(a.evidence.Salts[protocol.SaltSize:], unlogged.Attachment)
		}},
		{name: "item without an index", item: unloggedItem, expected: "got 1 indexes", alter: func(a *attempt) {
			a.evidence = r.buildEvidence(a.evidence.Checkpoint, []uint32{0, 1}, a.evidence.Indexes[0])
			a.evidence.Salts = append(a.evidence.Salts, unlogged.Attachment[:protocol.SaltSize]...)
		}},
		{name: "no checkpoint", alter: func(a *attempt) { a.evidence.Checkpoint = nil }, expected: "checkpoint is missing"},
		{name: "four cosignatures", alter: cosignBy(r.Cluster, 1, 2, 3, 4), expected: "4 cosignatures"},
		{name: "one cosigner five times", alter: cosignBy(r.Cluster, 2, 2, 2, 2, 2), expected: "two cosignatures"},
		{name: "another origin", alter: cosignBy(&otherCluster, 1, 2, 3, 4, 5), expected: "invalid cosignature"},
		{name: "package for another message", item: unloggedItem, expected: "commitment does not match"},
		{name: "package for another key", item: &frost.Item{Key: &r.keys[0], Message: message}, expected: "public key is not the job's"},
		{name: "entry forged for another key", item: &frost.Item{Key: &r.keys[0], Message: message}, expected: "verify inclusion", alter: func(a *attempt) {
			a.evidence.Entries[1] = relaytest.NewRequest(r.keys[0].PublicKey, message).Entry
		}},
		{name: "logged message with the package of another", item: unloggedItem, expected: "does not follow from the signing package",
			alter: func(a *attempt) { a.job.Messages[1] = message }},
		{name: "salt of a retry", alter: func(a *attempt) { a.evidence.Salts[20] ^= 1 }, expected: "commitment does not match"},
		{name: "last salt byte moved into the message", item: &frost.Item{Key: key, Message: logged.Attachment[15:]}, expected: "31 bytes of salts",
			alter: func(a *attempt) { a.evidence.Salts = a.evidence.Salts[:31] }},
		{name: "first message byte moved into the salt", item: &frost.Item{Key: key, Message: message[1:]}, expected: "33 bytes of salts",
			alter: func(a *attempt) { a.evidence.Salts = append(a.evidence.Salts, message[0]) }},
		{name: "logged with a short salt", item: &frost.Item{Key: key, Message: shortOpening[15:]}, record: shortSaltRecord, expected: "commitment does not match"},
		{name: "empty message", item: &frost.Item{Key: key}, record: shortSaltRecord, expected: "commitment does not match"},
		{name: "key without a share", item: &frost.Item{Key: unknownKey, Message: message},
			record: new(relaytest.NewRequest(unknownKey.PublicKey, message)), expected: "no share of its key"},
		{name: "request for the log key", item: &frost.Item{Key: logKeyAsPayoutKey, Message: message},
			record: new(relaytest.NewRequest(r.logKey.PublicKey, message)), expected: "no share of its key"},
		{name: "wrong entry type", record: &otherType, expected: "not a request"},
		{name: "cancellation", record: &storage.Record{Entry: cancellation.Append(nil), Attachment: logged.Attachment}, expected: "not a request"},
		{name: "false group commitment", expected: "does not follow from the signing package", alter: func(a *attempt) {
			copy(a.job.SigningPackage[len(a.job.SigningPackage)-curve.AffineSize:], a.job.SigningPackage)
		}},
		{name: "two items on one nonce", alter: func(a *attempt) { a.job.NonceOffsets[1] = 0 }, expected: "not ascending"},
		{name: "item beyond the nonces", alter: func(a *attempt) { a.job.NonceOffsets[1] = 2 }, expected: "not below 2"},
		{name: "evidence names a nonce twice", alter: func(a *attempt) { a.evidence.NonceOffsets[1] = 0 }, expected: "not ascending"},
		{name: "evidence for a nonce without an item", expected: "no item with nonce offset 1", alter: func(a *attempt) {
			job := a.job
			job.NonceOffsets, job.Messages, job.PublicKeys = job.NonceOffsets[:1], job.Messages[:1], job.PublicKeys[:32]
			job.SigningPackage = job.SigningPackage[:frost.PackageItemSize]
		}},
		{name: "truncated public keys", alter: func(a *attempt) { a.job.PublicKeys = a.job.PublicKeys[:63] }, expected: "63 bytes of public keys"},
		{name: "too few signers", alter: func(a *attempt) { a.job.Signers = 0b111 }, expected: "expected 4 parties"},
		{name: "signers without this party", alter: func(a *attempt) { a.job.Signers = 0b11110 }, expected: "including party-1"},
		{name: "no kind", alter: func(a *attempt) { a.job.Kind = wire.Job_KIND_UNSPECIFIED }, expected: "is not signed"},
		{name: "log key without a checkpoint", isLog: true, alter: func(a *attempt) { a.evidence.Checkpoint = nil }, expected: "checkpoint is missing"},
		{name: "log key with four cosignatures", isLog: true, alter: cosignBy(r.Cluster, 1, 2, 3, 4), expected: "4 cosignatures"},
		{name: "log key with one cosigner five times", isLog: true, alter: cosignBy(r.Cluster, 2, 2, 2, 2, 2), expected: "two cosignatures"},
		{name: "log key with another origin", isLog: true, alter: cosignBy(&otherCluster, 1, 2, 3, 4, 5), expected: "invalid cosignature"},
		{name: "log key with four signers", isLog: true, alter: func(a *attempt) { a.job.Signers = 0b1111 }, expected: "expected 5 parties"},
		{name: "log key with a given R", isLog: true, alter: func(a *attempt) { a.job.SigningPackage = a.session.GetPackage() }, expected: "expected 128"},
		{name: "log key with an invalid point", isLog: true, alter: func(a *attempt) { a.job.SigningPackage[0] ^= 1 }, expected: "not on the curve"},
	} {
		t.Run(test.name, func(t *testing.T) {
			newAttempt := r.newPayoutAttempt
			if test.isLog {
				newAttempt = func(*frost.Item, *storage.Record) *attempt { return r.newLogAttempt() }
			}
			r.checkAccepted(t, newAttempt(nil, nil))

			original := newAttempt(test.item, test.record)
			altered := &attempt{job: proto.CloneOf(original.job), evidence: proto.CloneOf(original.evidence), session: original.session}
			if test.alter != nil {
				test.alter(altered)
			}
			checkRefused(t, r.runJob(altered), test.expected)
			// The refusal has erased the nonces.
			checkRefused(t, r.runJob(original), "used or unknown")
		})
	}

	t.Run("another root at a verified size", func(t *testing.T) {
		first := r.newLogAttempt()
		r.checkAccepted(t, first)
		second := r.newLogAttempt()
		second.evidence = first.evidence
		second.evidence.Checkpoint.Root[0] ^= 1
		checkRefused(t, r.runJob(second), "invalid cosignature")
	})
	t.Run("retries of earlier entries", func(t *testing.T) {
		earlier, later := r.newPayoutAttempt(nil, nil), r.newPayoutAttempt(nil, nil)
		later.evidence = r.buildEvidence(later.evidence.Checkpoint, []uint32{0, 1}, later.evidence.Indexes[0], earlier.evidence.Indexes[1])
		r.checkAccepted(t, later)
		repeated := r.newPayoutAttempt(&earlier.items[0], nil)
		repeated.evidence = r.buildEvidence(repeated.evidence.Checkpoint, []uint32{0, 1}, earlier.evidence.Indexes[0], earlier.evidence.Indexes[0])
		r.checkAccepted(t, repeated)
	})
}

func TestNonceIsUsedOnce(t *testing.T) {
	r := startReplica(t)
	t.Run("replay and overlap", func(t *testing.T) {
		first := r.newPayoutAttempt(nil, nil)
		r.checkAccepted(t, first)
		checkRefused(t, r.runJob(first), "2 of the 2 nonces")
		r.nextSequence--
		checkRefused(t, r.runJob(r.newPayoutAttempt(nil, nil)), "1 of the 2 nonces")
	})
	t.Run("second package before the evidence of the first", func(t *testing.T) {
		first := r.newPayoutAttempt(nil, nil)
		r.sendJob(first)
		r.nextSequence -= 2
		checkRefused(t, r.runJob(r.newPayoutAttempt(nil, nil)), "2 of the 2 nonces")
		r.sendEvidence(first.evidence)
		r.checkShares(t, first, r.receiveResult(), 0)
	})
	t.Run("concurrent jobs", func(t *testing.T) {
		repeated := r.newPayoutAttempt(nil, nil)
		const jobCount = 100
		for range jobCount {
			r.sendJob(repeated)
			r.sendEvidence(repeated.evidence)
		}
		acceptedCount := 0
		for range jobCount {
			acceptedCount += min(len(r.receiveResult().Shares), 1)
		}
		if acceptedCount != 1 {
			t.Errorf("%d jobs got shares from the same nonces, expected 1", acceptedCount)
		}
	})
	// In the next three, runJob fails if the later evidence gets a result.
	t.Run("dropped item", func(t *testing.T) {
		partial := r.newPayoutAttempt(nil, nil)
		complete := partial.evidence
		partial.evidence = r.buildEvidence(complete.Checkpoint, []uint32{1}, complete.Indexes[1])
		r.checkShares(t, partial, r.runJob(partial), 1)
		partial.evidence, complete.JobId = complete, partial.job.Id
		r.sendEvidence(complete)
		r.checkAccepted(t, r.newPayoutAttempt(nil, nil))
		checkRefused(t, r.runJob(partial), "2 of the 2 nonces")
	})
	t.Run("second checkpoint for one package", func(t *testing.T) {
		first, second := r.newLogAttempt(), r.newLogAttempt()
		r.sendJob(first)
		r.sendEvidence(first.evidence)
		r.sendEvidence(&wire.JobEvidence{JobId: first.job.Id, Checkpoint: second.evidence.Checkpoint})
		r.checkShares(t, first, r.receiveResult(), 0)
		r.checkAccepted(t, second)
	})
	t.Run("aborted job", func(t *testing.T) {
		aborted := r.newPayoutAttempt(nil, nil)
		r.sendJob(aborted)
		r.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_AbortJob{AbortJob: aborted.job.Id}})
		r.sendEvidence(aborted.evidence)
		checkRefused(t, r.receiveResult(), "aborted")
		r.checkAccepted(t, r.newPayoutAttempt(nil, nil))
		checkRefused(t, r.runJob(aborted), "2 of the 2 nonces")
	})
	t.Run("discarded nonces", func(t *testing.T) {
		discarded := r.newPayoutAttempt(nil, nil)
		r.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_Discard{Discard: discarded.job.Nonces}})
		checkRefused(t, r.runJob(discarded), "2 of the 2 nonces")
	})
	t.Run("another pool", func(t *testing.T) {
		valid := r.newPayoutAttempt(nil, nil)
		valid.job.Nonces.PoolId++
		checkRefused(t, r.runJob(valid), "pool 12 is closed")
		valid.job.Nonces.PoolId--
		r.checkAccepted(t, valid)
	})
	t.Run("pool reopened under the same ID", func(t *testing.T) { r.checkNoncesReplaced(t, r.openPool) })
	t.Run("new connection", func(t *testing.T) {
		open := r.newPayoutAttempt(nil, nil)
		r.sendJob(open)
		r.checkAccepted(t, r.newLogAttempt())
		r.checkNoncesReplaced(t, func() {
			r.conn.Close()
			r.acceptSigner()
			r.sendEvidence(open.evidence)
		})
	})
}
