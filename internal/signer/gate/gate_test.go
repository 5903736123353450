package gate_test

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/signer/gate"
	"github.com/purlane/custody/internal/signer/nonce"
	"github.com/purlane/custody/internal/signer/share"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const self protocol.PartyID = 1

var (
	payoutKey, payoutShares = frosttest.Deal("payout", protocol.PayoutThreshold)
	otherKey, otherShares   = frosttest.Deal("other", protocol.PayoutThreshold)
	unheldKey, _            = frosttest.Deal("unheld", protocol.PayoutThreshold)
	logKey, logShares       = frosttest.Deal("log", protocol.LogThreshold)
	message                 = []byte("pay 100")
)

// attempt is one job of one item at the gate of party 1, which a test may edit.
type attempt struct {
	log      *relaytest.Log
	gate     *gate.Gate
	nonces   *nonce.Store
	kind     wire.Job_Kind
	signers  protocol.PartySet
	item     frost.Item
	evidence *wire.JobEvidence
	// editJob, if set, changes the job after its package is built.
	editJob func(*wire.SignerJob)
}

// newAttempt returns a valid attempt for a logged payout.
func newAttempt(t *testing.T) *attempt {
	shares := share.NewStore(clusterID)
	t.Cleanup(shares.Release)
	assert.RequireValue(shares.AddShares([]dkg.Share{
		{KeyShare: payoutShares[self-1]}, {KeyShare: otherShares[self-1]}, {KeyShare: logShares[self-1], IsLogKey: true},
		{KeyShare: rootShares[self-1], RootPrefix: "merchant-"},
	}))
	a := &attempt{
		log: relaytest.NewLog(t, 0), nonces: nonce.NewStore(1, []byte("secret")),
		kind: wire.Job_KIND_PAYOUTS, signers: protocol.NewPartySet(1, 2, 3, 4),
	}
	t.Cleanup(a.nonces.Release)
	a.gate = gate.New(self, gate.NewLogVerifier(a.log.Genesis), shares)
	a.logRequest(payoutKey)
	return a
}

// logRequest makes the attempt one for a new request to sign message with key.
func (a *attempt) logRequest(key *frost.GroupKey) {
	a.item = frost.Item{Key: key, Message: message}
	a.logRecord(relaytest.NewRequest(key.PublicKey, message))
}

func (a *attempt) logRecord(record storage.Record) {
	checkpoint := a.log.AppendRecords(record, storage.Record{Entry: []byte{3}})
	indexes := []uint64{checkpoint.Size - 2}
	a.evidence = &wire.JobEvidence{
		Checkpoint:   a.cosignTree(checkpoint, 1, 2, 3, 4, 5),
		NonceOffsets: []uint32{0},
		Indexes:      indexes,
		Entries:      [][]byte{slices.Clone(record.Entry)},
		Salts:        slices.Clone(record.Attachment[:protocol.SaltSize]),
		Proof:        assert.RequireValue(multiproof.Build(a.log, indexes, checkpoint.Size)),
	}
}

func (a *attempt) cosignTree(head *wire.Checkpoint, parties ...protocol.PartyID) *wire.Checkpoint {
	return relaytest.Cosign(a.log.Cluster, head.Size, [32]byte(head.Root), parties...)
}

// selectLogKey makes the attempt one for the log key's signature on its checkpoint.
func (a *attempt) selectLogKey() {
	head := receipt.Checkpoint{Origin: a.log.Genesis.Origin, Size: a.evidence.Checkpoint.Size, Root: [32]byte(a.evidence.Checkpoint.Root)}
	a.kind, a.signers, a.item = wire.Job_KIND_CHECKPOINT, protocol.NewPartySet(1, 2, 3, 4, 5), frost.Item{Key: logKey, Message: head.Body()}
}

// runSession returns the signature of a session whose other signers have keyShares and no gate.
func (a *attempt) runSession(t *testing.T, keyShares frosttest.Shares) ([]byte, error) {
	members := a.signers.ListMembers()
	pool, otherNonces := a.nonces.NewPool(), make([]frost.Nonce, len(members))
	commitments := make([][]frost.Commitment, len(members))
	assert.RequireNoError(t, pool.AddNonces(1, func(_ uint64, encoded []byte) { commitments[0] = assert.RequireValue(frost.ParseCommitments(encoded)) }))
	for k := 1; k < len(members); k++ {
		commitments[k] = assert.RequireValue(frost.ParseCommitments(frosttest.GenerateNonces(new([32]byte), otherNonces[k:k+1])))
	}
	session := assert.RequireValue(frost.NewSession(a.signers, []frost.Item{a.item}, commitments))
	request := &wire.SignerJob{
		Kind: a.kind, Signers: uint32(a.signers), Nonces: &wire.NonceRange{Count: 1}, SigningPackage: slices.Clone(session.GetPackage()),
		NonceOffsets: []uint32{0}, PublicKeys: a.item.Key.PublicKey[:], Messages: [][]byte{a.item.Message},
	}
	if a.kind == wire.Job_KIND_CHECKPOINT {
		request.SigningPackage = frost.SumCommitments(commitments)
	}
	if a.editJob != nil {
		a.editJob(request)
	}
	jobs, errs := a.gate.PrepareJobs(request)
	job, err := jobs[0], errs[0]
	if err != nil {
		return nil, err
	}
	batch := assert.RequireValue(pool.TakeNonces(0, 1))
	gated, err := a.gate.SignJob(job, a.evidence, batch)
	if again, _ := a.gate.SignJob(job, a.evidence, batch); again != nil || a.nonces.CountAvailable() != 1 || (gated == nil) == (err == nil) {
		t.Fatalf("got the shares %x and %x with error %v, expected a share or an error, and then an erased nonce", gated, again, err)
	}
	if err != nil {
		return nil, err
	}
	shares := [][]byte{gated}
	for k := 1; k < len(members); k++ {
		items := []frosttest.SignItem{{Share: &keyShares[members[k]-1], Message: a.item.Message}}
		shares = append(shares, assert.RequireValue(frosttest.ComputeShares(members[k], a.signers, session.GetPackage(), items, otherNonces[k:k+1])))
	}
	signature, _, err := session.Aggregate(frost.NewVerifier(), shares)
	if err != nil {
		t.Fatalf("the gate released a share that does not sign the item: %v", err)
	}
	return signature, nil
}

func (a *attempt) requireRefusal(t *testing.T, expected string) {
	t.Helper()
	if _, err := a.runSession(t, payoutShares); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("got error %v, expected one that contains %q", err, expected)
	}
}

func TestLoggedPayoutAndItsCheckpointAreSigned(t *testing.T) {
	a := newAttempt(t)
	if signature := assert.RequireValue(a.runSession(t, payoutShares)); !ed25519.Verify(payoutKey.PublicKey[:], message, signature) {
		t.Error("the payout's signature is invalid")
	}
	a.selectLogKey()
	if signature := assert.RequireValue(a.runSession(t, logShares)); !ed25519.Verify(logKey.PublicKey[:], a.item.Message, signature) {
		t.Error("the checkpoint's signature is invalid")
	}
}

type refusalCase struct {
	name, expected string
	edit           func(*attempt)
}

func TestCheckpointNeedsFiveCosignaturesOfThisOrigin(t *testing.T) {
	for _, test := range []refusalCase{
		{"no checkpoint", "checkpoint is missing", func(a *attempt) { a.evidence.Checkpoint = nil }},
		{"four", "has 4 cosignatures", func(a *attempt) { a.evidence.Checkpoint = a.cosignTree(a.evidence.Checkpoint, 1, 2, 3, 4) }},
		{"repeated", "two cosignatures", func(a *attempt) { a.evidence.Checkpoint = a.cosignTree(a.evidence.Checkpoint, 1, 2, 3, 4, 4) }},
		{"invalid", "invalid cosignature", func(a *attempt) { a.evidence.Checkpoint.Cosignatures[4].Signature[0] ^= 1 }},
		{"another party's", "invalid cosignature", func(a *attempt) { a.evidence.Checkpoint.Cosignatures[4].Party = 6 }},
		{"another size", "invalid cosignature", func(a *attempt) { a.evidence.Checkpoint.Size++ }},
		{"another origin", "invalid cosignature", func(a *attempt) {
			head, other := a.evidence.Checkpoint, protocoltest.NewCluster(a.log.Genesis.Origin)
			other.Genesis.Origin = "example.test/other"
			a.evidence.Checkpoint = relaytest.Cosign(other, head.Size, [32]byte(head.Root), 1, 2, 3, 4, 5)
		}},
		{"another root at a verified size", "invalid cosignature", func(a *attempt) {
			shares := map[wire.Job_Kind]frosttest.Shares{wire.Job_KIND_PAYOUTS: payoutShares, wire.Job_KIND_CHECKPOINT: logShares}[a.kind]
			assert.RequireValue(a.runSession(t, shares))
			a.evidence.Checkpoint.Root[0] ^= 1
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			payout, checkpoint := newAttempt(t), newAttempt(t)
			checkpoint.selectLogKey()
			for _, a := range []*attempt{payout, checkpoint} {
				test.edit(a)
				a.requireRefusal(t, test.expected)
			}
		})
	}
}

func TestPayoutNeedsItsOwnIncludedEntry(t *testing.T) {
	for _, test := range []refusalCase{
		{"entry not in the tree", "verify inclusion", func(a *attempt) { a.evidence.Entries[0][1] ^= 1 }},
		{"another index", "verify inclusion", func(a *attempt) { a.evidence.Indexes[0]++ }},
		{"false proof", "verify inclusion", func(a *attempt) { a.evidence.Proof[0] ^= 1 }},
		{"no entry", "0 entries", func(a *attempt) { a.evidence.Entries = nil }},
		{"another entry type", "not a request", func(a *attempt) {
			record := relaytest.NewRequest(payoutKey.PublicKey, message)
			record.Entry[0] = receipt.TypeActivation
			a.logRecord(record)
		}},
		{"another message", "commitment does not match", func(a *attempt) { a.item.Message = []byte("pay 900") }},
		{"another salt", "commitment does not match", func(a *attempt) { a.evidence.Salts[0] ^= 1 }},
		{"message byte in the salt", "17 bytes of salts", func(a *attempt) {
			a.evidence.Salts, a.item.Message = append(a.evidence.Salts, message[0]), message[1:]
		}},
		{"another held key", "public key is not the job's", func(a *attempt) { a.item.Key = otherKey }},
		{"key without a share", "no share", func(a *attempt) { a.logRequest(unheldKey) }},
		{"log key as a payout key", "no share", func(a *attempt) {
			a.logRequest(&frost.GroupKey{PublicKey: logKey.PublicKey, Commitments: payoutKey.Commitments})
		}},
		{"one nonce twice", "not ascending", func(a *attempt) { a.evidence.NonceOffsets = []uint32{0, 0} }},
		{"five signers", "expected 4 parties", func(a *attempt) { a.signers = a.signers.With(5) }},
		{"not a signer", "expected 4 parties including", func(a *attempt) { a.signers = protocol.NewPartySet(2, 3, 4, 5) }},
		{"reading job", "is not signed", func(a *attempt) { a.kind = wire.Job_KIND_READ }},
		{"chosen R", "does not follow", func(a *attempt) {
			a.editJob = func(job *wire.SignerJob) { copy(job.SigningPackage[frost.CommitmentSumsSize:], job.SigningPackage) }
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			a := newAttempt(t)
			test.edit(a)
			a.requireRefusal(t, test.expected)
		})
	}
}
