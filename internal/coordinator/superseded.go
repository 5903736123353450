package coordinator

import (
	"slices"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// aggregationInput is what the shares of all sessions of one task are verified against.
type aggregationInput struct {
	// logItems is nil for payouts, whose sessions have their items from BuildPackage.
	logItems  []frost.Item
	isOmitted []bool
}

// supersedeSessions keeps the unverified sessions of a closed task, so that a party cannot
// hide an invalid share by sending it late. It requires the mutex.
func (c *Coordinator) supersedeSessions(task *Task) {
	if task.input == nil {
		return
	}
	for _, session := range task.complete {
		go c.verifySuperseded(session)
	}
	for id, session := range task.sessions {
		if !slices.Contains(task.started, session) && c.scheduler.IsSessionPending(id) {
			c.superseded[id] = session
		}
	}
}

// addSupersededResult ignores a result of any other session. It requires the mutex.
func (c *Coordinator) addSupersededResult(id protocol.PartyID, result *wire.JobResult) {
	session := c.superseded[result.SessionId]
	if session == nil || !session.Signers.Contains(id) || result.Refusal != "" {
		return
	}
	session.setResult(id, result)
	if !slices.Contains(session.Results, nil) {
		delete(c.superseded, result.SessionId)
		go c.verifySuperseded(session)
	}
}

// verifySuperseded penalizes the parties with invalid shares, and discards the signatures.
func (c *Coordinator) verifySuperseded(session *Session) {
	c.arithmeticSlots <- struct{}{}
	_, culprits, err := session.aggregateResults()
	<-c.arithmeticSlots
	if culprits != 0 {
		session.ReportVerdict(culprits, err)
	}
}
