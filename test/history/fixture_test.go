package history

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
)

const testOrigin = "example.test/log"

var (
	testSalt = make([]byte, saltSize)
	// signingKeys holds the log key, the seven cosigner keys and the payout key.
	signingKeys = func() (keys [9]ed25519.PrivateKey) {
		for index := range keys {
			keys[index] = ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(index)}, 32))
		}
		return keys
	}()
	payoutKey = signingKeys[8]
	// fullQuorum holds the log key and five parties.
	fullQuorum = []int{0, 1, 2, 3, 4, 5}
)

func encodeBase64(data []byte) string { return base64.StdEncoding.EncodeToString(data) }

// describeKey returns the name, ID and verifier key of the log key (0) or a party's key.
func describeKey(index int) (name string, id []byte, verifierKey string) {
	name, data := testOrigin, append([]byte{logKeyType}, signingKeys[index][32:]...)
	if index > 0 {
		name, data[0] = fmt.Sprintf("party-%d", index), cosignerKeyType
	}
	hash := sha256.Sum256(append([]byte(name+"\n"), data...))
	return name, hash[:4], fmt.Sprintf("%s+%x+%s", name, hash[:4], encodeBase64(data))
}

// testLog is a log with a genesis entry, one key and requests.
type testLog struct {
	entries [][]byte
	tree    *testonly.Tree
}

func newTestLog(requestIDs ...string) *testLog {
	log := &testLog{tree: testonly.New(rfc6962.DefaultHasher)}
	log.appendEntry(slices.Concat([]byte{genesisEntryType}, make([]byte, 8)))
	log.appendEntry(slices.Concat([]byte{activationEntryType}, make([]byte, 8), payoutKey[32:], []byte("\x03key")))
	for _, requestID := range requestIDs {
		log.appendEntry(log.encodeRequest(newRequest(requestID)))
	}
	return log
}

func newRequest(requestID string) client.Request {
	return client.Request{RequestID: requestID, KeyID: "key", Message: []byte("pay " + requestID)}
}

func (l *testLog) encodeRequest(request client.Request) []byte {
	commitment := sha256.Sum256(slices.Concat(testSalt, request.Message))
	entry := binary.BigEndian.AppendUint64([]byte{requestEntryType}, 1000)
	entry = binary.BigEndian.AppendUint64(entry, l.tree.Size()-1)
	return slices.Concat(entry, payoutKey[32:], commitment[:], []byte{3, 'k', 'e', 'y', byte(len(request.RequestID))}, []byte(request.RequestID+"\x01s"))
}

func (l *testLog) appendEntry(entry []byte) {
	l.entries = append(l.entries, entry)
	l.tree.AppendData(entry)
}

func (l *testLog) formatBody() string {
	return fmt.Sprintf("%s\n%d\n%s\n", testOrigin, l.tree.Size(), encodeBase64(l.tree.Hash()))
}

func (l *testLog) cosignHead(party int) []byte {
	return ed25519.Sign(signingKeys[party], []byte("cosignature/v1\ntime 0\n"+l.formatBody()))
}

func (l *testLog) signNote(keyIndexes ...int) []byte {
	note := l.formatBody() + "\n"
	for _, index := range keyIndexes {
		name, id, _ := describeKey(index)
		payload := slices.Concat(id, make([]byte, 8), l.cosignHead(index))
		if index == 0 {
			payload = slices.Concat(id, ed25519.Sign(signingKeys[0], []byte(l.formatBody())))
		}
		note += fmt.Sprintf("— %s %s\n", name, encodeBase64(payload))
	}
	return []byte(note)
}

func (l *testLog) buildReceipt(request client.Request, index uint64, note []byte) *receipt.Receipt {
	signed := &receipt.Receipt{
		RequestID: request.RequestID, KeyID: request.KeyID, Message: request.Message, Salt: testSalt, Entry: l.entries[index],
		Signature: ed25519.Sign(payoutKey, request.Message), Proof: receipt.Proof{Index: index, Checkpoint: note},
	}
	path, _ := l.tree.InclusionProof(index, l.tree.Size())
	for _, hash := range path {
		signed.Proof.Hashes = append(signed.Proof.Hashes, [32]byte(hash))
	}
	return signed
}

// fixture is a Checker with seven fake parties, of which 6 and 7 may lie.
type fixture struct {
	*Checker
	log *testLog

	serverMutex sync.Mutex // guards the fields below
	logs        [partyCount + 1]*testLog
	// overrides replaces the bodies of paths, such as /1/checkpoint. An empty one removes Cache-Control.
	overrides map[string][]byte
}

// newFixture serves a log with the given requests from index 2 on.
func newFixture(t testing.TB, requestIDs ...string) *fixture {
	f := &fixture{log: newTestLog(requestIDs...), overrides: make(map[string][]byte)}
	server := httptest.NewServer(http.HandlerFunc(f.serveRequest))
	t.Cleanup(server.Close)
	_, _, verifierKey := describeKey(0)
	policy := fmt.Sprintf("log %s %s/1\n", verifierKey, server.URL)
	for party := 1; party <= partyCount; party++ {
		name, _, verifierKey := describeKey(party)
		policy += fmt.Sprintf("witness %s %s %s/%d\n", name, verifierKey, server.URL, party)
		f.logs[party] = f.log
	}
	var err error
	f.Checker, err = New(Config{Policy: []byte(policy), Honest: protocol.NewPartySet(1, 2, 3, 4, 5)})
	cluster.RequireNoError(t, err)
	t.Cleanup(f.Close)
	return f
}

func (f *fixture) serveRequest(response http.ResponseWriter, request *http.Request) {
	f.serverMutex.Lock()
	body, isOverridden := f.overrides[request.URL.Path]
	log, path := f.logs[request.URL.Path[1]-'0'], request.URL.Path[2:]
	f.serverMutex.Unlock()
	if !isOverridden || len(body) > 0 {
		response.Header().Set("Cache-Control", "no-store")
	}
	var first, second uint64
	if len(body) == 0 && path == "/checkpoint" {
		body = log.signNote(fullQuorum...)
	} else if _, err := fmt.Sscanf(path, "/proof/consistency/%d/%d", &first, &second); err == nil && len(body) == 0 {
		hashes, _ := log.tree.ConsistencyProof(first, second)
		body, _ = json.Marshal(map[string][][]byte{"hashes": hashes})
	} else if count, _ := fmt.Sscanf(strings.ReplaceAll(path, ".p/", " "), "/tile/entries/%d %d", &first, &second); count > 0 && len(body) == 0 {
		for _, entry := range log.entries[first*bundleSize : min(uint64(len(log.entries)), (first+1)*bundleSize)] {
			body = append(binary.BigEndian.AppendUint16(body, uint16(len(entry))), entry...)
		}
	}
	_, _ = response.Write(body)
}

func (f *fixture) setLog(party int, log *testLog) {
	f.serverMutex.Lock()
	defer f.serverMutex.Unlock()
	f.logs[party] = log
}

func (f *fixture) setBody(path string, body []byte) {
	f.serverMutex.Lock()
	defer f.serverMutex.Unlock()
	f.overrides[path] = body
}

func (f *fixture) getTime(second int) time.Time {
	return f.start.Add(time.Duration(second) * time.Second)
}

// newCall returns a valid call of the request at index, which lasts from second to second+1.
func (f *fixture) newCall(log *testLog, index uint64, second int) Call {
	entry, _ := parseRequestEntry(log.entries[index])
	request := newRequest(entry.requestID)
	return Call{request, false, f.getTime(second), f.getTime(second + 1), client.Result{Receipt: log.buildReceipt(request, index, log.signNote(fullQuorum...))}}
}

func (f *fixture) recordFailure(request client.Request, code client.Code, second int) {
	f.RecordCall(Call{request, request.KeyID == "", f.getTime(second), f.getTime(second + 1), client.Result{Err: &client.Error{Code: code}}})
}

// openSigner returns a connection of party 1 that has announced one commitment, filled with value.
func (f *fixture) openSigner(value byte) *signerConnection {
	connection := f.newSignerConnection(1)
	commitments := &wire.NonceCommitments{PoolId: 1, Commitments: slices.Repeat([]byte{value}, frost.CommitmentSize)}
	connection.observeEvent(&wire.SignerEvent{Body: &wire.SignerEvent_Commitments{Commitments: commitments}})
	return connection
}

// newJob returns a valid job for the request at index.
func (l *testLog) newJob(index uint64, request client.Request) *signerJob {
	cosigned := &wire.Checkpoint{Size: l.tree.Size(), Root: l.tree.Hash()}
	for _, party := range fullQuorum[1:] {
		cosigned.Cosignatures = append(cosigned.Cosignatures, &wire.Cosignature{Party: uint32(party), Signature: l.cosignHead(party)})
	}
	// A multiproof has the hashes of the inclusion proof, ordered from left to right.
	path, _ := l.tree.InclusionProof(index, l.tree.Size())
	var left, right []byte
	for level, hash := range path {
		if index>>level&1 == 1 || index>>level == (l.tree.Size()-1)>>level {
			left = slices.Concat(hash, left)
		} else {
			right = append(right, hash...)
		}
	}
	return &signerJob{
		&wire.SignerJob{
			Id: 1, Kind: wire.Job_KIND_PAYOUTS, Nonces: &wire.NonceRange{PoolId: 1, Count: 1}, Signers: 0b1111,
			NonceOffsets: []uint32{0}, PublicKeys: slices.Clone(payoutKey[32:]), Messages: [][]byte{request.Message},
		},
		&wire.JobEvidence{
			JobId: 1, Checkpoint: cosigned, NonceOffsets: []uint32{0},
			Indexes: []uint64{index}, Entries: [][]byte{l.entries[index]}, Salts: testSalt, Proof: append(left, right...),
		},
	}
}

// answerJob has the signer release a share for job, or without a job if it is nil.
func answerJob(connection *signerConnection, job *signerJob) {
	if job != nil {
		connection.observeCommand(&wire.SignerCommand{Body: &wire.SignerCommand_Job{Job: job.SignerJob}})
		connection.observeCommand(&wire.SignerCommand{Body: &wire.SignerCommand_Evidence{Evidence: job.evidence}})
	}
	result := &wire.SignerResult{JobId: 1, Shares: make([]byte, frost.ShareSize)}
	connection.observeEvent(&wire.SignerEvent{Body: &wire.SignerEvent_Result{Result: result}})
}

// finishHistory waits 5 s for a party that lacks entries.
func (f *fixture) finishHistory(t testing.TB) *Report {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	return f.Finish(ctx)
}
