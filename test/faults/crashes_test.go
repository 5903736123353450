package faults

import (
	"context"
	"errors"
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

var crashScenarios = []scenario{
	{name: "none", inject: func(r *run) { r.holdFault(0) }},
	{name: "kill", inject: func(r *run) { r.killAndRestart(r.fetchLeaderPair(), nil) }},
	{name: "kill-separate", inject: func(r *run) { r.killAndRestart(selectPair(r.fetchLeader(0), 4), nil) }},
	{name: "pause", inject: func(r *run) { r.pauseParties(r.fetchLeaderPair()) }},
	{name: "pause-separate", inject: func(r *run) { r.pauseParties(selectPair(r.fetchLeader(0), 4)) }},
	{name: "pause-changing-pair", inject: (*run).pauseChangingPairs},
	{name: "pause-follows-leader", inject: (*run).pauseEachLeader},
	{name: "rolling-restart", inject: (*run).restartEachParty},
	{name: "old-backup", inject: func(r *run) {
		r.backUpParties(protocol.AllParties)
		r.restoreOldBackups(r.fetchLeaderPair)
	}},
	{name: "wiped-disk", inject: func(r *run) { r.killAndRestart(r.fetchLeaderPair(), os.RemoveAll) }},
	{name: "corrupt-disk", inject: (*run).corruptDisks},
	{name: "failed-write", inject: (*run).failWrites},
	{name: "lost-quorum", losesQuorum: true, inject: (*run).loseQuorum},
	{name: "kill-all", losesQuorum: true, inject: (*run).killAll},
}

func (r *run) forEachParty(parties protocol.PartySet, action func(*devnet.Party) error) {
	for _, id := range parties.ListMembers() {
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
	logs := r.FollowLogs(r.t, parties)
	r.restartParties(parties)
	if damage != nil {
		r.requireLogLine(logs, staleLine)
	}
}

func (r *run) corruptDisks() {
	parties := r.fetchLeaderPair()
	logs := r.FollowLogs(r.t, parties)
	r.killAndRestart(parties, corruptFiles)
	r.requireLogLine(logs, corruptionLine)
}

func (r *run) restartParties(parties protocol.PartySet) {
	start := time.Now()
	r.StartParties(r.t, parties)
	r.WaitForParties(r.t, parties)
	r.recordDuration("rejoin", time.Since(start))
}

func (r *run) pauseParties(parties protocol.PartySet) {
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

// restartEachParty goes in the order of terms, so that it kills the leader each time.
func (r *run) restartEachParty() {
	leader := r.fetchLeader(0)
	for termDistance := range protocol.PartyID(protocol.PartyCount) {
		party := protocol.NewPartySet(getLaterLeader(leader, termDistance))
		r.KillParties(party)
		r.holdFaultFor(party, r.profile.faultDuration/protocol.PartyCount)
		r.StartParties(r.t, party)
		r.WaitForParties(r.t, party)
	}
}

// backUpParties copies the data directories, while it pauses one party at a time.
func (r *run) backUpParties(parties protocol.PartySet) {
	r.forEachParty(parties, func(party *devnet.Party) error {
		return errors.Join(party.Pause(), os.CopyFS(party.DataDirectory+".backup", os.DirFS(party.DataDirectory)), party.Resume())
	})
}

// restoreOldBackups rolls parties back past votes that they have sent, and
// restarts them at once, while their forgotten votes are recent.
func (r *run) restoreOldBackups(selectParties func() protocol.PartySet) {
	r.holdFault(0)
	r.waitForVotes(r.getHonestParties())
	parties := selectParties()
	r.KillParties(parties)
	r.forEachParty(parties, func(party *devnet.Party) error { return os.RemoveAll(party.DataDirectory) })
	r.forEachParty(parties, func(party *devnet.Party) error {
		return os.Rename(party.DataDirectory+".backup", party.DataDirectory)
	})
	logs, start := r.FollowLogs(r.t, parties), time.Now()
	r.StartParties(r.t, parties)
	r.requireService(0)
	r.WaitForParties(r.t, parties)
	r.recordDuration("rejoin", time.Since(start))
	r.requireLogLine(logs, staleLine)
}

// waitForVotes returns once each of the parties has taken part in a view
// that began after the call.
func (r *run) waitForVotes(parties protocol.PartySet) {
	view := r.fetchView(0) + protocol.PipelineDepth
	for _, id := range parties.ListMembers() {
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
