package faults

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/devnet"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/cluster"
)

// Consecutive parties lead consecutive views, which is the worst pair for latency.
var (
	consecutivePair = protocol.NewPartySet(3, 4)
	separatePair    = protocol.NewPartySet(1, 5)
)

var crashScenarios = []scenario{
	{name: "none", inject: (*run).holdFault},
	{name: "kill", inject: func(r *run) { r.killAndRestart(consecutivePair, nil) }},
	{name: "kill-separate", inject: func(r *run) { r.killAndRestart(separatePair, nil) }},
	{name: "pause", inject: func(r *run) { r.pause(consecutivePair) }},
	{name: "pause-separate", inject: func(r *run) { r.pause(separatePair) }},
	{name: "partition", inject: func(r *run) { r.partition(consecutivePair, true, true) }},
	{name: "partition-outbound", inject: func(r *run) { r.partition(consecutivePair, true, false) }},
	{name: "partition-inbound", inject: func(r *run) { r.partition(consecutivePair, false, true) }},
	{name: "slow-links", inject: (*run).slowLinks},
	{name: "rolling-restart", inject: (*run).restartEachParty},
	{name: "old-backup", inject: (*run).restoreOldBackups},
	{name: "wiped-disk", inject: func(r *run) { r.killAndRestart(consecutivePair, os.RemoveAll) }},
	{name: "corrupt-disk", inject: func(r *run) { r.killAndRestart(consecutivePair, corruptFiles) }},
	{name: "failed-write", inject: (*run).failWrites},
	{name: "lost-quorum", losesQuorum: true, inject: (*run).loseQuorum},
	{name: "kill-all", losesQuorum: true, inject: (*run).killAll},
}

func (r *run) forEachParty(parties protocol.PartySet, action func(*devnet.Party) error) {
	for _, id := range parties.Members() {
		cluster.RequireNoError(r.t, action(r.GetParty(id)))
	}
}

// killAndRestart calls damage, unless it is nil, on each dead party's data directory.
func (r *run) killAndRestart(parties protocol.PartySet, damage func(dataDirectory string) error) {
	r.KillParties(parties)
	if damage != nil {
		r.forEachParty(parties, func(party *devnet.Party) error { return damage(party.DataDirectory) })
	}
	r.holdFault()
	r.restartParties(parties)
}

func (r *run) restartParties(parties protocol.PartySet) {
	start := time.Now()
	r.StartParties(r.t, parties)
	r.WaitForParties(r.t, parties)
	r.addNote("rejoined in", time.Since(start))
}

func (r *run) pause(parties protocol.PartySet) {
	r.forEachParty(parties, (*devnet.Party).Pause)
	r.holdFault()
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
	r.holdFault()
	setBlackholed(false, false)
}

func (r *run) slowLinks() {
	setRoundTrip := func(roundTrip time.Duration) {
		forEachLink(consecutivePair, func(member, other protocol.PartyID) { r.SetRoundTrip(member, other, roundTrip) })
	}
	setRoundTrip(r.profile.roundTrip + 300*time.Millisecond)
	r.holdFault()
	setRoundTrip(r.profile.roundTrip)
}

func (r *run) restartEachParty() {
	for _, id := range protocol.AllParties.Members() {
		party := protocol.NewPartySet(id)
		r.KillParties(party)
		time.Sleep(r.profile.faultDuration / protocol.PartyCount)
		r.StartParties(r.t, party)
		r.WaitForParties(r.t, party)
	}
}

// restoreOldBackups rolls two parties back past votes that they have sent, and
// restarts them at once, while their forgotten votes are recent.
func (r *run) restoreOldBackups() {
	r.forEachParty(consecutivePair, (*devnet.Party).Pause)
	r.forEachParty(consecutivePair, func(party *devnet.Party) error {
		return os.CopyFS(party.DataDirectory+".backup", os.DirFS(party.DataDirectory))
	})
	r.forEachParty(consecutivePair, (*devnet.Party).Resume)
	r.holdFault()
	r.KillParties(consecutivePair)
	r.forEachParty(consecutivePair, func(party *devnet.Party) error { return os.RemoveAll(party.DataDirectory) })
	r.forEachParty(consecutivePair, func(party *devnet.Party) error {
		return os.Rename(party.DataDirectory+".backup", party.DataDirectory)
	})
	r.restartParties(consecutivePair)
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

// loseQuorum requires that four parties sign nothing new, and measures how soon
// five do.
func (r *run) loseQuorum() {
	fifth := protocol.NewPartySet(6)
	r.KillParties(consecutivePair | fifth)
	request := cluster.NewRequest(0)
	signed, err := r.sdk.Sign(r.t.Context(), request)
	if err == nil || !client.AsError(err).IsRetryable() {
		r.t.Errorf("with four parties the request got receipt %v and error %v, expected a retryable error", signed, err)
	}
	r.holdFault()
	r.restartParties(fifth)
	r.waitForService(request)
	time.Sleep(r.profile.margin)
	r.StartParties(r.t, consecutivePair)
}

func (r *run) killAll() {
	r.KillParties(protocol.AllParties)
	time.Sleep(r.profile.margin)
	r.restartParties(protocol.AllParties)
	r.waitForService(cluster.NewRequest(0))
}

func (r *run) waitForService(request client.Request) {
	start := time.Now()
	cluster.WaitUntil(r.t, "a request is signed again", func() error {
		ctx, cancel := context.WithTimeout(r.t.Context(), 10*time.Second)
		defer cancel()
		_, err := r.sdk.Sign(ctx, request)
		return err
	})
	r.addNote("then signed in", time.Since(start))
}
