package consensus

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// readVersion1VoteLogs returns each party's records, as the version 1 core wrote
// them in its simulation. Party 1 alone holds the finalization of height 11,
// parties 1 to 5 have voted for it, and parties 6 and 7 have nullified its view.
func readVersion1VoteLogs(t *testing.T) (logs [protocol.PartyCount][][]byte) {
	t.Helper()
	file, err := os.Open("testdata/version1-vote-logs.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	if err := json.NewDecoder(reader).Decode(&logs); err != nil {
		t.Fatal(err)
	}
	return logs
}

func TestUpgradeKeepsFinalizationThatOnePartyHolds(t *testing.T) {
	const (
		finalHeight = 11
		finalDigest = "8957c61cff59dee66d90f73aa6681d518eeb9b813925f3ce2cda1937f29743c7"
	)
	s := newSimulation(1)
	for i, records := range readVersion1VoteLogs(t) {
		h := s.hosts[i]
		h.disk.records = records
		for _, record := range records {
			if record[1] != recordMessage || isNullifyMessage(record[2:]) {
				continue
			}
			switch message := mustParse(record[2:]).(type) {
			case *BackfillBlock:
				s.checker.observeBlock(message.Block)
			case *Vote:
				s.checker.addVote(s, message.Signer, message.Subject)
			}
		}
	}
	for _, h := range s.hosts[2:] {
		h.startCore()
	}
	measureLatencies(t, s, time.Second)
	restartHosts(s.hosts[:2]...)
	waitForPhase(t, s, PhaseRejoined, s.hosts...)
	for _, h := range s.hosts {
		last, first := h.chain[finalHeight-1].Block, h.chain[finalHeight].Block
		if last.ComputeDigest().String() != finalDigest || first.Version != protocol.MinProposedBlockVersion {
			t.Errorf("%s has block %s and then version %d, expected %s and the current version", h.id, last.ComputeDigest(), first.Version, finalDigest)
		}
	}
}
