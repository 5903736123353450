package relay

import (
	"fmt"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// signerLink is the signing connection of one signer.
type signerLink struct {
	conn *transport.Conn
	// jobs holds the unanswered jobs by ID.
	jobs map[uint64]*job
	// usages is by party, not by pool, so that reconnecting does not reset it.
	usages [protocol.PartyCount]struct{ jobCount, byteCount int }
}

// forwardEvents opens the signer's pools and passes its events to their
// coordinators until conn ends.
func (r *Relay) forwardEvents(conn *transport.Conn) error {
	signer := &signerLink{conn: conn, jobs: make(map[uint64]*job)}
	if err := r.addSigner(signer); err != nil {
		return err
	}
	defer r.removeSigner(signer)
	for {
		frame, err := conn.ReceiveFrame()
		if err != nil {
			return err
		}
		var event wire.SigningEvent
		if err := transport.Unmarshal(frame, &event); err != nil {
			return fmt.Errorf("decode event: %w", err)
		}
		if coordinator := r.routeEvent(signer, &event); coordinator != nil {
			coordinator.SendFrame(frame)
		}
	}
}

// routeEvent releases the job that event answers, and returns the connection of
// the pool's coordinator, or nil if the pool is closed.
func (r *Relay) routeEvent(signer *signerLink, event *wire.SigningEvent) *transport.Conn {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if answered := signer.jobs[event.GetResponse().GetJobId()]; answered != nil {
		delete(signer.jobs, answered.id)
		usage := &signer.usages[answered.pool.party-1]
		usage.jobCount--
		usage.byteCount -= answered.byteCount
	}
	if pool := r.pools[event.PoolId]; pool != nil && pool.signer == signer {
		return pool.coordinator
	}
	return nil
}

func (r *Relay) addSigner(signer *signerLink) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.signers) >= wire.MaxPartySigners {
		return fmt.Errorf("the party already has %d signers, which is the limit", len(r.signers))
	}
	r.signers[signer] = struct{}{}
	for _, party := range protocol.AllParties.Members() {
		if r.coordinators[party-1] != nil {
			r.openPool(party, signer)
		}
	}
	r.logger.Info("signer joined", "signer_count", len(r.signers))
	return nil
}

func (r *Relay) removeSigner(signer *signerLink) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.signers, signer)
	for id, pool := range r.pools {
		if pool.signer == signer {
			delete(r.pools, id)
			pool.coordinator.Send(&wire.SigningEvent{PoolId: id, Body: &wire.SigningEvent_PoolClosed{PoolClosed: true}})
		}
	}
}
