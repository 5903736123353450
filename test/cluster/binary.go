// Package cluster runs real custody processes for tests. A package that uses it
// must call Main from its TestMain.
package cluster

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/purlane/custody/test/suite"
)

// BinaryVariable names a prebuilt custody binary, such as one with the race
// detector, to use instead of building one.
const BinaryVariable = "CUSTODY_TEST_BINARY"

// omitDebugInfoFlag halves the time of a link. Stack traces and profiles need no DWARF.
const omitDebugInfoFlag = "-ldflags=-w"

// binaryDirectory is set by Main.
var binaryDirectory string

// Main runs the tests, unless -short is set, and removes the built binary.
func Main(m *testing.M) {
	// A test that waits for a slot counts as running, so only the slots may limit the tests.
	// A -parallel on the command line overrides this.
	if err := flag.Set("test.parallel", "100"); err != nil {
		panic(err)
	}
	suite.SelectTemporaryDirectory()
	if testing.Short() {
		fmt.Println("skipped with -short: these tests start real processes")
		return
	}
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "custody-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

var findRepositoryRoot = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(moduleFile))), err
})

// GetRepositoryRoot returns the directory of go.mod.
func GetRepositoryRoot(t testing.TB) string {
	t.Helper()
	root, err := findRepositoryRoot()
	RequireNoError(t, err)
	return root
}

var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(BinaryVariable); path != "" {
		return filepath.Abs(path)
	}
	if binaryDirectory == "" {
		return "", errors.New("TestMain does not call cluster.Main")
	}
	root, err := findRepositoryRoot()
	if err != nil {
		return "", err
	}
	// Listing the sources makes them inputs of the cached test result, which
	// otherwise would survive a change to a package that only the binary imports.
	for _, name := range []string{"cmd", "internal", "client", "receipt", "examples"} {
		if err := filepath.WalkDir(filepath.Join(root, name), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	path := filepath.Join(binaryDirectory, "custody")
	return path, buildProgram(root, "./cmd/custody", path)
})

// buildProgram builds the main package at packagePath of the module in sourceDirectory.
func buildProgram(sourceDirectory, packagePath, outputPath string) error {
	build := exec.Command("go", "build", omitDebugInfoFlag, "-o", outputPath, packagePath)
	build.Dir = sourceDirectory
	// The README's demo has this setting and fills the build cache. The other settings of
	// scripts/release compile every package again, which takes two cores a minute.
	build.Env = append(build.Environ(), "GOEXPERIMENT=simd")
	if suite.IsFull() {
		build.Args = slices.Insert(build.Args, 2, "-trimpath")
		build.Env = append(build.Env, "CGO_ENABLED=0")
	}
	return runBuild(build, outputPath)
}

// GetBinary returns the path of the custody binary, which it builds once.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	RequireNoError(t, err)
	return path
}

// Command is a program to run to completion.
type Command struct {
	Arguments []string
	Directory string
	// Environment is added to the test's own.
	Environment []string
}

// Result is the outcome of a Command.
type Result struct {
	ExitCode       int
	Stdout, Stderr string
	// PeakMemoryKiB is the largest resident size. Linux reports at least that of the test at the start.
	PeakMemoryKiB int64
}

// commandTimeout allows for compiling the module on two busy cores.
const commandTimeout = 8 * time.Minute

// Run runs the command. It fails the test only if the program cannot be run.
func (c Command) Run(t testing.TB) Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, c.Arguments[0], c.Arguments[1:]...)
	command.Dir, command.Stdout, command.Stderr, command.WaitDelay = c.Directory, &stdout, &stderr, time.Second
	command.Env = append(command.Environ(), c.Environment...)
	if err := command.Run(); command.ProcessState == nil || ctx.Err() != nil {
		t.Fatalf("run %q: %v\n%s%s", c.Arguments, errors.Join(err, ctx.Err()), &stdout, &stderr)
	}
	return Result{command.ProcessState.ExitCode(), stdout.String(), stderr.String(), command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss}
}

// RequireSuccess runs the command, requires exit code 0 and returns its stdout.
func (c Command) RequireSuccess(t testing.TB) string {
	t.Helper()
	result := c.Run(t)
	if result.ExitCode != 0 {
		t.Fatalf("%q: exit code %d, expected 0\n%s%s", c.Arguments, result.ExitCode, result.Stdout, result.Stderr)
	}
	return result.Stdout
}

// RequireFailure runs the command and requires a failure whose stderr contains expected.
func (c Command) RequireFailure(t testing.TB, expected string) {
	t.Helper()
	if result := c.Run(t); result.ExitCode == 0 || !strings.Contains(result.Stderr, expected) {
		t.Fatalf("%q: exit code %d, expected a failure with %q\n%s%s", c.Arguments, result.ExitCode, expected, result.Stdout, result.Stderr)
	}
}

// NewCommand returns the custody command with the given arguments.
func NewCommand(t testing.TB, arguments ...string) Command {
	t.Helper()
	return Command{Arguments: append([]string{GetBinary(t)}, arguments...)}
}
