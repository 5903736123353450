package upgrade

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

const (
	// floodBandwidth, in Mbit/s, is the one that docs/reference/sizing.md recommends.
	floodBandwidth     = 100
	maxBlockGap        = 2 * time.Second
	floodDuration      = 9 * time.Second
	heightPollInterval = 100 * time.Millisecond
)

// The release's clients send a whole batch at once, whatever their grants.
func TestReleaseClientsThatFillTheLinksDelayNoBlock(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	profile := newTestProfile(lastRelease)
	profile.usesTap = false
	r := startRun(t, profile)
	r.upgradeAtOnce(protocol.AllParties)
	r.stopObservers()
	r.SetBandwidth(floodBandwidth)
	defer r.SetBandwidth(0)

	// The load is about ten times floodBandwidth.
	load := &devnet.Process{Name: "load", LogFile: r.getPath("logs/load.log"), Command: []string{
		r.getBinary(release), "bench", "--dir", r.directory, "--keys", "1", "--duration", "1m",
		"--clients", "30", "--batch", "1000", "--rate", "8000", "--message-size", "16000",
	}}
	cluster.RequireNoError(t, load.Start())
	defer load.Kill()
	cluster.WaitUntil(t, "a full link", func() error {
		const minByteCount = 1 << 20
		if byteCount := r.CountThrottledBytes(1); byteCount < minByteCount {
			return fmt.Errorf("the link of party 1 has delayed %d bytes, expected at least %d", byteCount, minByteCount)
		}
		return nil
	})
	gap := r.measureLongestBlockGap(floodDuration)
	suite.ExpectFailure(t, suite.KnownBug{Name: "ignored-grants-stall-the-log", DependsOnTiming: true}, func() error {
		if gap > maxBlockGap {
			return fmt.Errorf("no block was finalized for %s, expected at most %s", gap, maxBlockGap)
		}
		return nil
	})
}

// measureLongestBlockGap returns the longest time within duration for which the height of party 1 is constant.
func (r *run) measureLongestBlockGap(duration time.Duration) (longestGap time.Duration) {
	height, changedAt := uint64(0), time.Now()
	for end := changedAt.Add(duration); time.Now().Before(end); time.Sleep(heightPollInterval) {
		if latest := r.fetchReport(1).Height; latest > height {
			height, changedAt = latest, time.Now()
		}
		longestGap = max(longestGap, time.Since(changedAt))
	}
	return longestGap
}
