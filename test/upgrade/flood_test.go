package upgrade

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/packetnet"
	"github.com/purlane/custody/test/suite"
)

const (
	// floodBandwidth, in Mbit/s, is the one that docs/reference/sizing.md recommends.
	floodBandwidth     = 100
	maxBlockGap        = 2 * time.Second
	floodDuration      = 9 * time.Second
	heightPollInterval = 100 * time.Millisecond

	// Fifteen clients on overflowBandwidth stand for fifty on floodBandwidth, whose packets would need more cores.
	overflowBandwidth = 30
	overflowDuration  = 15 * time.Second
	// loadProgramVariable passes the path of the release's program into the network namespace.
	loadProgramVariable = "CUSTODY_TEST_LOAD_PROGRAM"
)

var heightMetric = regexp.MustCompile(`(?m)^custody_block_height (\d+)$`)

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
	gap := measureLongestBlockGap(floodDuration, func() uint64 { return r.fetchReport(1).Height })
	t.Logf("the longest time without a block was %s", gap)
	if gap > maxBlockGap {
		t.Errorf("no block was finalized for %s, expected at most %s", gap, maxBlockGap)
	}
}

// On a network that drops packets, the stripes of a few clients can overflow the queue of a party's link. The
// emulator needs four idle cores, or it adds seconds itself, so the longest time without a block is only reported.
func BenchmarkReleaseClientsThatOverflowTheLinks(b *testing.B) {
	if !packetnet.IsInNamespace() {
		if err := packetnet.CheckSupport(); err != nil {
			b.Skip(err)
		}
		command := packetnet.NewNamespaceCommand(os.Args[0], "-test.run=^$", "-test.bench=^"+b.Name()+"$", "-test.benchtime=1x")
		command.Env = append(command.Env, cluster.BinaryVariable+"="+cluster.GetBinary(b),
			loadProgramVariable+"="+cluster.GetProgramOfCommit(b, lastRelease.commit, "./cmd/custody"))
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		cluster.RequireNoError(b, command.Run())
		return
	}
	conditions := packetnet.Reference
	conditions.PartyBandwidth = overflowBandwidth
	network := assert.RequireValue(packetnet.Start(conditions))
	b.Cleanup(network.Close)
	directory := b.TempDir()
	r := &run{t: b, directory: directory, Cluster: cluster.Start(b, devnet.Options{Directory: directory, KeyCount: 1, GetLinkHost: packetnet.GetLinkHost})}

	// Without the small envelopes of a quiet submitter, only heartbeats would show that the log advances.
	quiet := &devnet.Process{Name: "quiet", LogFile: r.getPath("logs/quiet.log"), Command: []string{
		cluster.GetBinary(b), "bench", "--dir", directory, "--keys", "1", "--duration", "1m", "--rate", "10",
	}}
	cluster.RequireNoError(b, quiet.Start())
	defer quiet.Kill()
	// The load is over three times overflowBandwidth.
	load := &devnet.Process{Name: "load", LogFile: r.getPath("logs/load.log"), Command: []string{
		os.Getenv(loadProgramVariable), "bench", "--dir", directory, "--keys", "1", "--duration", "1m",
		"--clients", "15", "--submitters", "15", "--batch", "200", "--rate", "800", "--message-size", "16000",
	}}
	cluster.RequireNoError(b, load.Start())
	defer load.Kill()
	cluster.WaitUntil(b, "an overflowing link", func() error {
		const minDropCount = 100
		if inbound, _ := network.GetCounters(1); inbound.DropCount < minDropCount {
			return fmt.Errorf("the link of party 1 has dropped %d packets, expected at least %d", inbound.DropCount, minDropCount)
		}
		return nil
	})
	b.ReportMetric(measureLongestBlockGap(overflowDuration, r.fetchQuorumHeight).Seconds(), "gap-s")
}

// fetchQuorumHeight returns the height that five parties have applied. It reads their metrics, since a status report would cross the full link.
func (r *run) fetchQuorumHeight() uint64 {
	var heights []uint64
	for _, id := range protocol.AllParties.ListMembers() {
		metrics := assert.RequireValue(clusterstatus.FetchBody(r.t.Context(), r.GetParty(id).Replica.AdminURL+"/metrics"))
		heights = append(heights, assert.RequireValue(strconv.ParseUint(string(heightMetric.FindSubmatch(metrics)[1]), 10, 64)))
	}
	slices.Sort(heights)
	return heights[protocol.PartyCount-protocol.Quorum]
}

// measureLongestBlockGap returns the longest time within duration for which the result of fetchHeight is constant.
func measureLongestBlockGap(duration time.Duration, fetchHeight func() uint64) (longestGap time.Duration) {
	height, changedAt := uint64(0), time.Now()
	for end := changedAt.Add(duration); time.Now().Before(end); time.Sleep(heightPollInterval) {
		if latest := fetchHeight(); latest > height {
			height, changedAt = latest, time.Now()
		}
		longestGap = max(longestGap, time.Since(changedAt))
	}
	return longestGap
}
