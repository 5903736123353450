package cluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const (
	// ReleaseCommit is the last release. A cluster may mix it with this source.
	ReleaseCommit = "9c60989bca251402eea4680643381d667a142f69"
	// ReleaseSourceVariable names a directory with the source of ReleaseCommit, to use
	// instead of the repository's history.
	ReleaseSourceVariable = "CUSTODY_TEST_RELEASE_SOURCE"
)

// GetReleaseProgram is GetProgram for the source of ReleaseCommit, with the build
// settings of GetBinary. If the checkout lacks that commit, it skips the test, or
// fails it if the environment variable CI is set.
func GetReleaseProgram(t testing.TB, packagePath string) string {
	t.Helper()
	programMutex.Lock()
	defer programMutex.Unlock()
	path := filepath.Join(binaryDirectory, "release", filepath.Base(packagePath))
	if _, err := os.Stat(path); err != nil {
		RequireNoError(t, buildProgram(getReleaseSource(t), packagePath, path))
	}
	return path
}

// getReleaseSource requires programMutex.
func getReleaseSource(t testing.TB) (directory string) {
	t.Helper()
	if directory = os.Getenv(ReleaseSourceVariable); directory != "" {
		return directory
	}
	directory = filepath.Join(binaryDirectory, "release-source")
	if _, err := os.Stat(directory); err == nil {
		return directory
	}
	root, archivePath := GetRepositoryRoot(t), directory+".tar"
	if err := exec.Command("git", "-C", root, "cat-file", "-e", ReleaseCommit).Run(); err != nil {
		endTest := t.Skipf
		if os.Getenv("CI") != "" {
			endTest = t.Fatalf
		}
		endTest("the checkout has no commit %.7s (git: %v); fetch the whole history, or set %s", ReleaseCommit, err, ReleaseSourceVariable)
	}
	Command{Arguments: []string{"git", "-C", root, "archive", "--prefix", "release-source/", "--output", archivePath, ReleaseCommit}}.RequireSuccess(t)
	Command{Arguments: []string{"tar", "-xf", archivePath, "-C", binaryDirectory}}.RequireSuccess(t)
	return directory
}
