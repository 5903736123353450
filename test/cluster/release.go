package cluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const (
	// ReleaseCommit is the last release. A cluster may mix it with this source.
	ReleaseCommit = "de5420b315e40e527ca74537f631b645c0d2987a"
	// Version4ReleaseCommit is the release before it, and the last one with only the rules of block version 4.
	Version4ReleaseCommit = "9c60989bca251402eea4680643381d667a142f69"
	// ReleaseSourceVariable names a directory with the source of each release, to use instead of the
	// repository's history. Each is in a subdirectory that has the first seven digits of its commit as its name.
	ReleaseSourceVariable = "CUSTODY_TEST_RELEASE_SOURCE"
)

// GetReleaseProgram is GetProgramOfCommit for ReleaseCommit.
func GetReleaseProgram(t testing.TB, packagePath string) string {
	t.Helper()
	return GetProgramOfCommit(t, ReleaseCommit, packagePath)
}

// GetProgramOfCommit is GetProgram for the source of commit, with the build
// settings of GetBinary. If the checkout lacks that commit, it skips the test, or
// fails it if the environment variable CI is set.
func GetProgramOfCommit(t testing.TB, commit, packagePath string) string {
	t.Helper()
	programMutex.Lock()
	defer programMutex.Unlock()
	path := filepath.Join(binaryDirectory, "release-"+commit, filepath.Base(packagePath))
	if _, err := os.Stat(path); err != nil {
		RequireNoError(t, buildProgram(getReleaseSource(t, commit), packagePath, path))
	}
	return path
}

// getReleaseSource requires programMutex.
func getReleaseSource(t testing.TB, commit string) (directory string) {
	t.Helper()
	if directory = os.Getenv(ReleaseSourceVariable); directory != "" {
		return filepath.Join(directory, commit[:7])
	}
	directory = filepath.Join(binaryDirectory, "source-"+commit)
	if _, err := os.Stat(directory); err == nil {
		return directory
	}
	root, archivePath := GetRepositoryRoot(t), directory+".tar"
	if err := exec.Command("git", "-C", root, "cat-file", "-e", commit).Run(); err != nil {
		endTest := t.Skipf
		if os.Getenv("CI") != "" {
			endTest = t.Fatalf
		}
		endTest("the checkout has no commit %.7s (git: %v); fetch the whole history, or set %s", commit, err, ReleaseSourceVariable)
	}
	Command{Arguments: []string{"git", "-C", root, "archive", "--prefix", filepath.Base(directory) + "/", "--output", archivePath, commit}}.RequireSuccess(t)
	Command{Arguments: []string{"tar", "-xf", archivePath, "-C", binaryDirectory}}.RequireSuccess(t)
	return directory
}
