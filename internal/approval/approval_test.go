package approval

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

var (
	testCluster = protocol.Digest{1}
	testTime    = time.Unix(1_800_000_000, 0)
	testTimeMS  = uint64(testTime.UnixMilli())
	testExpiry  = testTime.Add(time.Hour)
)

func getTestKey(number int) (ed25519.PrivateKey, PublicKey) {
	seed := sha256.Sum256(fmt.Append(nil, number))
	key := ed25519.NewKeyFromSeed(seed[:])
	return key, PublicKey(key[32:])
}

func buildMessages(prefix string, count int) (messages [][]byte) {
	for i := range count {
		messages = append(messages, fmt.Appendf(nil, `{"amount":"1.00","beneficiary":"%0150d","request_id":"%s-%d"}`, i, prefix, i))
	}
	return messages
}

func signMessages(t testing.TB, keyNumber int, clusterID protocol.Digest, expiry time.Time, messages [][]byte) *Approval {
	var leaves [][32]byte
	for _, message := range messages {
		leaves = append(leaves, HashMessage(message))
	}
	tree, err := NewTree(leaves)
	if err != nil {
		t.Fatal(err)
	}
	key, _ := getTestKey(keyNumber)
	return Sign(key, clusterID, expiry, tree)
}

func encodeSection(messages [][]byte, approvals ...*Approval) []byte {
	var builder SectionBuilder
	for position, message := range messages {
		builder.AddRequest(position, message, approvals)
	}
	return builder.Encode()
}

func buildRequests(messages [][]byte) (requests []protocol.Request) {
	for _, message := range messages {
		requests = append(requests, protocol.Request{Opening: append(make([]byte, protocol.SaltSize), message...)})
	}
	return requests
}

func verifyAll(section []byte, requests []protocol.Request) *Evidence {
	return VerifySection(testCluster, section, requests, func(PublicKey) bool { return true })
}

func listTestApprovers(count int) (approvers []PublicKey) {
	for number := range count {
		_, approver := getTestKey(number)
		approvers = append(approvers, approver)
	}
	return approvers
}

func copyThroughJSON(t *testing.T, approval *Approval) *Approval {
	data, err := json.Marshal(approval)
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := Parse(data)
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestSignatureCoversTheDocumentedBytes(t *testing.T) {
	approval := signMessages(t, 0, testCluster, testExpiry, [][]byte{[]byte("a"), []byte("b")})
	left, right := sha256.Sum256([]byte("\x00a")), sha256.Sum256([]byte("\x00b"))
	root := sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
	input := slices.Concat([]byte("custody/payout-approval/v1\x00"), testCluster[:], binary.BigEndian.AppendUint64(nil, 1_800_003_600_000), []byte{0, 0, 0, 2}, root[:])
	if !ed25519.Verify(approval.approver[:], input, approval.value[:]) {
		t.Fatal("the signature is not of the documented input")
	}
}

// Each request brings its own narrowed copies, as independent callers do, in any order and with repetitions.
func TestAnySubsetOfAnyBatchesIsProven(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		pool := buildMessages("payout", 1+random.IntN(200))
		var approvals []*Approval
		for number := range 3 {
			batch := pool
			if random.IntN(2) == 0 {
				batch = pool[random.IntN(len(pool)):]
			}
			approvals = append(approvals, signMessages(t, number, testCluster, testExpiry, batch))
		}
		var builder SectionBuilder
		var messages [][]byte
		var expectedCounts []int
		for position, next := 0, 0; position < 50; position, next = position+1, next+1 {
			if random.IntN(4) == 0 {
				next = random.IntN(len(pool))
			}
			message := pool[next%len(pool)]
			var copies []*Approval
			for _, approval := range approvals {
				if approval.CoversMessage(message) {
					narrowed := copyThroughJSON(t, approval.NarrowTo([][]byte{message, pool[random.IntN(len(pool))]}))
					copies = append(copies, narrowed.NarrowTo([][]byte{message}), narrowed)
				}
			}
			builder.AddRequest(position, message, copies)
			messages, expectedCounts = append(messages, message), append(expectedCounts, len(copies)/2)
		}
		section := builder.Encode()
		if len(section) > 0 && builder.FitsWithin(len(section)-1) || builder.signatureCount > len(approvals) {
			t.Fatalf("section has %d bytes and %d signatures, expected at most %d and %d", len(section), builder.signatureCount, builder.sizeBound, len(approvals))
		}
		evidence := verifyAll(section, buildRequests(messages))
		for position, expected := range expectedCounts {
			if count := evidence.CountApprovers(position, listTestApprovers(3), testTimeMS); count != expected {
				t.Fatalf("request %d has %d approvers, expected %d", position, count, expected)
			}
		}
	}
}

func TestPartOfALargeFileHasASmallProof(t *testing.T) {
	messages := buildMessages("payout", 100_000)
	part := messages[37_000:38_000]
	first := signMessages(t, 0, testCluster, testExpiry, messages)
	secondKey, _ := getTestKey(1)
	second := Sign(secondKey, testCluster, testExpiry.Add(time.Hour), first.tree)
	data, _ := json.Marshal(first.NarrowTo(part))
	section := encodeSection(part, first.NarrowTo(part), second)
	if len(data) > 45_000 || len(section) > 1000 {
		t.Errorf("1,000 payouts need %d bytes of JSON and %d of section, expected at most 45,000 and 1,000", len(data), len(section))
	}
	if first.NarrowTo(buildMessages("other", 3)) != nil || first.NarrowTo(part).CoversMessage(messages[0]) {
		t.Error("a narrowed approval covers another message")
	}
}

func TestDefectiveApprovalCountsForNothingAndHarmsNoOther(t *testing.T) {
	messages := buildMessages("payout", 6)
	valid := signMessages(t, 0, testCluster, testExpiry, messages[:3])
	for name, test := range map[string]struct {
		approval *Approval
		defect   string
	}{
		"expired":         {signMessages(t, 0, testCluster, testTime.Add(-time.Second), messages[3:]), "expired at 2027-01-15T07:59:59Z"},
		"too long":        {signMessages(t, 0, testCluster, testTime.Add(MaxLifetime+time.Second), messages[3:]), "more than 72 hours"},
		"foreign cluster": {signMessages(t, 0, protocol.Digest{2}, testExpiry, messages[3:]), "invalid for this cluster"},
		"foreign key":     {signMessages(t, 9, testCluster, testExpiry, messages[3:]), "not one of the approvers"},
		"other payouts":   {&Approval{testCluster, valid.signature, signMessages(t, 0, testCluster, testExpiry, messages[3:]).tree}, "invalid for this cluster"},
	} {
		evidence := verifyAll(encodeSection(messages, valid, test.approval), buildRequests(messages))
		for position := range messages {
			count, defect := evidence.CountApprovers(position, listTestApprovers(2), testTimeMS), evidence.FindDefect(position, listTestApprovers(2), testTimeMS)
			if position < 3 && (count != 1 || defect != nil) || position >= 3 && (count != 0 || !strings.Contains(fmt.Sprint(defect), test.defect)) {
				t.Errorf("%s: request %d has %d approvers and the defect %v", name, position, count, defect)
			}
		}
		if err := test.approval.Verify(testCluster, testTime); (err == nil) != (name == "foreign key") {
			t.Errorf("%s: Verify returned %v", name, err)
		}
	}
}

func TestOneApproverCountsOnce(t *testing.T) {
	messages := buildMessages("payout", 4)
	section := encodeSection(messages, signMessages(t, 0, testCluster, testExpiry, messages),
		signMessages(t, 0, testCluster, testTime.Add(MaxLifetime), messages), signMessages(t, 0, testCluster, testTime, messages[:2]))
	if count := verifyAll(section, buildRequests(messages)).CountApprovers(0, listTestApprovers(2), testTimeMS); count != 1 {
		t.Fatalf("three approvals of one approver count as %d, expected 1", count)
	}
}

// A submitter can claim that a second request is a leaf which the first one proves.
func TestRequestCannotShareTheLeafOfAnotherMessage(t *testing.T) {
	approved := buildMessages("payout", 4)
	messages := [][]byte{approved[0], approved[1], approved[1]}
	section := encodeSection(messages, signMessages(t, 0, testCluster, testExpiry, approved))
	for changed := range messages {
		forged := slices.Clone(messages)
		forged[changed] = []byte("theft")
		if count := verifyAll(section, buildRequests(forged)).CountApprovers(changed, listTestApprovers(1), testTimeMS); count != 0 {
			t.Errorf("the changed request %d has %d approvers", changed, count)
		}
	}
}

func TestSectionBeyondItsLimitsHasNoApprovals(t *testing.T) {
	messages := buildMessages("payout", MaxSectionSignatures+1)
	var builder SectionBuilder
	for position := range messages {
		if !builder.FitsWithin(protocol.MaxEnvelopeSize) {
			t.Fatalf("%d signatures do not fit", position)
		}
		builder.AddRequest(position, messages[position], []*Approval{signMessages(t, 0, testCluster, testExpiry, messages[position:][:1])})
	}
	if builder.FitsWithin(protocol.MaxEnvelopeSize) {
		t.Errorf("%d signatures fit", len(messages))
	}
	repeated := bytes.Repeat(encodeSection(messages[:1], signMessages(t, 0, testCluster, testExpiry, messages[:1])), MaxPerRequest+1)
	for _, section := range [][]byte{builder.Encode(), repeated, repeated[:50]} {
		evidence := verifyAll(section, buildRequests(messages))
		if evidence.CountApprovers(0, listTestApprovers(1), testTimeMS) != 0 || evidence.FindDefect(0, nil, testTimeMS) == nil {
			t.Errorf("a malformed section of %d bytes has an approval, or no defect", len(section))
		}
	}
}

func TestParseNamesTheDefect(t *testing.T) {
	messages := buildMessages("payout", 5)
	data, _ := json.Marshal(signMessages(t, 0, testCluster, testExpiry, messages).NarrowTo(messages[1:3]))
	for _, test := range [][3]string{
		{`"version":1`, `"version":2,"new":1`, "version is 2"},
		{`"version":1`, `"version":1,"new":1`, `unknown object member name "new"`},
		{`"cluster_id":"01`, `"cluster_id":"`, "cluster_id"},
		{`"payout_count":5`, `"payout_count":0`, "payout_count"},
		{`"payout_count":5`, `"payout_count":4`, "proof has"},
		{`[[1,2]]`, `[[1,1]]`, "ranges has 1"},
		{`[[1,2]]`, `[[2,1],[1,1]]`, "range 1"},
		{`[[1,2]]`, `[[4294967295,2]]`, "range 0"},
		{`:00Z"`, `:00.5Z"`, "expires_at"},
		{`"}`, `"}{}`, "after top-level value"},
	} {
		changed := strings.Replace(string(data), test[0], test[1], 1)
		if _, err := Parse([]byte(changed)); changed == string(data) || !strings.Contains(fmt.Sprint(err), test[2]) {
			t.Errorf("with %s, Parse returned %v, expected %q", test[1], err, test[2])
		}
	}
}

func FuzzParse(f *testing.F) {
	messages := buildMessages("payout", 21)
	data, _ := json.Marshal(signMessages(f, 0, testCluster, testExpiry, messages).NarrowTo(messages[3:6]))
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		approval, err := Parse(data)
		if err != nil {
			return
		}
		if copied := copyThroughJSON(t, approval); copied.signature != approval.signature || copied.tree.treeHead != approval.tree.treeHead {
			t.Fatal("the approval changes in its JSON form")
		}
		encodeSection(messages, approval)
	})
}

func FuzzVerifySection(f *testing.F) {
	messages := buildMessages("payout", 12)
	approval := signMessages(f, 0, testCluster, testExpiry, messages[:9])
	f.Add(encodeSection(messages[5:], approval))
	requests, approvers := buildRequests(messages[5:]), listTestApprovers(1)
	f.Fuzz(func(t *testing.T, section []byte) {
		evidence := verifyAll(section, requests)
		for position := range requests {
			_ = evidence.FindDefect(position, approvers, testTimeMS)
			if evidence.CountApprovers(position, approvers, testTimeMS) > 0 && !approval.CoversMessage(requests[position].GetMessage()) {
				t.Fatalf("request %d has an approval that nobody signed", position)
			}
		}
	})
}

// BenchmarkVerifySection reports a replica's time for each payout of an envelope with 240 of them.
func BenchmarkVerifySection(b *testing.B) {
	messages := buildMessages("payout", 240)
	for _, batchSize := range []int{1, 12, 48, 240} {
		var builder SectionBuilder
		for start := 0; start < len(messages); start += batchSize {
			approvals := []*Approval{signMessages(b, 0, testCluster, testExpiry, messages[start:][:batchSize])}
			for position := start; position < start+batchSize; position++ {
				builder.AddRequest(position, messages[position], approvals)
			}
		}
		section, requests := builder.Encode(), buildRequests(messages)
		b.Run(fmt.Sprint("payouts per approval=", batchSize), func(b *testing.B) {
			for b.Loop() {
				verifyAll(section, requests)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(requests)), "ns/payout")
			b.ReportMetric(float64(len(section))/float64(len(requests)), "bytes/payout")
		})
	}
}

// repeatSignatures returns a section of one batch that has the signatures of approvals in turn, up to the limit.
func repeatSignatures(messages [][]byte, approvals ...*Approval) []byte {
	var builder SectionBuilder
	for position, message := range messages {
		builder.AddRequest(position, message, approvals[:1])
	}
	for batch := builder.batches[0]; len(batch.signatures) < MaxSectionSignatures; {
		batch.signatures = append(batch.signatures, approvals[len(batch.signatures)%len(approvals)].signature)
	}
	return builder.Encode()
}

// The questions run on the goroutine that applies the blocks, several times for each request.
func TestQuestionsReadNoSignatureAfterTheFirst(t *testing.T) {
	messages, approvers := buildMessages("payout", 8), listTestApprovers(MaxApprovers)
	evidence := verifyAll(repeatSignatures(messages, signMessages(t, 0, testCluster, testExpiry, messages), signMessages(t, 1, testCluster, testExpiry, messages)), buildRequests(messages))
	for position := range messages {
		if count, defect := evidence.CountApprovers(position, approvers, testTimeMS), evidence.FindDefect(position, approvers, testTimeMS); count != 2 || defect != nil {
			t.Fatalf("request %d has %d approvers and the defect %v, expected 2 and none", position, count, defect)
		}
		clear(evidence.batchesByPosition[0][0].signatures)
	}
}

func TestEvidenceAnswersForEachBlockTime(t *testing.T) {
	messages, approvers := buildMessages("payout", 2), listTestApprovers(2)
	evidence := verifyAll(repeatSignatures(messages, signMessages(t, 0, testCluster, testExpiry, messages), signMessages(t, 1, testCluster, testTime, messages)), buildRequests(messages))
	for _, delayMS := range []uint64{0, 1, 0} {
		count, defect := evidence.CountApprovers(1, approvers, testTimeMS+delayMS), evidence.FindDefect(1, approvers, testTimeMS+delayMS)
		if count != 2-int(delayMS) || (defect != nil) != (delayMS > 0) {
			t.Errorf("after %d ms the request has %d approvers and the defect %v", delayMS, count, defect)
		}
	}
}

// BenchmarkRepeatedSignatures asks what a state machine asks about one refused request with two owners.
func BenchmarkRepeatedSignatures(b *testing.B) {
	messages, approvers := buildMessages("payout", 8), listTestApprovers(MaxApprovers)
	evidence := verifyAll(repeatSignatures(messages, signMessages(b, MaxApprovers-1, testCluster, testExpiry, messages)), buildRequests(messages))
	for b.Loop() {
		for range 3 {
			evidence.CountApprovers(0, approvers, testTimeMS)
		}
		_ = evidence.FindDefect(0, approvers, testTimeMS)
	}
}
