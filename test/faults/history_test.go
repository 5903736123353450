package faults

import (
	"context"
	"flag"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/history"
)

var usesTap = flag.Bool("tap", true, "check each signer's commitments and shares through a TLS proxy")

// recording is the history of one run.
type recording struct {
	tap     history.Tap
	checker *history.Checker
	// gateway records its calls.
	gateway       *history.Client
	stopObservers func()
	// killed holds the dead parties; noQuorumSince is set while there are three or more.
	killed        protocol.PartySet
	noQuorumSince time.Time
}

// startRecording starts the monitors, and a client that fetches receipts through the gateway.
func (r *run) startRecording() {
	var err error
	r.checker, err = history.New(history.Config{Policy: r.Policy, Honest: r.getHonestParties()})
	cluster.RequireNoError(r.t, err)
	r.t.Cleanup(r.checker.Close)
	r.tap.Attach(r.checker)
	r.gateway = r.checker.NewClient(r.Client)
	r.stopObservers = r.gateway.StartObservers(r.t.Context())
	r.t.Cleanup(r.stopObservers)
}

// KillParties extends that of the cluster: it begins an interval without quorum.
func (r *run) KillParties(parties protocol.PartySet) {
	r.Cluster.KillParties(parties)
	r.killed |= parties
	if r.killed.Count() > 2 && r.noQuorumSince.IsZero() {
		r.noQuorumSince = time.Now()
	}
}

// StartParties extends that of the cluster: it ends an interval without quorum.
func (r *run) StartParties(t testing.TB, parties protocol.PartySet) {
	r.killed &^= parties
	if r.killed.Count() <= 2 && !r.noQuorumSince.IsZero() {
		r.checker.DeclareNoQuorum(r.noQuorumSince, time.Now())
		r.noQuorumSince = time.Time{}
	}
	r.Cluster.StartParties(t, parties)
}

// checkHistory fails the test on a violation, or if a source of observations gave none.
func (r *run) checkHistory() {
	r.stopObservers()
	ctx, cancel := context.WithTimeout(r.t.Context(), cluster.Timeout)
	defer cancel()
	report := r.checker.Finish(ctx)
	r.t.Log("history:", report)
	for _, count := range report.ViolationCounts {
		r.result.violationCount += int64(count)
	}
	if err := report.GetError(); err != nil {
		r.t.Error(err)
	}
	required := []history.Counter{history.Receipts, history.ServedCheckpoints, history.LoggedRequests}
	if r.hasLostQuorum {
		required = append(required, history.CallsWithNoQuorum)
	}
	if *usesTap {
		required = append(required, history.Commitments, history.Shares)
	}
	if err := report.CheckCounters(required...); err != nil {
		r.t.Error(err)
	}
}
