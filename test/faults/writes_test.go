package faults

import (
	"errors"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/test/cluster"
)

// failWrites makes the file writes of two replicas fail, as a full disk does,
// and requires that they stop and name the cause. The limit leaves room for the
// log file, which is smaller than the block store.
func (r *run) failWrites() {
	const fileSizeLimit = 32 << 10
	parties := r.fetchLeaderPair()
	r.forEachParty(parties, func(party *devnet.Party) error {
		cluster.RequireNoError(r.t, os.Truncate(party.Replica.LogFile, 0))
		return unix.Prlimit(party.Replica.GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: fileSizeLimit, Max: fileSizeLimit}, nil)
	})
	r.forEachParty(parties, func(party *devnet.Party) error {
		cluster.WaitUntil(r.t, "the replica stops", func() error {
			if party.Replica.IsRunning() {
				return errors.New("it is running")
			}
			return nil
		})
		if tail := party.Replica.ReadLogTail(); !strings.Contains(tail, "file too large") {
			r.t.Errorf("the log of %s does not name the cause:\n%s", party.ID, tail)
		}
		if code := party.Replica.GetExitCode(); code != process.NoRestartExitCode {
			r.t.Errorf("%s exited with %d, expected %d", party.ID, code, process.NoRestartExitCode)
		}
		return nil
	})
	r.holdFault(parties)
	r.restartParties(parties)
}
