// Package hostfaults delays the fsyncs and steps the clock of a running server, without any
// change to its code. It needs Linux 5.19.
//
// A Host's parameters are in a file that every process maps. The program in launcher delays the
// fsyncs of any executable, by a seccomp filter. Go reads the clock without a system call, so the
// clock steps only in an executable from BuildWithClockOffset.
package hostfaults

import (
	"errors"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PathVariable names the parameter file to the executable that the launcher starts.
const PathVariable = "CUSTODY_HOST_FAULTS"

// parameters is the content of the file. The source in clock.go reads its first field.
type parameters struct {
	clockOffset, fsyncDelay, delayedFsyncCount atomic.Int64
	isDiskStalled                              atomic.Bool
}

const stallPollInterval = 10 * time.Millisecond

// Host is the disk and the clock of one party. It is safe for concurrent use.
type Host struct {
	path string
	// parameters stays mapped until the process ends.
	parameters *parameters
}

// Open maps the parameter file at path. A new file has no fault.
func Open(path string) (*Host, error) {
	const size = unsafe.Sizeof(parameters{})
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	truncateErr := file.Truncate(int64(size))
	address, err := unix.MmapPtr(int(file.Fd()), 0, nil, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return &Host{path: path, parameters: (*parameters)(address)}, errors.Join(truncateErr, err, file.Close())
}

// WrapCommand returns the command that runs command on h, with the same process ID.
func (h *Host) WrapCommand(launcherPath string, command []string) []string {
	return append([]string{launcherPath, h.path}, command...)
}

// SetClockOffset steps the wall clock to the true time plus offset.
func (h *Host) SetClockOffset(offset time.Duration) { h.parameters.clockOffset.Store(int64(offset)) }

// SetFsyncDelay delays each later fsync and fdatasync, independently of the others.
func (h *Host) SetFsyncDelay(delay time.Duration) { h.parameters.fsyncDelay.Store(int64(delay)) }

// SetDiskStalled blocks every fsync and fdatasync after its delay, for as long as isStalled is true.
func (h *Host) SetDiskStalled(isStalled bool) { h.parameters.isDiskStalled.Store(isStalled) }

// GetDelayedFsyncCount returns the number of calls that have had a delay.
func (h *Host) GetDelayedFsyncCount() int64 { return h.parameters.delayedFsyncCount.Load() }

// DelayFsync waits for the present delay, and for the end of a stall. The launcher calls it for each fsync.
func (h *Host) DelayFsync() {
	if delay := h.parameters.fsyncDelay.Load(); delay > 0 {
		h.parameters.delayedFsyncCount.Add(1)
		time.Sleep(time.Duration(delay))
	}
	for h.parameters.isDiskStalled.Load() {
		time.Sleep(stallPollInterval)
	}
}
