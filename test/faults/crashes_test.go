package faults

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
)

// Consecutive parties lead consecutive views, which is the worst pair for latency.
var (
	consecutivePair = protocol.NewPartySet(3, 4)
	separatePair    = protocol.NewPartySet(1, 5)
)

var crashScenarios = []scenario{
	{name: "none", inject: func(r *run) { r.holdFault(0) }},
	{name: "kill", inject: func(r *run) { r.killAndRestart(consecutivePair, nil) }},
	{name: "kill-separate", inject: func(r *run) { r.killAndRestart(separatePair, nil) }},
	{name: "pause", inject: func(r *run) { r.pause(consecutivePair) }},
	{name: "pause-separate", inject: func(r *run) { r.pause(separatePair) }},
	{name: "partition", inject: func(r *run) { r.partition(consecutivePair, true, true) }},
	{name: "partition-outbound", inject: func(r *run) { r.partition(consecutivePair, true, false) }},
	{name: "partition-inbound", inject: func(r *run) { r.partition(consecutivePair, false, true) }},
	{name: "slow-links", inject: (*run).slowLinks},
	{name: "rolling-restart", inject: (*run).restartEachParty},
	{name: "old-backup", inject: func(r *run) { r.restoreOldBackups(consecutivePair) }},
	{name: "wiped-disk", inject: func(r *run) { r.killAndRestart(consecutivePair, os.RemoveAll) }},
	{name: "corrupt-disk", inject: (*run).corruptDisks},
	{name: "failed-write", inject: (*run).failWrites},
	{name: "lost-quorum", losesQuorum: true, inject: (*run).loseQuorum},
	{name: "kill-all", losesQuorum: true, inject: (*run).killAll},
}

func (r *run) forEachParty(parties protocol.PartySet, action func(*devnet.Party) error) {
	for _, id := range parties.Members() {
		cluster.RequireNoError(r.t, action(r.GetParty(id)))
	}
}

// killAndRestart calls damage, unless it is nil, on each dead party's data directory,
// and then requires that the party finds its disk stale.
func (r *run) killAndRestart(parties protocol.PartySet, damage func(dataDirectory string) error) {
	r.KillParties(parties)
	if damage != nil {
		r.forEachParty(parties, func(party *devnet.Party) error { return damage(party.DataDirectory) })
	}
	r.holdFault(parties)
	logs := r.followLogs(parties)
	r.restartParties(parties)
	if damage != nil {
		r.requireLogLine(logs, staleLine)
	}
}

func (r *run) corruptDisks() {
	logs := r.followLogs(consecutivePair)
	r.killAndRestart(consecutivePair, corruptFiles)
	r.requireLogLine(logs, corruptionLine)
}

func (r *run) restartParties(parties protocol.PartySet) {
	start := time.Now()
	r.StartParties(r.t, parties)
	r.WaitForParties(r.t, parties)
	r.recordDuration("rejoin", time.Since(start))
}

func (r *run) pause(parties protocol.PartySet) {
	r.forEachParty(parties, (*devnet.Party).Pause)
	r.holdFault(parties)
	r.forEachParty(parties, func(party *devnet.Party) error {
		ctx, cancel := context.WithTimeout(r.t.Context(), 100*time.Millisecond)
		defer cancel()
		if _, err := clusterstatus.FetchReport(ctx, party.PublicURL, party.ID); err == nil {
			return fmt.Errorf("%s serves its status while it is paused", party.ID)
		}
		return nil
	})
	r.forEachParty(parties, (*devnet.Party).Resume)
}

// forEachLink visits the links from each member of parties to every other node.
func forEachLink(parties protocol.PartySet, visit func(member, other protocol.PartyID)) {
	for _, member := range parties.Members() {
		for _, other := range append((protocol.AllParties &^ parties).Members(), devnet.Clients) {
			visit(member, other)
		}
	}
}

func (r *run) partition(parties protocol.PartySet, dropsOutbound, dropsInbound bool) {
	setBlackholed := func(outbound, inbound bool) {
		forEachLink(parties, func(member, other protocol.PartyID) {
			r.SetBlackholed(member, other, outbound)
			r.SetBlackholed(other, member, inbound)
		})
	}
	setBlackholed(dropsOutbound, dropsInbound)
	index := r.holdFault(parties)
	for _, id := range parties.Members() {
		if size := r.fetchReport(id).TreeSize; dropsInbound && size > index {
			r.t.Errorf("%s has %d entries, expected it to lack entry %d, which was logged during the partition", id, size, index)
		}
	}
	setBlackholed(false, false)
}

func (r *run) slowLinks() {
	setRoundTrip := func(roundTrip time.Duration) {
		forEachLink(consecutivePair, func(member, other protocol.PartyID) { r.SetRoundTrip(member, other, roundTrip) })
	}
	const addedDelay = 300 * time.Millisecond
	setRoundTrip(r.profile.roundTrip + addedDelay)
	r.holdFault(0)
	for _, id := range consecutivePair.Members() {
		cluster.WaitUntil(r.t, id.String()+" measures the delay", func() error {
			if seconds := r.readMetric(r.GetParty(id).Replica, "custody_consensus_round_trip_seconds"); seconds < addedDelay.Seconds() {
				return fmt.Errorf("its round trip is %g s, expected at least %s", seconds, addedDelay)
			}
			return nil
		})
	}
	setRoundTrip(r.profile.roundTrip)
}

func (r *run) restartEachParty() {
	for _, id := range protocol.AllParties.Members() {
		party := protocol.NewPartySet(id)
		r.KillParties(party)
		r.holdFaultFor(party, r.profile.faultDuration/protocol.PartyCount)
		r.StartParties(r.t, party)
		r.WaitForParties(r.t, party)
	}
}

// restoreOldBackups rolls parties back past votes that they have sent, and
// restarts them at once, while their forgotten votes are recent.
func (r *run) restoreOldBackups(parties protocol.PartySet) {
	r.forEachParty(parties, (*devnet.Party).Pause)
	r.forEachParty(parties, func(party *devnet.Party) error {
		return os.CopyFS(party.DataDirectory+".backup", os.DirFS(party.DataDirectory))
	})
	r.forEachParty(parties, (*devnet.Party).Resume)
	r.holdFault(0)
	r.waitForVotes(parties)
	r.KillParties(parties)
	r.forEachParty(parties, func(party *devnet.Party) error { return os.RemoveAll(party.DataDirectory) })
	r.forEachParty(parties, func(party *devnet.Party) error {
		return os.Rename(party.DataDirectory+".backup", party.DataDirectory)
	})
	logs, start := r.followLogs(parties), time.Now()
	r.StartParties(r.t, parties)
	r.requireService(0)
	r.WaitForParties(r.t, parties)
	r.recordDuration("rejoin", time.Since(start))
	r.requireLogLine(logs, staleLine)
}

// waitForVotes returns once each of the parties has taken part in a rotation of
// views that began after the call.
func (r *run) waitForVotes(parties protocol.PartySet) {
	view := r.fetchReport(1).View + protocol.PartyCount
	for _, id := range parties.Members() {
		cluster.WaitUntil(r.t, id.String()+" votes", func() error {
			if report := r.fetchReport(id); !report.Ready || report.View <= view {
				return fmt.Errorf("it is in view %d, expected to be ready above view %d", report.View, view)
			}
			return nil
		})
	}
}

// corruptFiles flips one bit in each file, a third of the way through.
func corruptFiles(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		data[len(strings.TrimRight(string(data), "\x00"))/3] ^= 0x10
		return os.WriteFile(path, data, 0o600)
	})
}
