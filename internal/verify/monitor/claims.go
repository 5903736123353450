package monitor

import (
	"fmt"
	"time"

	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

const (
	// maxClaimsPerSource bounds the stored claims, separately for those with and without a
	// quorum. None is evicted, so a party cannot withdraw a claim by serving others.
	maxClaimsPerSource = 4
	// claimAlertDelay is the age at which a claim raises an alert. Under load, an answer that is
	// a little later than the others is always larger than theirs.
	claimAlertDelay = time.Second
)

// claim is a signed checkpoint that could not be compared with the accepted one,
// typically because it is larger. It is kept until it can.
type claim struct {
	source     string // the name of the witness whose URL served it
	checkpoint *receipt.SignedCheckpoint
	// isValid is true if checkpoint satisfies the policy.
	isValid bool
	// receivedAt is zero for a claim of an earlier run.
	receivedAt time.Time
}

func (m *Monitor) newClaim(source string, checkpoint *receipt.SignedCheckpoint, receivedAt time.Time) claim {
	return claim{source, checkpoint, m.policy.CheckSignatures(checkpoint) == nil, receivedAt}
}

func isSigned(checkpoint *receipt.SignedCheckpoint) bool {
	return findSigners(checkpoint) != 0 || checkpoint.HasLogSignature
}

// listClaims returns the signed checkpoints among answers.
func (m *Monitor) listClaims(answers []logclient.LateAnswer[*receipt.SignedCheckpoint]) (claims []claim) {
	for _, answer := range answers {
		if answer.Value != nil && isSigned(answer.Value) {
			claims = append(claims, m.newClaim(m.policy.Witnesses[answer.Witness].Name, answer.Value, time.Now()))
		}
	}
	return claims
}

// keepLateAnswers stores the checkpoints that have arrived since the last pass, for a
// poller that will make no further one.
func (m *Monitor) keepLateAnswers() {
	for _, item := range m.listClaims(m.poller.TakeLateAnswers()) {
		m.claims, m.isDirty = appendClaim(m.claims, item), true
	}
}

func appendClaim(claims []claim, item claim) []claim {
	count := 0
	for _, stored := range claims {
		if stored.source != item.source || stored.isValid != item.isValid {
			continue
		}
		if stored.checkpoint.Checkpoint == item.checkpoint.Checkpoint && findSigners(item.checkpoint)&^findSigners(stored.checkpoint) == 0 {
			return claims
		}
		count++
	}
	if count >= maxClaimsPerSource {
		return claims
	}
	return append(claims, item)
}

// getClaimsDueTime returns the time from which a pass reports all present claims that it leaves open.
func (m *Monitor) getClaimsDueTime() (dueAt time.Time) {
	for _, item := range m.claims {
		if itemDueAt := item.receivedAt.Add(claimAlertDelay); itemDueAt.After(dueAt) {
			dueAt = itemDueAt
		}
	}
	return dueAt
}

// addClaimAlerts reports a new claim only if it could not be saved.
func (p *pass) addClaimAlerts(report *Report) {
	for _, item := range p.claims {
		if p.saveErr == nil && item.receivedAt.Add(claimAlertDelay).After(p.startedAt) {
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
