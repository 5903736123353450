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

func (l Limit) permitsPayment(paid payment, total uint64) bool {
	return paid.currency == l.Currency && paid.minorUnits <= l.MaxAmount && total+paid.minorUnits <= l.MaxTotal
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
		if limit.KeyID == "" || limit.KeyID == entry.keyID {
			if !limit.permitsPayment(paid, s.totals[limit]) {
				s.addViolation(ExceededLimit, "request %q at index %d pays %+v after a total of %d, under limit %+v", entry.requestID, index, paid, s.totals[limit], limit)
			}
			s.totals[limit] += paid.minorUnits
		}
	}
}

// isFalseLimitRefusal reports whether failed fits even the final totals.
func (s *logScan) isFalseLimitRefusal(failed failure) bool {
	if failed.code != client.CodeLimitExceeded {
		return false
	}
	s.addCount(LimitRefusals, 1)
	return !slices.ContainsFunc(s.config.Limits, func(limit Limit) bool {
		return (limit.KeyID == "" || s.hashID(limit.KeyID) == failed.key) && !limit.permitsPayment(s.payments[failed.content], s.totals[limit])
	})
}
