package dkg_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/test/assert"
)

const (
	dealingTimeoutMS = 5_000
	answerTimeoutMS  = 10_000
	stallTimeoutMS   = 30_000
)

// getOnlyMessage returns the single message that party owes.
func getOnlyMessage(t *testing.T, c *dkgtest.Cluster, party protocol.PartyID, expected dkg.EntryType) *dkg.Message {
	t.Helper()
	messages := c.CollectMessages(c.Signers[party-1])
	if len(messages) != 1 || c.ParseMessage(messages[0]).Type != expected {
		t.Fatalf("%v owes %d messages, expected one %v", party, len(messages), expected)
	}
	return c.ParseMessage(messages[0])
}

// submitOnce submits what each of parties owes now.
func submitOnce(c *dkgtest.Cluster, parties protocol.PartySet) {
	var messages [][]byte
	for _, party := range parties.ListMembers() {
		messages = append(messages, c.CollectMessages(c.Signers[party-1])...)
	}
	for _, body := range messages {
		c.SubmitMessage(body)
	}
}

func submitCorruptDealing(t *testing.T, c *dkgtest.Cluster, ceremony *dkg.Ceremony, defect dkgtest.Defect, victims ...protocol.PartyID) {
	dealing := getOnlyMessage(t, c, 1, dkg.TypeDealing)
	c.SubmitMessage(assert.RequireValue(c.NewCheater(1).CorruptDealing(ceremony, dealing, defect, protocol.NewPartySet(victims...))))
}

// checkOutcome checks the payout ceremony's dealers, and that every party can sign in the end.
func checkOutcome(t *testing.T, c *dkgtest.Cluster, expectedDealers protocol.PartySet) {
	t.Helper()
	c.RunParties(allParties)
	activations := findEntries(t, c, dkg.TypeActivation)
	if len(activations) != 2 {
		t.Fatalf("got %d activations, expected 2; open ceremonies: %v", len(activations), c.Registry.ListCeremonies())
	}
	if dealers := activations[1].Outcome.Dealers; dealers != expectedDealers || c.Activations[1].Holders != allParties {
		t.Fatalf("dealers are %q and holders %q, expected %q and all", dealers, c.Activations[1].Holders, expectedDealers)
	}
	checkSigning(t, c, c.Activations[1], allParties)
}

func checkExclusion(t *testing.T, c *dkgtest.Cluster, dealer protocol.PartyID) {
	t.Helper()
	if exclusions := findEntries(t, c, dkg.TypeExclusion); len(exclusions) != 1 || exclusions[0].Exclusion.Dealer != dealer {
		t.Fatalf("got %d exclusions, expected one that names %v", len(exclusions), dealer)
	}
	checkOutcome(t, c, allParties.Without(dealer))
}

func checkStatus(t *testing.T, c *dkgtest.Cluster, expected status.Ceremony) {
	t.Helper()
	if actual := c.Registry.ListCeremonies(); fmt.Sprint(actual) != fmt.Sprint([]status.Ceremony{expected}) {
		t.Fatalf("ceremonies are %v, expected %v", actual, expected)
	}
}

func TestRestartedDealerAnswersComplaints(t *testing.T) {
	for _, defect := range []dkgtest.Defect{dkgtest.UndecryptableShares, dkgtest.WrongShares} {
		c, ceremony := startPayoutCeremony(t)
		submitCorruptDealing(t, c, ceremony, defect, 3, 6)
		c.RunParties(allParties.Without(1))
		checkStatus(t, c, status.Ceremony{ID: 2, KeyCount: 2, Phase: "answering", WaitingFor: []string{"party-1"}})
		c.Signers[0] = c.NewSigner(1)
		checkOutcome(t, c, allParties)
		if answers := findEntries(t, c, dkg.TypeAnswer); len(answers) != 2 || answers[0].Message.Subject != 3 || answers[1].Message.Subject != 6 {
			t.Fatalf("got %d answers, expected those for party-3 and party-6", len(answers))
		}
	}
}

func TestCheatingDealerIsExcludedWithoutTimeout(t *testing.T) {
	for defect := range dkgtest.Defect(dkgtest.DefectCount) {
		c, ceremony := startPayoutCeremony(t)
		submitCorruptDealing(t, c, ceremony, defect, 2, 3, 4)
		c.RunParties(allParties.Without(1))
		checkExclusion(t, c, 1)
	}
}

func TestInvalidAnswerExcludesDealer(t *testing.T) {
	c, ceremony := startPayoutCeremony(t)
	submitCorruptDealing(t, c, ceremony, dkgtest.WrongShares, 3)
	c.RunParties(allParties.Without(1))
	c.SubmitMessage(c.NewCheater(1).CorruptPayload(getOnlyMessage(t, c, 1, dkg.TypeAnswer)))
	c.RunParties(allParties.Without(1))
	checkExclusion(t, c, 1)
}

func TestMissingAnswerExcludesDealerAtTimeout(t *testing.T) {
	c, ceremony := startPayoutCeremony(t)
	submitCorruptDealing(t, c, ceremony, dkgtest.WrongShares, 3)
	c.RunParties(allParties.Without(1))
	c.AdvanceTime(answerTimeoutMS - 1)
	checkStatus(t, c, status.Ceremony{ID: 2, KeyCount: 2, Phase: "answering", WaitingFor: []string{"party-1"}})
	c.AdvanceTime(1)
	checkExclusion(t, c, 1)
}

func TestComplaintCancelsEarlierAcknowledgements(t *testing.T) {
	c, ceremony := startPayoutCeremony(t)
	submitCorruptDealing(t, c, ceremony, dkgtest.WrongShares, 7)
	dealing := c.CollectMessages(c.Signers[6])[0]
	c.SubmitMessage(dealing)
	submitOnce(c, protocol.NewPartySet(2, 3, 4, 5, 6))
	submitOnce(c, protocol.NewPartySet(1, 2, 3, 4, 5))
	sixth := c.CollectMessages(c.Signers[5])[0]
	submitOnce(c, protocol.NewPartySet(7))
	c.SubmitMessage(c.NewCheater(1).CorruptPayload(getOnlyMessage(t, c, 1, dkg.TypeAnswer)))
	if c.ParseMessage(sixth).Type != dkg.TypeAcknowledgement || c.SubmitMessage(sixth) {
		t.Fatal("an acknowledgement from before the complaint is accepted")
	}
	c.RunParties(allParties.Without(1))
	checkExclusion(t, c, 1)
}

func TestCopiedProofOrCiphertextIsRejected(t *testing.T) {
	for name, buildPayload := range map[string]func(own, other, earlier []byte, contributionsSize int) []byte{
		"another dealer's dealing":           func(_, other, _ []byte, _ int) []byte { return other },
		"another dealer's ciphertexts":       func(own, other, _ []byte, size int) []byte { return slices.Concat(own[:size], other[size:]) },
		"own dealing of an aborted ceremony": func(_, _, earlier []byte, _ int) []byte { return earlier },
	} {
		t.Run(name, func(t *testing.T) {
			c, ceremony := startPayoutCeremony(t)
			earlier := getOnlyMessage(t, c, 1, dkg.TypeDealing)
			c.AdvanceTime(stallTimeoutMS)
			own, other := getOnlyMessage(t, c, 1, dkg.TypeDealing), getOnlyMessage(t, c, 2, dkg.TypeDealing)
			size := len(assert.RequireValue(ceremony.SplitDealing(own.Payload)).Contributions)
			c.SubmitMessage(c.NewCheater(1).SignAsOwn(own.Header, buildPayload(own.Payload, other.Payload, earlier.Payload, size)))
			c.RunParties(allParties.Without(1))
			checkExclusion(t, c, 1)
		})
	}
}

func TestRegistryIgnoresUnexpectedMessages(t *testing.T) {
	c, _ := startPayoutCeremony(t)
	cheater, dealing := c.NewCheater(1), getOnlyMessage(t, c, 1, dkg.TypeDealing)
	submitOnce(c, protocol.NewPartySet(2))
	logged := findEntries(t, c, dkg.TypeDealing)[7].Message.Header
	otherContext, otherDigest, notDealt, answer := dealing.Header, logged, logged, dealing.Header
	otherContext.Context[0]++
	otherDigest.Digest[0]++
	notDealt.Sender = 3
	answer.Type, answer.Subject = dkg.TypeAnswer, 2
	secondSigner := c.NewSigner(2)
	for _, record := range c.Log[:len(c.Log)-1] {
		assert.RequireValue(secondSigner.Observe(record.Entry, record.Attachment))
	}
	for name, body := range map[string][]byte{
		"t+1 commitments":                 cheater.SignAsOwn(dealing.Header, slices.Concat(dealing.Payload, dealing.Payload[:2*64])),
		"t-1 commitments":                 cheater.SignAsOwn(dealing.Header, dealing.Payload[2*64:]),
		"another context":                 cheater.SignAsOwn(otherContext, dealing.Payload),
		"complaint about another digest":  cheater.AccuseDealer(otherDigest),
		"complaint about a silent dealer": cheater.AccuseDealer(notDealt),
		"answer without a complaint":      cheater.SignAsOwn(answer, make([]byte, 2*32)),
		"second dealing":                  assert.RequireValue(secondSigner.GetPendingMessages())[0],
	} {
		if c.SubmitMessage(body) {
			t.Errorf("%s is logged", name)
		}
	}
	checkOutcome(t, c, allParties)
}

func TestParseMessageRejectsForgeries(t *testing.T) {
	c, _ := startPayoutCeremony(t)
	body := c.CollectMessages(c.Signers[0])[0]
	for i := range 200 { // the header, the signature and the start of the payload
		changed := slices.Clone(body)
		changed[i] ^= 2
		if _, err := dkg.ParseMessage(c.Genesis, changed); err == nil {
			t.Errorf("message with byte %d changed is accepted", i)
		}
	}
	otherCluster := *c.Genesis
	otherCluster.Origin = "other.test/log"
	if _, err := dkg.ParseMessage(&otherCluster, body); err == nil {
		t.Error("message is accepted by another cluster with the same keys")
	}
}

func TestSilentPartyCausesNoRevealAndJoinsLate(t *testing.T) {
	c, _ := startPayoutCeremony(t)
	c.RunParties(allParties.Without(4))
	checkStatus(t, c, status.Ceremony{ID: 2, KeyCount: 2, Phase: "dealing", WaitingFor: []string{"party-4"}})
	c.AdvanceTime(dealingTimeoutMS)
	c.RunParties(allParties.Without(4))
	if len(c.Activations) != 2 || c.Activations[1].Holders != allParties.Without(4) {
		t.Fatalf("activations are %v, expected one without party-4", c.Activations)
	}
	if c.SubmitMessage(c.NewCheater(4).CorruptPayload(getOnlyMessage(t, c, 4, dkg.TypeAcknowledgement))) {
		t.Fatal("a late acknowledgement of another result is logged")
	}
	checkOutcome(t, c, allParties.Without(4))
	if answers := findEntries(t, c, dkg.TypeAnswer); len(answers) != 0 {
		t.Fatalf("got %d answers, expected none", len(answers))
	}
}

func TestDifferentResultDoesNotCount(t *testing.T) {
	c, _ := startPayoutCeremony(t)
	submitOnce(c, allParties)
	c.SubmitMessage(c.NewCheater(1).CorruptPayload(getOnlyMessage(t, c, 1, dkg.TypeAcknowledgement)))
	c.RunParties(allParties.Without(7))
	checkStatus(t, c, status.Ceremony{ID: 2, KeyCount: 2, Phase: "acknowledging", WaitingFor: []string{"party-1", "party-7"}})
	checkOutcome(t, c, allParties)
}

func TestLogKeyNeedsSevenAndRestartsWithBackoff(t *testing.T) {
	c := dkgtest.NewCluster(t, identities)
	for attempt := range uint64(3) {
		c.RunParties(allParties.Without(5))
		c.AdvanceTime(dealingTimeoutMS)
		c.RunParties(allParties.Without(5))
		c.AdvanceTime(stallTimeoutMS<<attempt - 1)
		checkStatus(t, c, status.Ceremony{ID: attempt + 1, KeyCount: 1, Phase: "acknowledging", WaitingFor: []string{"party-5"}})
		c.AdvanceTime(1)
		if waitingFor := findEntries(t, c, dkg.TypeAbort)[attempt].Abort.WaitingFor; waitingFor != protocol.NewPartySet(5) {
			t.Fatalf("abort names %q, expected party-5", waitingFor)
		}
	}
	c.RunParties(allParties)
	checkSigning(t, c, c.Activations[0], allParties)
}

func TestFourDealingsAreNeverSelected(t *testing.T) {
	c, _ := startPayoutCeremony(t)
	c.RunParties(protocol.NewPartySet(1, 2, 3, 4))
	c.AdvanceTime(stallTimeoutMS - 1)
	checkStatus(t, c, status.Ceremony{ID: 2, KeyCount: 2, Phase: "dealing", WaitingFor: []string{"party-5", "party-6", "party-7"}})
	checkOutcome(t, c, protocol.NewPartySet(1, 2, 3, 4, 5))
}

func TestDealerRevealsAtMostTwoShares(t *testing.T) {
	c, _ := startPayoutCeremony(t)
	submitOnce(c, protocol.NewPartySet(1))
	dealing := findEntries(t, c, dkg.TypeDealing)[7].Message.Header
	for i, expectedCount := range []int{1, 2, 0} {
		c.SubmitMessage(c.NewCheater(protocol.PartyID(2 + i)).AccuseDealer(dealing))
		signer := c.NewSigner(1)
		for _, record := range c.Log {
			if dkg.EntryType(record.Entry[0]) != dkg.TypeExclusion { // The replica omits it.
				assert.RequireValue(signer.Observe(record.Entry, record.Attachment))
			}
		}
		if answers := assert.RequireValue(signer.GetPendingMessages()); len(answers) != expectedCount {
			t.Fatalf("got %d answers to %d complaints, expected %d", len(answers), i+1, expectedCount)
		}
	}
}

func TestLyingReplicaCausesNoComplaintOrReveal(t *testing.T) {
	c, _ := startPayoutCeremony(t)
	submitOnce(c, protocol.NewPartySet(1))
	c.CollectMessages(c.Signers[0])
	submitOnce(c, protocol.NewPartySet(2))
	dealing := c.Log[len(c.Log)-1]

	ownDealing := findEntries(t, c, dkg.TypeDealing)[7].Message.Header
	forged := c.NewCheater(3)
	forged.SignerKey = c.Secrets(4).SignerKey
	for name, record := range map[string]dkgtest.Record{
		"changed attachment": {Entry: dealing.Entry, Attachment: slices.Concat(dealing.Attachment[1:], []byte{0})},
		"missing attachment": {Entry: dealing.Entry},
		"forged complaint":   {Entry: slices.Concat([]byte{byte(dkg.TypeComplaint)}, make([]byte, 8), forged.AccuseDealer(ownDealing))},
	} {
		if _, err := c.Signers[0].Observe(record.Entry, record.Attachment); err == nil {
			t.Errorf("%s is accepted", name)
		}
		if messages := assert.RequireValue(c.Signers[0].GetPendingMessages()); len(messages) != 0 {
			t.Errorf("%s causes %d messages", name, len(messages))
		}
	}
	checkOutcome(t, c, allParties)
}

func TestWrongEncryptionKeyCausesNoComplaint(t *testing.T) {
	other := protocoltest.NewCluster("other.test/log")
	p := dkg.NewParticipant(identities.Genesis, 1, identities.Secrets(1).SignerKey, other.Secrets(1).EncryptionKey)
	if messages, err := p.GetPendingMessages(); err == nil || messages != nil {
		t.Fatalf("got %d messages and error %v, expected only an error", len(messages), err)
	}
}

func TestCheatedLatePartyGetsNoShare(t *testing.T) {
	c, ceremony := startPayoutCeremony(t)
	submitCorruptDealing(t, c, ceremony, dkgtest.WrongShares, 7)
	c.RunParties(allParties.Without(7))
	c.AdvanceTime(dealingTimeoutMS)
	c.RunParties(allParties.Without(7))
	signer := c.Signers[6]
	for i, record := range c.Log[signer.NextIndex:] {
		shares, err := signer.Observe(record.Entry, record.Attachment)
		if isActivation := signer.NextIndex+i == len(c.Log)-1; len(shares) != 0 || (err != nil) != isActivation {
			t.Fatalf("%v entry gives %d shares and error %v", dkg.EntryType(record.Entry[0]), len(shares), err)
		}
	}
	if messages := assert.RequireValue(signer.GetPendingMessages()); len(messages) != 0 {
		t.Fatal("party-7 acknowledges keys that it does not hold")
	}
}

func TestQueueSplitsKeysAndFitsLimits(t *testing.T) {
	c := dkgtest.NewCluster(t, identities)
	keyIDs := make([]string, 5500)
	for i := range keyIDs {
		keyIDs[i] = fmt.Sprintf("%0*d", protocol.MaxNameSize, i)
	}
	c.CreateKeys(keyIDs...)
	c.CreateKeys(keyIDs[0], keyIDs[5499])
	c.Registry = assert.RequireValue(dkg.UnmarshalRegistry(c.Genesis, c.Registry.Marshal()))
	ceremonies := c.Registry.ListCeremonies()
	if len(ceremonies) != dkg.MaxOpenCeremonies+1 || ceremonies[dkg.MaxOpenCeremonies].KeyCount != 2500 || !c.Registry.IsPending(keyIDs[0]) || !c.Registry.IsPending(keyIDs[5499]) {
		t.Fatalf("ceremonies are %v, expected 4 open ones and 2500 queued keys", ceremonies)
	}
	first := c.CollectMessages(c.Signers[0])
	if entrySize, bodySize := len(c.Log[1].Entry), len(first[1]); entrySize > 65535 || bodySize+protocol.EnvelopeHeaderSize > protocol.MaxEnvelopeSize {
		t.Fatalf("start entry has %d bytes and dealing %d", entrySize, bodySize)
	}
	if !slices.EqualFunc(first, c.CollectMessages(c.Signers[0]), bytes.Equal) {
		t.Fatal("pending messages changed between calls")
	}
}
