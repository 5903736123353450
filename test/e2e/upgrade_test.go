package e2e

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
)

// TestUpgradeFromRelease starts this build on the directory of a cluster of the
// release that was killed under load. testdata/create-release-fixture.sh created it.
func TestUpgradeFromRelease(t *testing.T) {
	directory := extractArchive(t, "testdata/release.tar.zst")
	runCustody := func(arguments ...string) {
		t.Helper()
		command := cluster.NewCommand(t, append(arguments, "--policy", "policy.txt")...)
		command.Directory = directory
		command.RequireSuccess(t)
	}
	runCustody("verify", "--payouts", "receipts.jsonl")
	lines, err := os.ReadFile(filepath.Join(directory, "receipts.jsonl"))
	cluster.RequireNoError(t, err)

	running := cluster.Start(t, devnet.Options{Directory: directory, KeyCount: 2})
	running.WaitForParties(t, protocol.AllParties)
	sdk := running.NewClient(t, nil)
	receipts := running.SignWithEveryKey(t)
	for line := range bytes.Lines(lines) {
		original := new(receipt.Receipt)
		cluster.RequireNoError(t, json.Unmarshal(line, original))
		receipts = append(receipts, original)

		again, refusal := signRequest(t, sdk, getRequest(original))
		requireSameEntry(t, running.Endpoint, original, again, refusal)
		again, refusal = fetchReceipt(t, sdk, original.RequestID)
		requireSameEntry(t, running.Endpoint, original, again, refusal)
	}
	// A row that this build encoded differently would get request_id_conflict.
	runCustody("sign", "--gateway", running.Manifest.Gateway.URL, "--token-file", "gateway/token", "--out", "again.jsonl", "payouts.csv")
	runCustody("monitor", "--state", "monitor", "--once", "--key", "key-0")
	runCustody("audit", "--state", "audit")

	wiped := protocol.NewPartySet(7)
	running.KillParties(wiped)
	cluster.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "party-7", "data")))
	running.StartParties(t, wiped)
	running.WaitForParties(t, wiped)
	running.CheckLogged(t, protocol.AllParties, receipts)

	// With two other parties down, a receipt needs the wiped one.
	running.KillParties(protocol.NewPartySet(1, 2))
	running.SignWithEveryKey(t)
	running.KillParties(wiped)
	runCustody("store", "check", "--config", "party-7/replica.toml")
}

// extractArchive extracts the regular files of a .tar.zst file to a temporary
// directory, and returns that directory.
func extractArchive(t *testing.T, archivePath string) string {
	compressed, err := os.ReadFile(archivePath)
	cluster.RequireNoError(t, err)
	decoder, err := zstd.NewReader(bytes.NewReader(compressed))
	cluster.RequireNoError(t, err)
	defer decoder.Close()
	directory, archive := t.TempDir(), tar.NewReader(decoder)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return directory
		}
		cluster.RequireNoError(t, err)
		if header.Typeflag != tar.TypeReg {
			continue
		}
		content, err := io.ReadAll(archive)
		path := filepath.Join(directory, header.Name)
		cluster.RequireNoError(t, errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
	}
}
