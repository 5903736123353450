package relay

import (
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/quota"
)

// signerLink is the signing connection of one signer.
type signerLink struct {
	conn *transport.Conn
	// budget covers each job from its arrival until the signer has answered it.
	budget *quota.Budget
	// jobs holds the unanswered jobs by ID, and is nil once the signer is gone.
	// Relay.mutex guards it.
	jobs map[uint64]*job
}

// receiveEvents opens the signer's pools and handles its events until conn ends.
func (r *Relay) receiveEvents(conn *transport.Conn) error {
	signer := &signerLink{conn: conn, budget: quota.NewBudget(wire.MaxOpenJobBytes), jobs: make(map[uint64]*job)}
	if err := r.addSigner(signer); err != nil {
		return err
	}
	defer r.removeSigner(signer)
	for {
		var event wire.SignerEvent
		if err := conn.Receive(&event); err != nil {
			return err
		}
		r.handleEvent(signer, &event)
	}
}

func (r *Relay) handleEvent(signer *signerLink, event *wire.SignerEvent) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch body := event.Body.(type) {
	case *wire.SignerEvent_Commitments:
		if extended := r.pools[body.Commitments.PoolId]; extended != nil && extended.signer == signer {
			extended.unusedCount += len(body.Commitments.Commitments) / frost.CommitmentSize
			extended.coordinator.conn.Send(&wire.ClientResponse{Body: &wire.ClientResponse_Commitments{Commitments: body.Commitments}})
		}
	case *wire.SignerEvent_Result:
		if answered := signer.jobs[body.Result.JobId]; answered != nil {
			delete(signer.jobs, body.Result.JobId)
			if len(body.Result.Shares) == 0 {
				answered.recordAnswer(nil, errors.New(body.Result.Refusal))
			} else {
				answered.recordAnswer(body.Result.Shares, nil)
			}
		}
	case *wire.SignerEvent_EvictedPool:
		signer.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_ClosePool{ClosePool: body.EvictedPool}})
		if evicted := r.pools[body.EvictedPool]; evicted != nil && evicted.signer == signer {
			r.removePool(evicted)
			evicted.coordinator.updatePools()
		}
	}
}

func (r *Relay) addSigner(signer *signerLink) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.signers) >= wire.MaxPartySigners {
		return fmt.Errorf("the party already has %d signers, which is the limit", len(r.signers))
	}
	r.signers[signer] = struct{}{}
	for coordinator := range r.coordinators {
		coordinator.updatePools()
	}
	r.config.Logger.Info("signer joined", "signer_count", len(r.signers))
	return nil
}

func (r *Relay) removeSigner(signer *signerLink) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.signers, signer)
	for coordinator := range r.coordinators {
		if closed := coordinator.pools[signer]; closed != nil {
			r.removePool(closed)
			coordinator.updatePools()
		}
	}
	for _, unanswered := range signer.jobs {
		unanswered.recordAnswer(nil, errPoolClosed)
	}
	signer.jobs = nil
}
