package monitor

import (
	"fmt"
	"time"

	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

const (
	// maxUnconfirmedPerSource bounds the stored unconfirmed checkpoints, separately for those with and without a
	// quorum. None is evicted, so a party cannot withdraw one by serving others.
	maxUnconfirmedPerSource = 4
	// unconfirmedAlertDelay is the age at which an unconfirmed checkpoint raises an alert. Under load, an answer that is
	// a little later than the others is always larger than theirs.
	unconfirmedAlertDelay = time.Second
)

// unconfirmedCheckpoint is a signed checkpoint that could not be compared with the accepted one,
// typically because it is larger. It is kept until it can.
type unconfirmedCheckpoint struct {
	source     string // the name of the witness whose URL served it
	checkpoint *receipt.SignedCheckpoint
	// isValid is true if checkpoint satisfies the policy.
	isValid bool
	// receivedAt is zero for an unconfirmed checkpoint of an earlier run.
	receivedAt time.Time
}

func (m *Monitor) newUnconfirmedCheckpoint(source string, checkpoint *receipt.SignedCheckpoint, receivedAt time.Time) unconfirmedCheckpoint {
	return unconfirmedCheckpoint{source, checkpoint, m.policy.CheckSignatures(checkpoint) == nil, receivedAt}
}

func isSigned(checkpoint *receipt.SignedCheckpoint) bool {
	return findSigners(checkpoint) != 0 || checkpoint.HasLogSignature
}

// listSignedAnswers returns the signed checkpoints among answers.
func (m *Monitor) listSignedAnswers(answers []logclient.LateAnswer[*receipt.SignedCheckpoint]) (unconfirmed []unconfirmedCheckpoint) {
	for _, answer := range answers {
		if answer.Value != nil && isSigned(answer.Value) {
			unconfirmed = append(unconfirmed, m.newUnconfirmedCheckpoint(m.policy.Witnesses[answer.Witness].Name, answer.Value, time.Now()))
		}
	}
	return unconfirmed
}

// keepLateAnswers stores the checkpoints that have arrived since the last pass, for a
// poller that will make no further one.
func (m *Monitor) keepLateAnswers() {
	for _, item := range m.listSignedAnswers(m.poller.TakeLateAnswers()) {
		m.unconfirmed, m.isDirty = appendUnconfirmed(m.unconfirmed, item), true
	}
}

func appendUnconfirmed(unconfirmed []unconfirmedCheckpoint, item unconfirmedCheckpoint) []unconfirmedCheckpoint {
	count := 0
	for _, stored := range unconfirmed {
		if stored.source != item.source || stored.isValid != item.isValid {
			continue
		}
		if stored.checkpoint.Checkpoint == item.checkpoint.Checkpoint && findSigners(item.checkpoint)&^findSigners(stored.checkpoint) == 0 {
			return unconfirmed
		}
		count++
	}
	if count >= maxUnconfirmedPerSource {
		return unconfirmed
	}
	return append(unconfirmed, item)
}

// getUnconfirmedDueTime returns the time from which a pass reports all present unconfirmed checkpoints that it leaves open.
func (m *Monitor) getUnconfirmedDueTime() (dueAt time.Time) {
	for _, item := range m.unconfirmed {
		if itemDueAt := item.receivedAt.Add(unconfirmedAlertDelay); itemDueAt.After(dueAt) {
			dueAt = itemDueAt
		}
	}
	return dueAt
}

// addUnconfirmedAlerts reports a new unconfirmed checkpoint only if it could not be saved.
func (p *pass) addUnconfirmedAlerts(report *Report) {
	for _, item := range p.unconfirmed {
		if p.saveErr == nil && item.receivedAt.Add(unconfirmedAlertDelay).After(p.startedAt) {
			continue
		}
		alert, quorumText := Alert{Kind: AlertUnconfirmed}, "without"
		if item.isValid {
			alert.Kind, quorumText = AlertUnverified, "with"
		}
		alert.Detail = fmt.Sprintf("%s served a checkpoint of size %d %s a quorum, which the accepted size %d neither confirms nor refutes",
			item.source, item.checkpoint.Size, quorumText, report.Size)
		if p.saveErr != nil {
			alert.Checkpoint = string(item.checkpoint.Note)
		}
		report.Alerts = append(report.Alerts, alert)
	}
}
