package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/test/assert"
)

func TestCreateKeysRefusesRangeThatAShellPadsDifferently(t *testing.T) {
	membership := logtest.NewCluster(t).Genesis
	for i := range membership.Parties {
		membership.Parties[i].Address = strings.TrimPrefix(membership.Parties[i].PublicURL, "http://")
	}
	genesis := config.MarshalGenesis(membership)
	for operation, isRefused := range map[string]bool{
		"create-keys k-{08..100}":                true,
		"create-keys a k-{00..100}":              true,
		"create-keys --keys-file keys.txt":       true,
		"create-keys k-{008..100}":               false,
		"create-keys k-{0..100}":                 false,
		"create-keys k-{10..100}":                false,
		"create-keys k-{08..99} k-100":           false,
		"create-keys k-098 k-099 k-100":          false,
		"create-keys k-09 k-10 k-11 k-{12..100}": false,
		"freeze-keys k-{08..100}":                false, // `governance list` prints existing keys in this form.
	} {
		directory := t.TempDir()
		assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "genesis.json"), genesis, 0o600))
		assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "keys.txt"), []byte("k-{08..100}\n"), 0o600))
		exitCode, output := runWithPipe(t, directory, nil, 0, "governance propose --genesis genesis.json --out proposal "+operation)
		if isRefused && (exitCode != 1 || !strings.Contains(output, "is ambiguous")) || !isRefused && exitCode != 0 {
			t.Errorf("%s: exit code is %d and output is %q, expected a refusal: %t", operation, exitCode, output, isRefused)
		}
	}
}
