package history

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/test/cluster"
)

// TestProductMutations plants one defect at a time in the product, runs the fault
// scenario that exploits it, and requires the checker's violation. The overlay
// goes in GOFLAGS, so it reaches both the custody binary and the scenario's SDK.
func TestProductMutations(t *testing.T) {
	if os.Getenv("CUSTODY_MUTATIONS") == "" {
		t.Skip("set CUSTODY_MUTATIONS=1 to build and run the mutated products")
	}
	root := cluster.GetRepositoryRoot(t)
	for _, mutation := range []struct {
		name, file, original, replacement, scenario string
		expected                                    Check
	}{
		// It keeps only a few of them, because the scenario waits for a refused replay.
		{"signer-keeps-nonces", "internal/signer/nonce/pool.go", "clear(taken)",
			"for i, slot := range taken { taken[i] = nil; if slot != nil && (sequence+uint64(i))%8 == 1 { taken[i] = new(*slot); p.unusedCount++ } }", "replay-commitments", ReusedNonce},
		// It ignores only some, because the scenario waits for a refusal.
		{"signer-ignores-opening", "internal/signer/gate/gate.go", "*commitment != entry.Commitment", "*commitment != entry.Commitment && commitment[0]%2 == 0", "request-unlogged", UngatedShare},
		{"nonces-are-not-random", "internal/crypto/frost/nonce.go", "nonce.seed = [seedSize]byte(seeds[i*seedSize:])",
			"nonce.seed = [seedSize]byte{byte(firstIndex/2 + i), 1}", "none", RepeatedCommitment},
		// It trusts only some, because the scenario waits for a receipt.
		{"sdk-trusts-one-refusal", "internal/sdk/keys.go", "matchCount >= protocol.WeakQuorum", "matchCount >= protocol.WeakQuorum || t[id-1][0]%8 == 0", "refuse-and-log", FalseRefusal},
	} {
		t.Run(mutation.name, func(t *testing.T) {
			path, directory := filepath.Join(root, mutation.file), t.TempDir()
			source, err := os.ReadFile(path)
			cluster.RequireNoError(t, err)
			if count := strings.Count(string(source), mutation.original); count != 1 {
				t.Fatalf("%s has %d occurrences of %q, expected 1", mutation.file, count, mutation.original)
			}
			mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
			cluster.RequireNoError(t, os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), mutation.original, mutation.replacement, 1)), 0o600))
			overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: mutatedPath}})
			cluster.RequireNoError(t, err)
			cluster.RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
			result := cluster.Command{
				Arguments: []string{"go", "test", "./test/faults", "-count=1", "-run", "^TestFaults$//^" + mutation.scenario + "$"}, Directory: root,
				Environment: []string{"GOFLAGS=" + os.Getenv("GOFLAGS") + " -overlay=" + overlayPath, cluster.BinaryVariable + "="},
			}.Run(t)
			if !strings.Contains(result.Stdout, "history violation "+string(mutation.expected)) {
				t.Fatalf("scenario %s has no violation %s:\n%s%s", mutation.scenario, mutation.expected, result.Stdout, result.Stderr)
			}
			// These lines show the counts, and whether another check of the scenario failed too.
			for line := range strings.Lines(result.Stdout) {
				if strings.Contains(line, "_test.go:") {
					t.Logf("%.250s", strings.TrimSpace(line))
				}
			}
		})
	}
}
