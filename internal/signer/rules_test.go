package signer_test

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/signer"
	"github.com/purlane/custody/test/assert"
)

// upgradeRequestCounter counts the log lines that ask for an upgrade.
type upgradeRequestCounter struct{ atomic.Int32 }

func (c *upgradeRequestCounter) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "upgrade it") {
		c.Add(1)
	}
	return len(line), nil
}

func TestRunningSignerSaysThatItHasBecomeTooOld(t *testing.T) {
	log := relaytest.NewLog(t, 0)
	log.RunCeremonies()
	_, endpoint := relaytest.StartRelay(t, log, 1)
	var lines upgradeRequestCounter
	started := assert.RequireValue(signer.New(signer.Config{
		Membership: log.Genesis, Party: 1, SignerKey: log.Secrets(1).SignerKey, EncryptionKey: log.Secrets(1).EncryptionKey,
		ReplicaAddress: endpoint.Address, Logger: slog.New(slog.NewTextHandler(&lines, nil)), Metrics: prometheus.NewRegistry(),
	}))
	relaytest.StartService(t, func(ctx context.Context) { _ = started.Run(ctx) })
	relaytest.WaitUntil(t, "the signer is ready", started.IsReady)
	if lines.Load() > 0 {
		t.Fatal("the signer asks for an upgrade under rules that it knows")
	}
	log.UnknownVersionCount.Store(1)
	log.AppendRecords(relaytest.NewRequest([32]byte{}, []byte("message")))
	relaytest.WaitUntil(t, "the signer asks for an upgrade", func() bool { return lines.Load() == 1 })
}
