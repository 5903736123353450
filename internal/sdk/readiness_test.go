package sdk

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/payoutcases"
)

func TestReadinessNeedsThreeOfFiveReportsOfCause(t *testing.T) {
	now := time.UnixMilli(1_000_000)
	for expected, edit := range map[string]func(*wire.Readiness){
		`submitter "backend" is revoked`:          func(r *wire.Readiness) { r.SubmitterRevoked = true },
		"not the current key":                     func(r *wire.Readiness) { r.SubmitterId = "" },
		"this machine has clock skew (20s ahead)": func(r *wire.Readiness) { r.ClockMs -= 20_000 },
		"block time is 1h0m0s ahead":              func(r *wire.Readiness) { r.BlockTimestampMs = r.ClockMs + 3_600_000 },
		"party-7 has no signer": func(r *wire.Readiness) {
			r.Problems = []*wire.PartyProblem{{Party: 5, Cause: "\x1b"}, {Party: 6, Cause: "no_signer"}, {Party: 7, Cause: "no_signer"}}
		},
	} {
		var tracker readinessTracker
		for reporterCount := range protocol.PartyID(protocol.WeakQuorum + 1) {
			for party := protocol.PartyID(1); party <= protocol.Quorum; party++ {
				readiness := &wire.Readiness{ClockMs: now.UnixMilli(), SubmitterId: "backend", Contributing: true}
				if party <= reporterCount {
					edit(readiness)
				}
				tracker.recordAnswer(party, readiness, now)
			}
			err := tracker.checkAnswers("backend", now)
			if (err != nil) != (reporterCount == protocol.WeakQuorum) || err != nil && !strings.Contains(err.Error(), expected) {
				t.Errorf("%d parties report %q: error is %v", reporterCount, expected, err)
			}
		}
		if err := tracker.checkAnswers("backend", now.Add(health.ResponseTimeout+1)); !strings.Contains(fmt.Sprint(err), "0 of 7 parties answer") {
			t.Errorf("error after health.ResponseTimeout is %v, expected no answering party", err)
		}
	}
}

func TestReadinessNeedsFiveHealthyPartiesAmongThoseThatAnswer(t *testing.T) {
	now := time.UnixMilli(1_000_000)
	var tracker readinessTracker
	for party := protocol.PartyID(3); party <= protocol.PartyCount; party++ {
		tracker.recordAnswer(party, &wire.Readiness{
			ClockMs: now.UnixMilli(), SubmitterId: "backend", Problems: []*wire.PartyProblem{{Party: 3, Cause: "no_signer"}},
		}, now)
	}
	expected := "party-1 is unreachable; party-2 is unreachable; party-3 has no signer"
	if err := tracker.checkAnswers("backend", now); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func TestReadinessNamesALimitThatThreePartiesState(t *testing.T) {
	now := time.UnixMilli(1_000_000)
	for cause, expected := range map[transport.RefusalCause]string{
		transport.CauseTooManyClients: `submitter "backend" has reached its limit of 32 clients`,
		transport.CauseNoSocket:       "file descriptor limit",
	} {
		var tracker readinessTracker
		for party := protocol.PartyID(1); party <= protocol.WeakQuorum; party++ {
			if err := tracker.checkRefusals("backend", now); err != nil {
				t.Errorf("%d refusals give the error %v, expected none", party-1, err)
			}
			tracker.recordDisconnection(party, &transport.Refusal{Cause: cause}, now)
			tracker.recordDisconnection(party, io.EOF, now)
		}
		if err := tracker.checkRefusals("backend", now); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
		if err := tracker.checkRefusals("backend", now.Add(refusalLifetime+1)); err != nil {
			t.Errorf("the error after refusalLifetime is %v, expected none", err)
		}
		tracker.recordAnswer(1, new(wire.Readiness), now)
		if err := tracker.checkRefusals("backend", now); err != nil {
			t.Errorf("the error after an answer is %v, expected none", err)
		}
	}
}

func TestPrivatePackingNeedsThreeReportsOfItsRules(t *testing.T) {
	engine := &Engine{config: Config{SubmitterID: "backend", SubmitterKey: protocoltest.DeriveKey("backend")}}
	items := []item{{Request: Request{RequestID: "a", KeyID: "key-0", Message: []byte(payoutcases.Version4)}}}
	for party := protocol.PartyID(1); party <= protocol.WeakQuorum; party++ {
		engine.readiness.recordAnswer(party, &wire.Readiness{RulesVersion: protocol.BlockVersion5}, time.Time{})
		engine.readiness.recordAnswer(party+protocol.WeakQuorum, &wire.Readiness{RulesVersion: protocol.BlockVersion4}, time.Time{})
		if version := engine.encodeEnvelope(protocol.KindRequests, items, new(approval.SectionBuilder)).GetMinRulesVersion(); (version != 0) != (party == protocol.WeakQuorum) {
			t.Errorf("the envelope needs the rules %d after %d reports", version, party)
		}
	}
}
