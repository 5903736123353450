package setup

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

const (
	pollInterval     = 100 * time.Millisecond
	progressInterval = 5 * time.Second
)

// WaitUntil calls check until it returns nil or ctx ends, and logs every few
// seconds why it still waits for goal.
func WaitUntil(ctx context.Context, logger *slog.Logger, goal string, check func() error) error {
	lastProgress := time.Now()
	var reason error
	for {
		err := check()
		if err == nil {
			return nil
		}
		// A check that ctx interrupted says less than the one before it.
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		if time.Since(lastProgress) > progressInterval {
			lastProgress = time.Now()
			logger.Info("waiting for "+goal, "reason", reason)
		}
		if wait.SleepFor(ctx, pollInterval) != nil {
			return fmt.Errorf("wait for %s: %w; last state: %w", goal, context.Cause(ctx), reason)
		}
	}
}

// WaitForPolicy returns the text of policy.txt once the cluster has generated
// its log key, which needs all seven parties.
func WaitForPolicy(ctx context.Context, genesis *protocol.Membership, logger *slog.Logger) (policy []byte, err error) {
	err = WaitUntil(ctx, logger, "the log key", func() (err error) {
		policy, err = FetchPolicy(ctx, genesis)
		return err
	})
	return policy, err
}

// WaitForLatestPolicy is WaitForPolicy for a genesis that may be outdated. It follows the
// epochs through the public URLs.
func WaitForLatestPolicy(ctx context.Context, genesis *protocol.Membership, logger *slog.Logger) ([]byte, error) {
	policy, err := WaitForPolicy(ctx, genesis, logger)
	if err != nil {
		return nil, err
	}
	latest, err := receipt.ParsePolicy(policy)
	if err != nil {
		return nil, err
	}
	err = WaitUntil(ctx, logger, "five parties to confirm the epoch", func() (err error) {
		latest, err = logclient.ConfirmLatestPolicy(ctx, latest, logclient.Options{})
		return err
	})
	return latest.Text, err
}

// FetchPolicy trusts a log key only if three parties report it, one of which is
// honest, and a published checkpoint verifies under the resulting policy. The
// checkpoint alone is not enough: cosignatures do not cover the log key, so a
// Byzantine party can add a signature by its own key to a real checkpoint.
func FetchPolicy(ctx context.Context, genesis *protocol.Membership) ([]byte, error) {
	cluster := clusterstatus.FetchCluster(ctx, genesis)
	reporters := make(map[string]protocol.PartySet)
	for _, party := range cluster {
		if party.Report != nil && len(party.Report.LogKey) == ed25519.PublicKeySize {
			key := string(party.Report.LogKey)
			reporters[key] = reporters[key].With(party.Party)
		}
	}
	if len(reporters) == 0 {
		details := append([]string{fmt.Sprintf("parties that are not ready: [%s]", protocol.AllParties&^cluster.GetReadyParties())}, cluster.DescribeCeremonies()...)
		return nil, fmt.Errorf("no party reports a log key; %s", strings.Join(details, "; "))
	}
	for key, parties := range reporters {
		if parties.Count() >= protocol.WeakQuorum {
			policy := cosign.FormatPolicy(genesis, ed25519.PublicKey(key))
			return policy, verifyPublishedCheckpoint(ctx, genesis, policy, parties)
		}
	}
	return nil, fmt.Errorf("fewer than %d parties report the same log key", protocol.WeakQuorum)
}

// verifyPublishedCheckpoint succeeds if one of parties serves a checkpoint that
// satisfies the policy.
func verifyPublishedCheckpoint(ctx context.Context, genesis *protocol.Membership, policyText []byte, parties protocol.PartySet) error {
	policy, err := receipt.ParsePolicy(policyText)
	if err != nil {
		return err
	}
	var failures []error
	for _, id := range parties.ListMembers() {
		note, err := clusterstatus.FetchBody(ctx, genesis.GetParty(id).PublicURL+"/checkpoint")
		if err == nil {
			if _, err = policy.VerifyCheckpoint(note); err == nil {
				return nil
			}
		}
		failures = append(failures, fmt.Errorf("checkpoint of %s: %w", id, err))
	}
	return errors.Join(failures...)
}

// CheckClusterIsNew returns an error if a reachable party reports a log key.
// Generating that key takes all seven parties, so none of them may claim a
// first start afterwards.
func CheckClusterIsNew(ctx context.Context, genesis *protocol.Membership) error {
	for _, party := range clusterstatus.FetchCluster(ctx, genesis) {
		if party.Report != nil && len(party.Report.LogKey) > 0 {
			return fmt.Errorf("%s at %s reports a log key, so every party has already started once; use `custody setup restore`", party.Party, party.URL)
		}
	}
	return ctx.Err()
}
