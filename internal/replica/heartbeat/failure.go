package heartbeat

import (
	"context"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// WaitForFailure returns an error that wraps ErrDiverged or a *protocol.UnknownRulesError,
// or nil once ctx has ended.
func (e *Exchange) WaitForFailure(ctx context.Context) error {
	select {
	case err := <-e.failure:
		return err
	case <-ctx.Done():
		return nil
	}
}

func (e *Exchange) reportFailure(err error) {
	select {
	case e.failure <- err:
	default:
	}
}

// checkOwnRules reports a failure if three parties have started rules that this program lacks.
// It first lets the heartbeats of an earlier epoch time out, since the faulty parties of two
// epochs could be three together.
func (e *Exchange) checkOwnRules(now time.Time) {
	e.mutex.Lock()
	epochAge := now.Sub(e.epochBeganAt)
	e.mutex.Unlock()
	if rulesVersion := e.ObserveParties(now).GetRulesVersion(); rulesVersion > protocol.MaxBlockVersion && epochAge > receiveTimeout {
		e.reportFailure(fmt.Errorf("this replica is too old: %d parties have started %w", protocol.WeakQuorum, &protocol.UnknownRulesError{BlockVersion: rulesVersion}))
	}
}
