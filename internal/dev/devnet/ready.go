package devnet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

const (
	watchInterval = 100 * time.Millisecond
	// stragglerTimeout is how long a start waits for the last two parties once
	// five can sign. A party that rebuilds a long log must not hold up the rest.
	stragglerTimeout = 15 * time.Second
	// signerKeysMetric is the number of payout keys of which a signer has a share.
	signerKeysMetric = "custody_signer_keys"
)

// watchProcesses calls fail once exits have made the start impossible. The first
// key generation needs every party; a later start tolerates two that fail.
func (n *Network) watchProcesses(ctx context.Context, needsAllParties bool, fail context.CancelCauseFunc) {
	describeExit := func(process *Process) error {
		if process.GetPID() == 0 || process.IsRunning() {
			return nil
		}
		return fmt.Errorf("%s exited; %s ends with:\n%s", process.Name, process.LogFile, process.ReadLogTail())
	}
	for {
		var failures []error
		for _, party := range n.parties {
			if err := party.applyToProcesses(describeExit); err != nil {
				failures = append(failures, err)
			}
		}
		if err := describeExit(n.Gateway); err != nil {
			fail(err)
		} else if len(failures) > protocol.MaxFaulty || (needsAllParties && len(failures) > 0) {
			fail(failures[0])
		}
		if wait.SleepFor(ctx, watchInterval) != nil {
			return
		}
	}
}

// waitUntilSigning waits until a request for any key would get a receipt.
func (n *Network) waitUntilSigning(ctx context.Context) error {
	var quorumTime time.Time
	return setup.WaitUntil(ctx, n.options.Logger, "the cluster to sign", func() error {
		var failures []error
		for _, party := range n.parties {
			if err := n.CheckParty(ctx, party.ID); err != nil {
				failures = append(failures, err)
			}
		}
		if len(failures) > protocol.MaxFaulty {
			return failures[0]
		}
		if quorumTime.IsZero() {
			quorumTime = time.Now()
		}
		if len(failures) > 0 && time.Since(quorumTime) < stragglerTimeout {
			return failures[0]
		}
		if err := n.checkHealthReports(ctx, time.Since(quorumTime) >= stragglerTimeout); err != nil {
			return err
		}
		if err := n.checkGateway(ctx); err != nil {
			return err
		}
		for _, failure := range failures {
			n.options.Logger.Warn("continuing without a party", "reason", failure)
		}
		return nil
	})
}

// checkHealthReports returns nil once the parties' and the gateway's reports have
// caught up with the start.
func (n *Network) checkHealthReports(ctx context.Context, allowsProblems bool) error {
	for _, party := range clusterstatus.FetchCluster(ctx, n.Genesis) {
		if !allowsProblems && party.Report != nil && len(party.Report.Problems) > 0 {
			return fmt.Errorf("%s reports that %s", party.Party, party.Report.Problems)
		}
	}
	_, err := clusterstatus.FetchBody(ctx, n.Gateway.AdminURL+"/readyz")
	return err
}

// CheckParty returns nil if party id has caught up, has published a checkpoint
// that covers the network's keys, and each of its signers holds their shares.
func (n *Network) CheckParty(ctx context.Context, id protocol.PartyID) error {
	party, keyCount := n.GetParty(id), n.directory.state.KeyCount
	report, err := clusterstatus.FetchReport(ctx, party.PublicURL, id)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", id, err)
	case !report.Ready || report.Stale:
		return fmt.Errorf("%s is in recovery phase %q, stale: %t", id, report.Recovery, report.Stale)
	case report.RulesVersion < n.options.getRulesVersion():
		return fmt.Errorf("%s has the rules of version %d, expected %d", id, report.RulesVersion, n.options.getRulesVersion())
	case report.KeyCount < keyCount:
		return fmt.Errorf("%s has %d of %d keys", id, report.KeyCount, keyCount)
	case report.SignerCount < len(party.Signers):
		return fmt.Errorf("%s has %d of %d signers", id, report.SignerCount, len(party.Signers))
	}
	if _, err := clusterstatus.FetchBody(ctx, party.PublicURL+"/lookup/key/"+GetKeyID(keyCount-1)); err != nil {
		return fmt.Errorf("%s has not published its keys: %w", id, err)
	}
	return party.applyToProcesses(func(process *Process) error {
		if process == party.Replica {
			return nil
		}
		return checkSigner(ctx, process, keyCount)
	})
}

func checkSigner(ctx context.Context, signer *Process, keyCount int) error {
	if _, err := clusterstatus.FetchBody(ctx, signer.AdminURL+"/readyz"); err != nil {
		return fmt.Errorf("%s is not ready: %w", signer.Name, err)
	}
	metrics, err := clusterstatus.FetchBody(ctx, signer.AdminURL+"/metrics")
	if err != nil {
		return fmt.Errorf("%s: %w", signer.Name, err)
	}
	_, sample, _ := strings.Cut(string(metrics), "\n"+signerKeysMetric+" ")
	var shareCount float64
	if _, err := fmt.Sscan(sample, &shareCount); err != nil {
		return fmt.Errorf("%s: read metric %s: %w", signer.Name, signerKeysMetric, err)
	}
	if int(shareCount) < keyCount {
		return fmt.Errorf("%s has shares of %d of %d keys", signer.Name, int(shareCount), keyCount)
	}
	return nil
}

// checkGateway asks for the receipt of a random request ID. That adds no log
// entry, yet not_found takes three parties that authenticate the submitter.
func (n *Network) checkGateway(ctx context.Context) error {
	gateway, err := n.NewGatewayClient()
	if err != nil {
		return err
	}
	defer gateway.Close()
	_, err = gateway.GetReceipt(ctx, "probe-"+rand.Text())
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == client.CodeNotFound {
		return nil
	}
	return fmt.Errorf("gateway answered a lookup with %w, expected not_found", err)
}

// NewGatewayClient returns an authenticated client of the network's gateway.
func (n *Network) NewGatewayClient() (*gatewayclient.Client, error) {
	token, err := config.LoadToken(n.directory.getTokenPath())
	if err != nil {
		return nil, err
	}
	return gatewayclient.New(n.getGatewayURL(), token), nil
}
