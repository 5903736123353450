package relay_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/credit"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/relay"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/test/assert"
)

// fixture is a relay of party 1 whose signer and coordinators the test plays.
type fixture struct {
	*relaytest.Log
	t           *testing.T
	relay       *relay.Relay
	endpoint    transport.Endpoint
	signer      *transport.Conn
	submissions sync.Map // *relay.Submission by ID
	archived    sync.Map // indexes whose message is unavailable
	// cosigned provides the result of each WaitForHead.
	cosigned chan *wire.Checkpoint
	// FetchOpenings supplies no message unless hasArchive is set. fetches then gets the arguments of its first call.
	fetches                   chan archiveFetch
	hasArchive, isArchiveSlow atomic.Bool
}

type archiveFetch struct {
	indexes  []uint64
	deadline time.Time
	// endedEarly is whether the context had ended for another cause than its deadline.
	endedEarly bool
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{Log: relaytest.NewLog(t, 0), t: t, cosigned: make(chan *wire.Checkpoint), fetches: make(chan archiveFetch, 1)}
	config := f.NewRelayConfig()
	config.Store, config.Checkpoints = f, f
	f.relay = relay.New(config)
	f.endpoint = relaytest.ServeConnections(t, f.Secrets(1).ReplicaKey, func(conn *transport.Conn) {
		if party, isPeer := f.Genesis.FindReplica(conn.GetPeerKey()); isPeer {
			f.relay.ServePeer(conn, party)
		} else if conn.GetLane() == transport.LaneSigner {
			f.relay.ServeSigner(conn)
		} else {
			f.serveSubmitter(conn)
		}
	})
	f.signer = f.connectSigner()
	return f
}

func (f *fixture) serveSubmitter(conn *transport.Conn) {
	coordinator := f.relay.AddCoordinator(conn, fmt.Sprintf("%x", conn.GetPeerKey()))
	defer coordinator.Close()
	for err := error(nil); err == nil; {
		var request wire.ClientRequest
		if conn.Receive(&request) != nil {
			return
		}
		if job := request.GetJob(); job == nil {
			err = coordinator.SetPoolDepth(request.GetPoolDepth())
		} else if submission, isOpen := f.submissions.Load(job.SubmissionId); isOpen {
			err = coordinator.StartJob(job, submission.(*relay.Submission))
		} else {
			err = coordinator.StartJob(job, nil)
		}
	}
}

func (f *fixture) WaitForHead(ctx context.Context, _ uint64) (*wire.Checkpoint, error) {
	select {
	case checkpoint := <-f.cosigned:
		return checkpoint, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (f *fixture) ReadOpenings(indexes []uint64) ([][]byte, error) {
	openings, err := f.Log.ReadOpenings(indexes)
	for i, index := range indexes {
		if _, isArchived := f.archived.Load(index); isArchived {
			openings[i] = nil
		}
	}
	return openings, err
}

func (f *fixture) FetchOpenings(ctx context.Context, indexes []uint64) ([][]byte, bool) {
	if !f.hasArchive.Load() {
		return make([][]byte, len(indexes)), f.isArchiveSlow.Load()
	}
	deadline, _ := ctx.Deadline()
	select {
	case f.fetches <- archiveFetch{indexes, deadline, errors.Is(ctx.Err(), context.Canceled)}:
	default:
	}
	return assert.RequireValue(f.Log.ReadOpenings(indexes)), false
}

func (f *fixture) connectSigner() *transport.Conn {
	conn := assert.RequireValue(relaytest.NewIdentity(f.t, f.Secrets(1).SignerKey).Dial(f.t.Context(), f.endpoint, transport.LaneSigner))
	conn.Send(&wire.SignerHello{Purpose: wire.SignerHello_PURPOSE_SIGNING})
	return conn
}

func (f *fixture) receiveCommand() *wire.SignerCommand {
	command := new(wire.SignerCommand)
	if err := f.signer.Receive(command); err != nil {
		f.t.Fatal(err)
	}
	return command
}

func (f *fixture) sendResult(result *wire.SignerResult) {
	f.signer.Send(&wire.SignerEvent{Body: &wire.SignerEvent_Result{Result: result}})
}

// coordinator is a connection with one pool of 2¹⁰ nonces for each announcement.
type coordinator struct {
	*transport.Conn
	fixture *fixture
	poolID  uint64
}

func (f *fixture) connectSubmitter(name string) *coordinator {
	identity := relaytest.NewIdentity(f.t, protocoltest.DeriveKey(name))
	return f.openPool(assert.RequireValue(identity.Dial(f.t.Context(), f.endpoint, transport.LaneClient)), wire.MaxPoolDepth)
}

func (f *fixture) connectPeer(party protocol.PartyID) *coordinator {
	identity := relaytest.NewIdentity(f.t, f.Secrets(party).ReplicaKey)
	return f.openPool(assert.RequireValue(identity.Dial(f.t.Context(), f.endpoint, transport.LaneSigning)), 256)
}

func (f *fixture) openPool(conn *transport.Conn, expectedDepth uint32) *coordinator {
	conn.Send(&wire.ClientRequest{Body: &wire.ClientRequest_PoolDepth{PoolDepth: 1 << 31}})
	var settings *wire.PoolSettings
	for settings == nil {
		settings = f.receiveCommand().GetSetPool()
	}
	if settings.Depth != expectedDepth {
		f.t.Errorf("the pool has depth %d, expected %d", settings.Depth, expectedDepth)
	}
	c := &coordinator{Conn: conn, fixture: f, poolID: settings.PoolId}
	c.announceNonces()
	return c
}

func (c *coordinator) announceNonces() {
	commitments := &wire.NonceCommitments{PoolId: c.poolID, Commitments: make([]byte, frost.CommitmentSize<<10)}
	c.fixture.signer.Send(&wire.SignerEvent{Body: &wire.SignerEvent_Commitments{Commitments: commitments}})
	if response := c.receiveResponse(); response.GetCommitments().GetPoolId() != c.poolID {
		c.fixture.t.Fatalf("got %v, expected commitments of pool %d", response, c.poolID)
	}
}

func (c *coordinator) receiveResponse() *wire.ClientResponse {
	response := new(wire.ClientResponse)
	if err := c.Receive(response); err != nil {
		c.fixture.t.Fatal(err)
	}
	return response
}

// newJob returns a job for submission 1 whose package has the right size.
func (c *coordinator) newJob(kind wire.Job_Kind, positions ...uint32) *wire.Job {
	job := &wire.Job{SessionId: 9, Kind: kind, SubmissionId: 1, Positions: positions, PoolId: c.poolID, FirstSequence: 5}
	switch kind {
	case wire.Job_KIND_CHECKPOINT:
		job.SigningPackage = make([]byte, frost.CommitmentSumsSize)
	case wire.Job_KIND_PAYOUTS:
		job.SigningPackage = make([]byte, len(positions)*frost.PackageItemSize)
		for i := range positions {
			job.SigningPackage[i*frost.PackageItemSize] = byte(i)
		}
	}
	return job
}

func (c *coordinator) sendJob(job *wire.Job) {
	_ = c.SendWait(&wire.ClientRequest{Body: &wire.ClientRequest_Job{Job: job}})
}

func (c *coordinator) checkRefused(expected string) {
	c.fixture.t.Helper()
	if result := c.receiveResponse().GetResult(); result.GetSessionId() != 9 || !strings.Contains(result.Refusal, expected) || result.Entries != nil {
		c.fixture.t.Errorf("got result %v, expected only the refusal %q", result, expected)
	}
}

func (c *coordinator) checkDisconnected() {
	c.fixture.t.Helper()
	if response := new(wire.ClientResponse); c.Receive(response) == nil {
		c.fixture.t.Errorf("got %v, expected the connection to end", response)
	}
}

// testSubmission is submission 1.
type testSubmission struct {
	*relay.Submission
	envelope *protocol.Envelope
	cancel   context.CancelCauseFunc
}

func (f *fixture) openSubmission(envelope []byte) *testSubmission {
	ctx, cancel := context.WithCancelCause(f.t.Context())
	parsed := assert.RequireValue(protocol.ParseEnvelope(envelope))
	submission := &testSubmission{relay.NewSubmission(ctx, parsed, new(credit.Window).AddClient("").OpenTicket(time.Now(), len(parsed.Requests), 0), len(envelope)), parsed, cancel}
	f.submissions.Store(uint64(1), submission.Submission)
	return submission
}

// buildRequests returns an envelope with a message of messageSize bytes for each key.
func buildRequests(messageSize int, keyIDs ...string) []byte {
	builder := protocol.NewEnvelopeBuilder("backend")
	for i, keyID := range keyIDs {
		builder.AddRequest(fmt.Sprint(i), keyID, fmt.Appendf(nil, "%0*d", messageSize, i))
	}
	return builder.Sign(protocol.Digest{}, time.Now(), protocoltest.DeriveKey("backend"))
}

// logRequests logs the requests whose key is not "forbidden" or "frozen", with other
// salts than the envelope's, and sets the submission's outcome.
func (f *fixture) logRequests(submission *testSubmission) (checkpoint *wire.Checkpoint) {
	var indexes []uint64
	for _, request := range submission.envelope.Requests {
		if keyID := string(request.KeyID); keyID == "forbidden" || keyID == "frozen" {
			indexes = append(indexes, state.Refused)
			continue
		}
		checkpoint = f.AppendRecords(relaytest.NewRequest(sha256.Sum256(request.KeyID), request.GetMessage()))
		indexes = append(indexes, checkpoint.Size-1)
	}
	submission.SetOutcome(indexes, checkpoint.Size, new(atomic.Int64))
	return checkpoint
}
