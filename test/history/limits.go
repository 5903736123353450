package history

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/purlane/custody/client"
)

// Limit is the only spending limit of its owner during the whole history, which
// must last less than 24 hours. Its amounts are in minor units.
type Limit struct {
	// KeyID is empty for a limit of the history's only submitter.
	KeyID, Currency     string
	MaxAmount, MaxTotal uint64
	// Quorum is 0 without approvers. Otherwise that many of those in RecordApproval can approve a payout
	// beyond the bounds above, within MaxApprovedAmount and MaxApprovedTotal.
	Quorum                              int
	MaxApprovedAmount, MaxApprovedTotal uint64
}

// spending is what the log has under one Limit.
type spending struct{ own, approved uint64 }

// consent is an approver's genuine approval of one content.
type consent struct {
	approver string
	approval *client.Approval
}

// payment is what a message pays. It is zero for an opaque message.
type payment struct {
	currency   string
	minorUnits uint64
}

func parsePayment(message []byte) payment {
	var payout struct{ Type, Amount, Currency string }
	if json.Unmarshal(message, &payout) != nil || !strings.HasPrefix(payout.Type, "custody/payout/") {
		return payment{}
	}
	minorUnits, _ := strconv.ParseUint(strings.Replace(payout.Amount, ".", "", 1), 10, 64)
	return payment{payout.Currency, minorUnits}
}

func (l Limit) permitsPayment(paid payment, total spending) bool {
	return paid.currency == l.Currency && paid.minorUnits <= l.MaxAmount && total.own+paid.minorUnits <= l.MaxTotal
}

func (l Limit) permitsApproval(paid payment, total spending) bool {
	return l.Quorum > 0 && paid.currency == l.Currency && paid.minorUnits <= l.MaxApprovedAmount && total.approved+paid.minorUnits <= l.MaxApprovedTotal
}

// RecordApproval states that signed is approver's approval of requests, and stays valid for the whole history. It must
// precede the calls that carry it. The checker reads no approval, and takes any other for a forgery.
func (c *Checker) RecordApproval(approver string, signed *client.Approval, requests []client.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, request := range requests {
		content := c.hashContent(request.KeyID, request.Message)
		c.consents[content] = append(c.consents[content], consent{approver, signed})
	}
}

// countApprovers returns the distinct approvers of content whose approval isCounted accepts. It requires c.mutex.
func (c *Checker) countApprovers(content digest, isCounted func(*client.Approval) bool) int {
	approvers := map[string]bool{}
	for _, given := range c.consents[content] {
		if isCounted(given.approval) {
			approvers[given.approver] = true
		}
	}
	return len(approvers)
}

// countCarriedApprovers returns the approvers whose genuine approvals came with request.
func (c *Checker) countCarriedApprovers(content digest, request client.Request) uint8 {
	if len(request.Approvals) == 0 {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return uint8(c.countApprovers(content, func(signed *client.Approval) bool { return slices.Contains(request.Approvals, signed) }))
}

func (c *Checker) recordPayment(content digest, message []byte) {
	if len(c.config.Limits) > 0 {
		paid := parsePayment(message)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.payments[content] = paid
	}
}

// checkLimits counts the logged request of the given content. If that is unknown,
// it takes the first call with an unknown outcome.
func (s *logScan) checkLimits(index uint64, entry requestEntry, content digest) {
	for _, failed := range s.failures[s.hashID(entry.requestID)] {
		if content == 0 && !failed.isFetch && failed.code == client.CodeUnavailable {
			content = failed.content
		}
	}
	paid := s.payments[content]
	for _, limit := range s.config.Limits {
		if limit.KeyID != "" && limit.KeyID != entry.keyID {
			continue
		}
		total, approverCount := s.totals[limit], s.countApprovers(content, func(*client.Approval) bool { return true })
		switch {
		case limit.permitsPayment(paid, total):
			total.own += paid.minorUnits
		case limit.permitsApproval(paid, total) && approverCount >= limit.Quorum:
			total.approved += paid.minorUnits
			s.addCount(ApprovedPayouts, 1)
		default:
			s.addViolation(ExceededLimit, "request %q at index %d pays %+v with %d approvers after totals of %+v, under limit %+v", entry.requestID, index, paid, approverCount, total, limit)
		}
		s.totals[limit] = total
	}
}

// isFalseLimitRefusal reports whether no limit explains failed, even with the final totals.
func (s *logScan) isFalseLimitRefusal(failed failure) bool {
	if failed.code != client.CodeLimitExceeded && failed.code != client.CodeApprovalRequired {
		return false
	}
	s.addCount(LimitRefusals, 1)
	paid := s.payments[failed.content]
	return !slices.ContainsFunc(s.config.Limits, func(limit Limit) bool {
		if limit.KeyID != "" && s.hashID(limit.KeyID) != failed.key || limit.permitsPayment(paid, s.totals[limit]) {
			return false
		}
		if failed.code == client.CodeLimitExceeded {
			return !limit.permitsApproval(paid, s.totals[limit])
		}
		return limit.permitsApproval(paid, spending{}) && int(failed.approverCount) < limit.Quorum
	})
}
