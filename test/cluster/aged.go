package cluster

import (
	"fmt"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/test/hostfaults"
)

// CreateAged leaves a stopped cluster in options.Directory whose history is age old. It runs
// `custody dev` with a clock that is behind, so the real binary later needs no setting for tests.
func CreateAged(t testing.TB, options devnet.Options, age time.Duration) {
	t.Helper()
	directory := t.TempDir()
	executable, err := hostfaults.BuildWithClockOffset(filepath.Join(GetRepositoryRoot(t), "cmd", "custody"), directory)
	RequireNoError(t, err)
	host, err := hostfaults.Open(filepath.Join(directory, "host"))
	RequireNoError(t, err)
	host.SetClockOffset(-age)
	dev := &devnet.Process{Name: "dev", LogFile: filepath.Join(directory, "dev.log"), Command: []string{
		"env", hostfaults.PathVariable + "=" + filepath.Join(directory, "host"), executable,
		"dev", "--dir", options.Directory, "--base-port", strconv.Itoa(options.BasePort), "--keys", strconv.Itoa(options.KeyCount),
	}}
	RequireNoError(t, dev.Start())
	defer func() { RequireNoError(t, dev.Stop()) }()
	WaitUntil(t, "dev.json", func() error {
		if _, err := devnet.LoadManifest(options.Directory); err != nil {
			return fmt.Errorf("%w\n%s", err, dev.ReadLogTail())
		}
		return nil
	})
}
