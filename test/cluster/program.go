package cluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

var (
	programMutex sync.Mutex
	programPaths = make(map[string]string)
)

// GetProgram returns the path of the executable of the main package at
// packagePath, relative to the repository root. It builds each once.
func GetProgram(t testing.TB, packagePath string) string {
	t.Helper()
	programMutex.Lock()
	defer programMutex.Unlock()
	if programPaths[packagePath] == "" {
		path := filepath.Join(binaryDirectory, filepath.Base(packagePath))
		build := exec.Command("go", "build", omitDebugInfoFlag, "-o", path, packagePath)
		build.Dir = GetRepositoryRoot(t)
		RequireNoError(t, runBuild(build, path))
		programPaths[packagePath] = path
	}
	return programPaths[packagePath]
}

// runBuild runs a `go build` that writes outputPath, in binaryDirectory. That command caches no
// executable, but does not link if the output has the right build ID. So the output starts
// as a copy of the last executable of that name, from any package. A failed copy only costs a link.
func runBuild(build *exec.Cmd, outputPath string) error {
	// Two concurrent builds would each compile every package that the build cache lacks.
	name := strings.TrimPrefix(outputPath, binaryDirectory)
	lock, err := tryLock(name)
	for ; errors.Is(err, syscall.EADDRINUSE); lock, err = tryLock(name) {
		time.Sleep(slotPollInterval)
	}
	if err != nil {
		return err
	}
	defer lock.Close()

	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		cacheDirectory = binaryDirectory
	}
	cachedPath := filepath.Join(cacheDirectory, "custody-test", name)
	if err := errors.Join(os.MkdirAll(filepath.Dir(cachedPath), 0o700), os.MkdirAll(filepath.Dir(outputPath), 0o700)); err != nil {
		return err
	}
	_ = copyExecutable(cachedPath, outputPath)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("run %q in %s: %w\n%s", build.Args, build.Dir, err, output)
	}
	_ = copyExecutable(outputPath, cachedPath)
	return nil
}

// copyExecutable replaces destination atomically. It writes in a child process: a concurrent
// fork would inherit this process's descriptor, and an exec of the file would fail with ETXTBSY.
func copyExecutable(source, destination string) error {
	pendingPath := destination + "." + rand.Text()
	defer os.Remove(pendingPath)
	if err := exec.Command("cp", source, pendingPath).Run(); err != nil {
		return err
	}
	return os.Rename(pendingPath, destination)
}
