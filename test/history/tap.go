package history

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// Tap is a set of TLS proxies, each between a signer and its replica, that
// forward every frame unchanged. The zero value is ready for InsertProxies.
//
// The policy, and so the Checker, exists only after the cluster has started. The
// Tap keeps what it sees until Attach.
type Tap struct {
	servers sync.WaitGroup
	cancels []context.CancelFunc

	checker atomic.Pointer[Checker]
	mutex   sync.Mutex // guards backlog and the store to checker
	backlog []func(*Checker)
}

// InsertProxies starts a proxy for each signer of plan and points the signer at
// it. Call it from devnet.Options.EditParty.
func (t *Tap) InsertProxies(plan *devnet.PartyPlan) error {
	replicaIdentity, err := loadIdentity(plan.Directory, plan.Replica.SecretFile, config.RoleReplica)
	if err != nil {
		return err
	}
	party, keys := plan.ID, plan.Genesis.GetParty(plan.ID)
	for _, signer := range plan.Signers {
		signerIdentity, err := loadIdentity(plan.Directory, signer.File.SecretFile, config.RoleSigner)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return fmt.Errorf("listen for the signer of %s: %w", party, err)
		}
		replica := transport.Endpoint{Address: signer.File.ReplicaAddress, Key: keys.ReplicaKey}
		signer.File.ReplicaAddress = listener.Addr().String()
		ctx, cancel := context.WithCancel(context.Background())
		t.cancels = append(t.cancels, cancel)
		authorize := func(lane transport.Lane, key ed25519.PublicKey) bool {
			return lane == transport.LaneSigner && key.Equal(keys.SignerKey)
		}
		t.servers.Go(func() {
			replicaIdentity.Serve(ctx, listener, slog.New(slog.DiscardHandler), authorize, func(signerConn *transport.Conn) {
				if replicaConn, err := signerIdentity.Dial(signerConn.Context(), replica, transport.LaneSigner); err == nil {
					t.forwardConnection(party, signerConn, replicaConn)
				}
			})
		})
	}
	return nil
}

func loadIdentity(directory, path string, role config.Role) (*transport.Identity, error) {
	if !filepath.IsAbs(path) {
		path = filepath.Join(directory, path)
	}
	secrets, err := config.LoadSecrets(path, "", role)
	if err != nil {
		return nil, err
	}
	return transport.NewIdentity(secrets.GetPrivateKey())
}

// Attach passes all past and future observations to checker.
func (t *Tap) Attach(checker *Checker) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, observe := range t.backlog {
		observe(checker)
	}
	t.backlog = nil
	t.checker.Store(checker)
}

// Close ends the proxies.
func (t *Tap) Close() {
	for _, cancel := range t.cancels {
		cancel()
	}
	t.servers.Wait()
}

func (t *Tap) deliverObservation(observe func(*Checker)) {
	if t.checker.Load() == nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.checker.Load() == nil {
			t.backlog = append(t.backlog, observe)
			return
		}
	}
	observe(t.checker.Load())
}

func (t *Tap) forwardConnection(party protocol.PartyID, signerConn, replicaConn *transport.Conn) {
	defer replicaConn.Close()
	hello := new(wire.SignerHello)
	if signerConn.Receive(hello) != nil {
		return
	}
	replicaConn.Send(hello)
	observeCommand, observeEvent := func([]byte) {}, func([]byte) {}
	if hello.Purpose != wire.SignerHello_PURPOSE_CEREMONY {
		var connection *signerConnection
		t.deliverObservation(func(c *Checker) { connection = c.newSignerConnection(party) })
		observeCommand = func(frame []byte) {
			// A share for a malformed command has no job, which is a violation.
			if command := new(wire.SignerCommand); proto.Unmarshal(frame, command) == nil {
				t.deliverObservation(func(*Checker) { connection.observeCommand(command) })
			}
		}
		observeEvent = func(frame []byte) {
			event := new(wire.SignerEvent)
			err := proto.Unmarshal(frame, event)
			t.deliverObservation(func(c *Checker) {
				if err != nil {
					c.addViolation(InvalidResponse, "the signer of %s sent a malformed event: %v", party, err)
					return
				}
				connection.observeEvent(event)
			})
		}
	}
	var pumps sync.WaitGroup
	pumps.Go(func() { forwardFrames(replicaConn, signerConn, observeCommand) })
	forwardFrames(signerConn, replicaConn, observeEvent)
	pumps.Wait()
}

func forwardFrames(from, to *transport.Conn, observe func(frame []byte)) {
	defer to.Close()
	defer from.Close()
	for {
		frame, err := from.ReceiveFrame()
		if err != nil {
			return
		}
		observe(frame)
		if to.SendFrameWait(frame) != nil {
			return
		}
	}
}
