package ordering

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/test/assert"
)

// Only five parties run, so party 1 gets four reports.
func TestRestoredVoteLogDoesNotResumeWithFourReports(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]func(path string, backup []byte) error{
		"NewFile": func(path string, backup []byte) error {
			return errors.Join(os.Remove(path), os.WriteFile(path, backup, 0o600))
		},
		"SameFile": func(path string, backup []byte) error { return os.WriteFile(path, backup, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			stopParties := func() {
				for _, id := range runningParties.ListMembers() {
					c.parties[id].stop()
				}
			}
			stopParties()
			path := GetVoteLogPath(c.parties[1].directory)
			backup := assert.RequireValue(os.ReadFile(path))
			// No vote is cast in this start, so the backup lacks none and cannot be found stale.
			c.startParty(1)
			waitUntil(t, "the start has written a new file", func() bool {
				return !bytes.HasPrefix(assert.RequireValue(os.ReadFile(path)), backup[:40])
			})
			stopParties()
			assert.RequireNoError(t, restore(path, backup))
			c.startParties()
			host := c.parties[1].host.Load()
			waitUntil(t, "the other four parties vote", func() bool {
				for _, id := range runningParties.Without(1).ListMembers() {
					if !c.parties[id].host.Load().GetStatus().Voting {
						return false
					}
				}
				return true
			})
			if status := host.GetStatus(); status.Phase != consensus.PhaseQuerying || status.CaughtUp || status.Stale {
				t.Errorf("status is %+v, expected phase %s, neither caught up nor stale", status, consensus.PhaseQuerying)
			}
		})
	}
}

func TestIdleVoteLogProvesThatItsLastRecordWasSynced(t *testing.T) {
	t.Parallel()
	observer := newOutputObserver(t, 0)
	c, disk := &cluster{t: t, observer: observer}, observer.disks[1]
	c.parties[1].directory = disk.Directory
	host, path := c.startParty(1), GetVoteLogPath(disk.Directory)
	waitUntil(t, "the first record is durable", func() bool {
		return bytes.Contains(disk.ReadSynced(path), consensus.CreateFirstStartRecord(identities.Genesis, 1)[:32])
	})
	finalization := signFinalization(&protocol.Block{Version: protocol.MinProposedBlockVersion, Height: 1, View: consensus.MakeView(1, 1)})
	host.postEvent(func(now time.Time) { host.loop.core.Receive(now, 2, finalization.Marshal()) })
	directory := t.TempDir()
	waitUntil(t, "a flipped bit in the last record is corruption", func() bool {
		synced := bytes.Clone(disk.ReadSynced(path))
		offset := bytes.LastIndex(synced, finalization.Signatures[0][:])
		if offset < 0 {
			return false
		}
		synced[offset] ^= 1
		assert.RequireNoError(t, os.WriteFile(GetVoteLogPath(directory), synced, 0o600))
		log, _, err := OpenVoteLog(directory, slog.New(slog.DiscardHandler))
		assert.RequireNoError(t, err)
		assert.RequireNoError(t, log.Close())
		_, err = os.Stat(filepath.Join(directory, "votes.log.corrupt"))
		return err == nil
	})
}

func waitUntil(t *testing.T, description string, isReached func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isReached(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout before %s", description)
		}
	}
}

// That release did not identify the file, so its vote log could be a backup.
func TestVoteLogOfRelease97c0637OpensWholeAsCopy(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	assert.RequireNoError(t, os.WriteFile(GetVoteLogPath(directory), assert.RequireValue(os.ReadFile("testdata/97c0637-votes.log")), 0o600))
	log, records, err := OpenVoteLog(directory, slog.New(slog.DiscardHandler))
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, log.Close())
	if len(records) != 25 {
		t.Fatalf("the vote log has %d records, expected 25", len(records))
	}
	c := &cluster{t: t}
	c.parties[1].directory = directory
	host := c.startParty(1)
	waitUntil(t, "the first status", func() bool { return host.GetStatus().Phase != "" })
	if status := host.GetStatus(); status.Stale || status.View != consensus.MakeView(2, 3) || host.GetMinPeerCount() != protocol.Quorum {
		t.Errorf("status is %+v with %d needed peers, expected view 2.3, not stale, and five", status, host.GetMinPeerCount())
	}
}
