package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// requirePrograms skips the test if one of the programs is not installed.
func requirePrograms(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			t.Skip(err)
		}
	}
}

func runProgram(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	return cluster.Command{Arguments: arguments, Directory: directory}.RequireSuccess(t)
}

// TestInstalledBinariesRunDemo builds the committed tree, not the working tree.
func TestInstalledBinariesRunDemo(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	requirePrograms(t, "git", "bash", "tar", "sha256sum")
	root := cluster.GetRepositoryRoot(t)
	if _, err := os.Stat(filepath.Join(root, ".git")); err != nil {
		t.Skip(err)
	}
	clone, installed, released := filepath.Join(t.TempDir(), "clone"), t.TempDir(), t.TempDir()
	runProgram(t, "", "git", "clone", "--quiet", "file://"+root, clone)
	revision := strings.TrimSpace(runProgram(t, clone, "git", "describe", "--tags", "--match", "v[0-9]*", "--always"))

	cluster.Command{Arguments: []string{"go", "install", "./cmd/custody"}, Directory: clone, Environment: []string{"GOBIN=" + installed}}.RequireSuccess(t)
	runProgram(t, clone, "scripts/release", released, runtime.GOOS+"/"+runtime.GOARCH)
	cluster.RequireNoError(t, os.RemoveAll(clone))

	name := strings.Join([]string{"custody", revision, runtime.GOOS, runtime.GOARCH}, "-")
	runProgram(t, released, "sha256sum", "--check", "SHA256SUMS")
	runProgram(t, released, "tar", "-xzf", name+".tar.gz")
	releasedBinary := filepath.Join(released, name, "custody")
	if version := runProgram(t, "", releasedBinary, "--version"); !strings.HasPrefix(version, "custody "+revision+"\n") {
		t.Errorf("--version printed %q, expected %s", version, revision)
	}

	checkDemo(t, filepath.Join(installed, "custody"))
	checkDemo(t, releasedBinary)
}

func TestDemo(t *testing.T) {
	cluster.RunInParallel(t)
	checkDemo(t, cluster.GetBinary(t))
}

func checkDemo(t *testing.T, binary string) {
	directory := t.TempDir()
	output := cluster.Command{Arguments: []string{binary, "demo"}, Directory: directory, Environment: []string{"TMPDIR=" + directory}}.RequireSuccess(t)
	if !strings.Contains(output, "receipts are valid") || !strings.Contains(output, "is sound") || !strings.Contains(output, "ledger/batches/1.jsonl") {
		t.Errorf("%s demo does not report its verification, audit and batch:\n%s", binary, output)
	}
	if !strings.Contains(output, "1 signed, 11 already signed") {
		t.Errorf("%s demo does not sign the approved payout:\n%s", binary, output)
	}
	if remaining, err := os.ReadDir(directory); err != nil || len(remaining) > 0 {
		t.Errorf("%s demo left %v, %v", binary, remaining, err)
	}
}
