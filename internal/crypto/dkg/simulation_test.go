package dkg_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

const (
	chaosStepCount = 250
	// maxCalmRounds is in seconds of block time: a few of the longest stall timeouts.
	maxCalmRounds = 12_000
)

func readSetting(t *testing.T, name string, defaultValue uint64) uint64 {
	text := os.Getenv(name)
	if text == "" {
		return defaultValue
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return value
}

// TestSimulation runs CUSTODY_DKG_SIMULATION_COUNT schedules, from the seed
// CUSTODY_DKG_SIMULATION_SEED on. A seed fixes the schedule and the faults; the
// key material is fresh in each run.
func TestSimulation(t *testing.T) {
	firstSeed := readSetting(t, "CUSTODY_DKG_SIMULATION_SEED", 1)
	for offset := range readSetting(t, "CUSTODY_DKG_SIMULATION_COUNT", suite.SelectCount(6, 24)) {
		t.Run(fmt.Sprint("seed=", firstSeed+offset), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, firstSeed+offset)
			for range chaosStepCount {
				s.runChaosStep()
			}
			s.runUntilActivated()
			s.checkLog()
			s.checkShares()
		})
	}
}

// simulation has two faulty parties, which deal badly, accuse falsely and answer
// badly or not at all. In the chaos phase they also withhold or falsify
// acknowledgements; afterwards only withholder does, and not for the log key.
//
// Every party runs two signers. A third one is fed by a replica that omits,
// repeats and reorders entries.
type simulation struct {
	*dkgtest.Cluster
	t      *testing.T
	random *rand.Rand

	faulty      protocol.PartySet
	withholder  protocol.PartyID
	isFaultFree bool

	signers  [protocol.PartyCount][3]*dkgtest.Signer
	keyIDs   []string
	inFlight [][]byte
	// sent holds every message so far, for replays.
	sent [][]byte
	// shares holds every share that any signer has returned, at index party-1.
	shares [protocol.PartyCount][]dkg.Share
}

const faultySignerIndex = 2

func newSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{Cluster: dkgtest.NewCluster(t, identities), t: t, random: rand.New(rand.NewPCG(seed, 0))}
	order := s.random.Perm(protocol.PartyCount)
	s.withholder = protocol.PartyID(order[0] + 1)
	s.faulty = protocol.NewPartySet(s.withholder, protocol.PartyID(order[1]+1))
	for _, party := range allParties.ListMembers() {
		for i := range s.signers[party-1] {
			s.signers[party-1][i] = s.NewSigner(party)
		}
	}
	s.createKeys()
	return s
}

func (s *simulation) drawPercent(percent int) bool { return s.random.IntN(100) < percent }

func (s *simulation) createKeys() {
	first := len(s.keyIDs)
	s.keyIDs = createKeyIDs(first + 1 + s.random.IntN(2))
	s.CreateKeys(s.keyIDs[first:]...)
}

func (s *simulation) runChaosStep() {
	party := protocol.PartyID(1 + s.random.IntN(protocol.PartyCount))
	signerIndex := s.random.IntN(len(s.signers[0]))
	switch action := s.random.IntN(100); {
	case action < 50:
		s.runSigner(party, signerIndex)
	case action < 80:
		s.deliverMessages(60)
	case action < 87:
		s.AdvanceTime(s.random.Uint64N(3000))
	case action < 88:
		s.AdvanceTime(s.random.Uint64N(40_000))
	case action < 91:
		s.signers[party-1][signerIndex] = s.NewSigner(party)
	case action < 94:
		s.restartRegistry()
	case action < 98 && len(s.sent) > 0:
		s.SubmitMessage(s.sent[s.random.IntN(len(s.sent))])
	case action >= 98 && len(s.keyIDs) < 7:
		s.createKeys()
	}
}

func (s *simulation) restartRegistry() {
	snapshot := s.Registry.Marshal()
	s.Registry = assert.RequireValue(dkg.UnmarshalRegistry(s.Genesis, snapshot))
	if !bytes.Equal(s.Registry.Marshal(), snapshot) {
		s.t.Fatal("snapshot changed in a round trip")
	}
}

// deliverMessages delivers about percent of the messages, in random order. It
// delays most of the others and drops the rest.
func (s *simulation) deliverMessages(percent int) {
	s.random.Shuffle(len(s.inFlight), func(i, j int) { s.inFlight[i], s.inFlight[j] = s.inFlight[j], s.inFlight[i] })
	s.inFlight = slices.DeleteFunc(s.inFlight, func(body []byte) bool {
		if !s.drawPercent(percent) {
			return s.drawPercent(20)
		}
		s.SubmitMessage(body)
		return true
	})
}

func (s *simulation) runSigner(party protocol.PartyID, signerIndex int) {
	signer := s.signers[party-1][signerIndex]
	for ; signer.NextIndex < len(s.Log) && (s.isFaultFree || s.drawPercent(99)); signer.NextIndex++ {
		index := signer.NextIndex
		if signerIndex == faultySignerIndex && s.drawPercent(20) {
			index = s.random.IntN(len(s.Log))
		}
		record := s.Log[index]
		shares, err := signer.Observe(record.Entry, record.Attachment)
		if err != nil && dkg.EntryType(record.Entry[0]) != dkg.TypeActivation {
			s.t.Fatalf("%v, entry %d: %v", party, index, err)
		}
		s.shares[party-1] = append(s.shares[party-1], shares...)
		if s.faulty.Contains(party) && dkg.EntryType(record.Entry[0]) == dkg.TypeDealing && s.drawPercent(5) {
			if dealing := parseRecord(s.t, record).Message; dealing.Sender != party {
				s.sendMessage(s.NewCheater(party).AccuseDealer(dealing.Header))
			}
		}
	}
	for _, body := range assert.RequireValue(signer.GetPendingMessages()) {
		m := s.ParseMessage(body)
		if s.faulty.Contains(party) {
			body = s.corruptMessage(m, body)
		} else if m.Type == dkg.TypeComplaint && !s.faulty.Contains(m.Subject) {
			s.t.Fatalf("honest %v accuses honest %v", party, m.Subject)
		} else if m.Type == dkg.TypeAnswer && !s.faulty.Contains(m.Subject) {
			s.t.Fatalf("honest %v reveals the shares of honest %v", party, m.Subject)
		}
		s.sendMessage(body)
	}
}

func (s *simulation) sendMessage(body []byte) {
	if body != nil {
		s.inFlight, s.sent = append(s.inFlight, body), append(s.sent, body)
	}
}

func (s *simulation) findCeremony(id uint64) *dkg.Ceremony {
	return findEntries(s.t, s.Cluster, dkg.TypeStart)[id-1].Ceremony
}

// corruptMessage returns what a faulty party sends instead of body, or nil for silence.
func (s *simulation) corruptMessage(m *dkg.Message, body []byte) []byte {
	cheater, ceremony := s.NewCheater(m.Sender), s.findCeremony(m.CeremonyID)
	if m.Type == dkg.TypeAcknowledgement && s.isFaultFree {
		if m.Sender == s.withholder && !ceremony.IsLogKey {
			return nil
		}
		return body
	}
	// A party is silent about one type for a whole ceremony, so that timeouts elapse.
	if (uint64(m.Sender)+m.CeremonyID+uint64(m.Type))%4 == 0 {
		return nil
	}
	switch {
	case m.Type == dkg.TypeDealing && s.drawPercent(70):
		victims := protocol.PartySet(s.random.Uint32()&s.random.Uint32()) & allParties.Without(m.Sender)
		defect := dkgtest.Defect(s.random.IntN(dkgtest.DefectCount))
		if s.drawPercent(50) {
			defect = dkgtest.WrongShares
		}
		return assert.RequireValue(cheater.CorruptDealing(ceremony, m, defect, victims))
	case m.Type == dkg.TypeAnswer && s.drawPercent(40), m.Type == dkg.TypeAcknowledgement && s.drawPercent(20):
		return cheater.CorruptPayload(m)
	default:
		return body
	}
}

// runUntilActivated checks progress once messages arrive on time.
func (s *simulation) runUntilActivated() {
	s.isFaultFree = true
	for round, logSize := 0, 0; ; round++ {
		if round == maxCalmRounds {
			s.t.Fatalf("no progress: %v", s.Registry.ListCeremonies())
		}
		if len(s.Log) > logSize {
			logSize = len(s.Log)
			for _, party := range allParties.ListMembers() {
				s.runSigner(party, 0)
			}
			s.deliverMessages(100)
		} else if len(s.Registry.ListCeremonies()) == 0 {
			return
		}
		s.AdvanceTime(1000)
	}
}

// checkLog checks the protocol's rules on the public entries.
func (s *simulation) checkLog() {
	if err := auditLog(s.Log, s.Activations); err != nil {
		s.t.Fatal(err)
	}
	type dealingID struct {
		ceremonyID uint64
		dealer     protocol.PartyID
	}
	accusers, answered := make(map[dealingID]protocol.PartySet), make(map[dealingID]protocol.PartySet)
	for _, record := range s.Log {
		switch entry := parseRecord(s.t, record); entry.Type {
		case dkg.TypeComplaint:
			id := dealingID{entry.CeremonyID, entry.Message.Subject}
			accusers[id] = accusers[id].With(entry.Message.Sender)
		case dkg.TypeAnswer:
			id := dealingID{entry.CeremonyID, entry.Message.Sender}
			answered[id] = answered[id].With(entry.Message.Subject)
			if answered[id]&^accusers[id] != 0 || answered[id].Count() > protocol.MaxFaulty {
				s.t.Fatalf("dealing %v: shares of %q are revealed; accusers are %q", id, answered[id], accusers[id])
			}
		case dkg.TypeActivation:
			// The numbers are literal, since the auditor shares its constants with the registry.
			if holders := entry.Outcome.Holders; entry.Outcome.Dealers.Count() < 5 || holders.Count() < 6 || s.findCeremony(entry.CeremonyID).IsLogKey && holders != allParties {
				s.t.Fatalf("ceremony %d activates with dealers %q and holders %q", entry.CeremonyID, entry.Outcome.Dealers, holders)
			}
			for _, dealer := range entry.Outcome.Dealers.ListMembers() {
				if id := (dealingID{entry.CeremonyID, dealer}); answered[id] != accusers[id] {
					s.t.Fatalf("dealing %v counts with an unanswered complaint", id)
				}
			}
			for id, parties := range accusers {
				if id.ceremonyID == entry.CeremonyID && entry.Outcome.Dealers.Contains(id.dealer) {
					s.checkAnswers(id.ceremonyID, id.dealer, parties)
				}
			}
		}
	}
}

// checkAnswers checks that a dealer that counts gave the answers that its polynomials determine.
func (s *simulation) checkAnswers(ceremonyID uint64, dealer protocol.PartyID, accusers protocol.PartySet) {
	signer := s.NewSigner(dealer)
	loggedAnswers := make(map[protocol.Digest]bool)
	for _, record := range s.Log {
		switch entry := parseRecord(s.t, record); {
		case entry.CeremonyID != ceremonyID || entry.Type == dkg.TypeActivation:
		case entry.Type == dkg.TypeAnswer:
			loggedAnswers[entry.Message.Digest] = true
		default:
			assert.RequireValue(signer.Observe(record.Entry, record.Attachment))
		}
	}
	for _, body := range assert.RequireValue(signer.GetPendingMessages()) {
		if m := s.ParseMessage(body); m.Type == dkg.TypeAnswer && loggedAnswers[m.Digest] {
			accusers = accusers.Without(m.Subject)
		}
	}
	if accusers != 0 {
		s.t.Fatalf("ceremony %d counts %v, whose answers to %q are invalid", ceremonyID, dealer, accusers)
	}
}

// checkShares checks that no signer returned an invalid share, and that after a
// restart the honest holders alone can sign with every key.
func (s *simulation) checkShares() {
	keys := make(map[[32]byte]frost.GroupKey)
	var activated []string
	for _, activation := range s.Activations {
		activated = append(activated, activation.KeyIDs...)
		for _, key := range activation.Keys {
			keys[key.PublicKey] = key
		}
	}
	slices.Sort(activated)
	if !slices.Equal(activated, slices.Sorted(slices.Values(s.keyIDs))) || len(keys) != len(s.keyIDs)+1 {
		s.t.Fatalf("activated %v with %d keys, expected %v and the log key", activated, len(keys), s.keyIDs)
	}
	for _, party := range (allParties &^ s.faulty).ListMembers() {
		oldCount := len(s.shares[party-1])
		s.signers[party-1][0] = s.NewSigner(party)
		s.runSigner(party, 0)
		s.Signers[party-1].Shares = s.shares[party-1][oldCount:]
		for _, share := range s.shares[party-1] {
			if err := frost.VerifyKeyShares(party, []frost.GroupKey{keys[share.PublicKey]}, []frost.KeyShare{share.KeyShare}); err != nil {
				s.t.Fatalf("%v returned an invalid share: %v", party, err)
			}
		}
	}
	for _, activation := range s.Activations {
		checkSigning(s.t, s.Cluster, activation, activation.Holders&^s.faulty)
	}
}
