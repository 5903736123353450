package protocol_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

type testRequest = protocoltest.SaltedRequest

// workloads generate the request with a given number. maxBytes bounds the frame's
// bytes for each request, in an envelope of typicalRequestCount.
var workloads = []struct {
	name     string
	generate func(random *rand.Rand, number int) testRequest
	maxBytes int
}{
	{"bench", generateBenchPayout, 66},
	{"realistic", generateRealisticPayout, 90},
	{"private-bench", makePrivate(generateBenchPayout), 66},
	{"private-realistic", makePrivate(generateRealisticPayout), 90},
	{"incompressible", generateOpaqueRequest, 242},
}

const typicalRequestCount = 175

func buildPayoutRequest(payout receipt.Payout, random *rand.Rand) testRequest {
	payout.KeyID = fmt.Sprint("key-", rand.NewZipf(random, 1.1, 1, 1999).Uint64())
	return testRequest{ID: payout.RequestID, KeyID: payout.KeyID, Message: assert.RequireValue(payout.BuildMessage())}
}

func generateAmount(random *rand.Rand, currency string, limit uint64) receipt.Amount {
	return receipt.Amount{Currency: assert.RequireValue(receipt.ParseCurrency(currency)), MinorUnits: 1 + random.Uint64N(limit)}
}

func generateBenchPayout(random *rand.Rand, number int) testRequest {
	merchant := random.Uint64N(1e6)
	return buildPayoutRequest(receipt.Payout{
		RequestID:   "QJ3VX7KD-" + strconv.FormatInt(int64(100_000+number), 36),
		Amount:      generateAmount(random, "EUR", 100_000),
		Beneficiary: fmt.Sprintf("Merchant %d Trading GmbH", merchant),
		Account:     fmt.Sprintf("%020d", merchant*0x9e3779b97f4a7c15),
		Reference:   fmt.Sprintf("Settlement of invoice %012d", random.Uint64N(1e12)),
	}, random)
}

func generateUUID(random *rand.Rand) string {
	return fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x", random.Uint32(), random.Uint32N(1<<16), random.Uint32N(1<<12), 0x8000+random.Uint32N(1<<14), random.Uint64N(1<<48))
}

func selectOne(random *rand.Rand, choices string) string {
	list := strings.Split(choices, "|")
	return list[random.IntN(len(list))]
}

// generateIBAN replaces each # of a national format with a digit.
func generateIBAN(random *rand.Rand) string {
	format := selectOne(random, "DE##################|FR#######################|NLINGB##########|GBBARC##############|ES####################|PL########################|ITX######################")
	account := strings.Map(func(r rune) rune {
		if r == '#' {
			return '0' + random.Int32N(10)
		}
		return r
	}, format[2:])
	var digits strings.Builder
	for _, character := range account + format[:2] + "00" {
		fmt.Fprint(&digits, assert.RequireValue(strconv.ParseUint(string(character), 36, 8)))
	}
	number, _ := new(big.Int).SetString(digits.String(), 10)
	return fmt.Sprintf("%s%02d%s", format[:2], 98-number.Mod(number, big.NewInt(97)).Int64(), account)
}

// generateRealisticPayout has a random UUID and every member of version 2.
func generateRealisticPayout(random *rand.Rand, _ int) testRequest {
	name := selectOne(random, "Anna|José|Siobhán|Mohammed|Katarzyna|Jean-Pierre|Giulia|Sven|Bäckerei|Harbor Supply|Thistle & Fern|Café|Northwind|Uhrenatelier|Blue Door Studio|Officina") +
		" " + selectOne(random, "Müller|Núñez|O'Connor|Kowalczyk|van der Meer|Rossi|Lindqvist|Dubois|Okafor|Schneider|Fitzgerald|Papadopoulos|Nguyen|Smith|Yilmaz|Ferreira") +
		selectOne(random, "|||| GmbH| Ltd| B.V.| SARL| S.r.l.| sp. z o.o.")
	if random.IntN(5) == 0 {
		name = strings.ToUpper(name)
	}
	reference := selectOne(random, "Invoice 2027-%05d|Refund of order %d|INV-%07d|Rechnung Nr. %d vom 04.01.2027|Payout week 2, merchant %d|RF18%012d|Facture F%06d|Marketplace sales %d January")
	return buildPayoutRequest(receipt.Payout{
		RequestID:     generateUUID(random),
		Amount:        generateAmount(random, selectOne(random, "EUR|EUR|EUR|GBP|PLN|USD"), 2_000_000),
		Beneficiary:   name,
		Account:       generateIBAN(random),
		Reference:     fmt.Sprintf(reference, random.IntN(1e6)),
		ExecutingBank: selectOne(random, "COBADEFFXXX|BNPAFRPP"),
		PayBy:         fmt.Sprintf("2027-01-%02d", 10+random.IntN(5)),
	}, random)
}

// makePrivate gives the payouts of generate version 4.
func makePrivate(generate func(*rand.Rand, int) testRequest) func(*rand.Rand, int) testRequest {
	return func(random *rand.Rand, number int) testRequest {
		request := generate(random, number)
		payout := assert.RequireValue(receipt.ParsePayout(request.Message))
		payout.ExecutingBank = cmp.Or(payout.ExecutingBank, "BANKDEFF")
		payout.BlindingID, payout.InstructionHash = "5c1f09ae", receipt.HashInstruction(nil, request.Message)
		request.Message = assert.RequireValue(payout.BuildMessage())
		return request
	}
}

func generateOpaqueRequest(random *rand.Rand, number int) testRequest {
	request := generateBenchPayout(random, number)
	request.Message = make([]byte, 230)
	for i := range request.Message {
		request.Message[i] = byte(random.Uint32())
	}
	return request
}

func generateRequests(generate func(*rand.Rand, int) testRequest, count int) []testRequest {
	random := rand.New(rand.NewPCG(1, 2))
	requests := make([]testRequest, count)
	for number := range requests {
		requests[number] = generate(random, number)
	}
	return requests
}

// signRequests selects the envelope's version as the SDK does.
func signRequests(requests ...testRequest) *protocol.Envelope {
	builder := protocol.NewEnvelopeBuilder("backend")
	for _, request := range requests {
		if receipt.IsPrivate(request.Message) {
			builder.PackPrivatePayouts()
		}
		builder.AddRequest(request.ID, request.KeyID, request.Message)
	}
	return assert.RequireValue(protocol.ParseEnvelope(builder.Sign(testClusterID, testNotAfter, submitterKey)))
}

func signSaltedRequests(requests ...testRequest) *protocol.Envelope {
	return assert.RequireValue(protocol.ParseEnvelope(protocoltest.SignSaltedRequests(testClusterID, testNotAfter, "backend", submitterKey, requests)))
}

func requireRoundTrip(t *testing.T, envelope *protocol.Envelope) {
	t.Helper()
	for _, input := range [][]byte{envelope.Frame, envelope.Bytes} {
		parsed, err := protocol.ParseFrame(input)
		if err != nil || !reflect.DeepEqual(parsed, envelope) {
			t.Fatalf("envelope %q does not survive its frame: %v", envelope.Bytes, err)
		}
	}
	if size, err := protocol.GetDecodedSize(envelope.Frame); err != nil || size != len(envelope.Bytes) || len(envelope.Frame) > size {
		t.Fatalf("frame of %d bytes has decoded size %d and error %v, expected %d", len(envelope.Frame), size, err, len(envelope.Bytes))
	}
	if protocol.IsPackedFrame(envelope.Frame) {
		requireMessages(t, envelope)
	}
}

// requireMessages decodes the last message and every second one before it, without and with restart points, and then each one alone.
func requireMessages(t *testing.T, envelope *protocol.Envelope) {
	t.Helper()
	index := assert.RequireValue(protocol.NewFrameIndex(envelope.Frame))
	requireDecoding := func(expected []protocol.Request) {
		var requests []protocol.Request
		for _, request := range expected {
			requests = append(requests, protocol.Request{ID: request.ID, KeyID: request.KeyID, OpeningOffset: request.OpeningOffset})
		}
		begin, end := index.LocateMessages(requests)
		actual, extended, err := index.DecodeMessages(envelope.Frame[begin:end], requests)
		if err != nil || !slices.EqualFunc(actual, expected, func(message []byte, request protocol.Request) bool { return bytes.Equal(message, request.GetMessage()) }) {
			t.Fatalf("the messages of envelope %q are %q, with the error %v", envelope.Bytes, actual, err)
		}
		index = extended
	}
	var selected []protocol.Request
	for position := (len(envelope.Requests) - 1) % 2; position < len(envelope.Requests); position += 2 {
		selected = append(selected, envelope.Requests[position])
	}
	requireDecoding(selected)
	requireDecoding(selected)
	for position := range envelope.Requests {
		requireDecoding(envelope.Requests[position : position+1])
	}
	selected[0].OpeningOffset++
	begin, end := index.LocateMessages(selected[:1])
	if _, _, err := index.DecodeMessages(envelope.Frame[begin:end], selected[:1]); err == nil {
		t.Fatalf("envelope %q has an opening inside of another", envelope.Bytes)
	}
}

func TestLargestRequestsSurviveTheirFrame(t *testing.T) {
	id, keyID := strings.Repeat("7", protocol.MaxRequestIDSize), strings.Repeat("7", protocol.MaxNameSize)
	suffix := `","request_id":"` + id + `","type":"custody/payout/v1"}`
	prefix := `{"amount":"1","beneficiary":"1","currency":"1","key_id":"` + keyID + `","reference":"`
	largest := testRequest{ID: id, KeyID: keyID, Message: []byte(prefix + strings.Repeat("7", protocol.MaxMessageSize-len(prefix)-len(suffix)) + suffix)}
	envelope := signRequests(largest, largest, largest)
	if len(envelope.Frame) > len(envelope.Bytes)/2 {
		t.Fatalf("frame has %d bytes, expected at most half of %d", len(envelope.Frame), len(envelope.Bytes))
	}
	requireRoundTrip(t, envelope)
}

func TestFrameSizes(t *testing.T) {
	for _, workload := range workloads {
		requests := generateRequests(workload.generate, typicalRequestCount)
		envelope := signRequests(requests...)
		requireRoundTrip(t, envelope)
		requireRoundTrip(t, signSaltedRequests(requests...))
		if size := len(envelope.Frame) / len(requests); size > workload.maxBytes {
			t.Errorf("%s has %d bytes a request, expected at most %d", workload.name, size, workload.maxBytes)
		}
	}
}

// The messages of every payout version, for the ID "id" and the key "key".
var payoutMessages = []string{
	`{"amount":"482000","beneficiary":"さくら商店株式会社","currency":"JPY","key_id":"key","reference":"","request_id":"id","type":"custody/payout/v1"}`,
	`{"account":"DE89370400440532013000","amount":"12.50","beneficiary":"José","currency":"EUR","key_id":"key","pay_by":"2027-01-15","reference":"Order \"Alpina\"\n\\","request_id":"id","type":"custody/payout/v2"}`,
	`{"amount":"1.00","beneficiary":"B","currency":"EUR","executing_bank":"BNPAFRPP","key_id":"key","reference":"0123456789abcdef0123456789abcdef","replaces":"550e8400-e29b-41d4-a716-446655440000","request_id":"id","type":"custody/payout/v3"}`,
}

const privateMessage = `{"amount":"1.00","blinding_id":"5c1f09ae","currency":"EUR","executing_bank":"BNPAFRPP","instruction_hash":"47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=",` +
	`"key_id":"key","pay_by":"2027-01-15","replaces":"first","request_id":"id","type":"custody/payout/v4"}`

func TestOnlyEnvelopeVersion3PacksPrivatePayouts(t *testing.T) {
	requests := []testRequest{{ID: "id", KeyID: "key", Message: []byte(privateMessage)}, {ID: "id", KeyID: "key", Message: []byte(payoutMessages[1])}, {ID: "id", KeyID: "key", Message: []byte("opaque")}}
	if earlier := signSaltedRequests(requests...); earlier.GetMinRulesVersion() != 0 || earlier.Frame[0] != 0x81 || !bytes.Contains(earlier.Frame, []byte(privateMessage)) {
		t.Errorf("frame is %q, expected version 0x81 with the whole message", earlier.Frame)
	}
	envelope := signRequests(requests...)
	requireRoundTrip(t, envelope)
	// A change of this digest is a change of a stored format. It omits the random seed and the signature.
	stream := envelope.Frame[8+int(envelope.Frame[7])+64:]
	if digest := fmt.Sprintf("%.8x", sha256.Sum256(stream)); envelope.GetMinRulesVersion() != protocol.BlockVersion5 || envelope.Frame[0] != 0x82 || digest != "ed67f79f55d8edf9" {
		t.Errorf("frame has version %#x and digest %s, and needs the rules %d", envelope.Frame[0], digest, envelope.GetMinRulesVersion())
	}
}

func TestEveryPayoutVersionIsPacked(t *testing.T) {
	for _, message := range payoutMessages {
		request := testRequest{ID: "id", KeyID: "key", Message: []byte(message)}
		one, two := signRequests(request), signRequests(request, request)
		requireRoundTrip(t, two)
		if size := len(two.Frame) - len(one.Frame); size > len(message)/3 {
			t.Errorf("%s takes %d bytes, expected at most %d", message, size, len(message)/3)
		}
	}
}

func TestCorruptPayoutsSurviveTheirFrame(t *testing.T) {
	for _, message := range append(payoutMessages, privateMessage) {
		var requests []testRequest
		for offset := range len(message) {
			for _, altered := range []string{message[:offset+1], message[:offset] + message[offset+1:], message[:offset] + "\\" + message[offset:], message[:offset] + "\"" + message[offset+1:], message[:offset] + "\x00" + message[offset+1:], message[:offset] + "B" + message[offset+1:], message[:offset] + "\n" + message[offset:]} {
				requests = append(requests, testRequest{ID: "id", KeyID: "key", Message: []byte(altered)})
			}
		}
		requireRoundTrip(t, signRequests(requests...))
	}
}

// A caller who chooses one reference must learn nothing from the frame's size about
// whether another payout of the envelope has the same text.
func TestFrameSizeDoesNotConfirmAGuess(t *testing.T) {
	const accountA, accountB = "DE89370400440532013000", "DE75512108001245126199"
	buildRequest := func(id, account, reference string) testRequest {
		payout := receipt.Payout{RequestID: id, Amount: generateAmount(rand.New(rand.NewPCG(1, 1)), "EUR", 1000), Beneficiary: "B", Account: account, Reference: reference}
		return buildPayoutRequest(payout, rand.New(rand.NewPCG(1, 1)))
	}
	var sizes []int
	for _, secret := range []string{accountA, accountB} {
		for _, guess := range []string{accountA, accountB} {
			sizes = append(sizes, len(signRequests(buildRequest("1", secret, ""), buildRequest("2", "", guess), buildRequest("3", secret, guess)).Frame))
		}
	}
	if slices.Min(sizes) != slices.Max(sizes) {
		t.Errorf("frames have the sizes %v, expected one size for right and wrong guesses", sizes)
	}
}

func TestFrameCannotBePaddedOrInflated(t *testing.T) {
	checkSingleFrame(t, signRequests(generateRequests(generateBenchPayout, 3)...))
	checkSingleFrame(t, signRequests(generateRequests(makePrivate(generateBenchPayout), 3)...))
}

func checkSingleFrame(t *testing.T, envelope *protocol.Envelope) {
	setSize := func(size int) []byte {
		frame := bytes.Clone(envelope.Frame)
		binary.BigEndian.PutUint32(frame[1:], uint32(size))
		return frame
	}
	frames := [][]byte{append(bytes.Clone(envelope.Frame), 0), setSize(len(envelope.Bytes) - 1), setSize(len(envelope.Bytes) + 1), setSize(protocol.MaxEnvelopeSize + 1)}
	for length := range envelope.Frame {
		frames = append(frames, envelope.Frame[:length])
	}
	for _, frame := range frames {
		if _, err := protocol.ParseFrame(frame); err == nil {
			t.Errorf("frame %x was accepted in place of %x", frame, envelope.Frame)
		}
	}
	for bit := range 8 * len(envelope.Frame) {
		frame := bytes.Clone(envelope.Frame)
		frame[bit/8] ^= 1 << (bit % 8)
		parsed, err := protocol.ParseFrame(frame)
		if err != nil {
			continue
		}
		if parsed.Digest == envelope.Digest {
			t.Errorf("the envelope has a second frame, which differs in bit %d", bit)
		}
		requireRoundTrip(t, parsed)
	}
}

func TestShortFrameCannotClaimALargeBuffer(t *testing.T) {
	frame := signRequests(generateRequests(generateBenchPayout, 3)...).Frame
	binary.BigEndian.PutUint32(frame[1:], protocol.MaxEnvelopeSize)
	if size, err := protocol.GetDecodedSize(frame); err == nil {
		t.Errorf("a frame of %d bytes may claim %d", len(frame), size)
	}

	densest := testRequest{ID: strings.Repeat("i", protocol.MaxRequestIDSize-1), KeyID: strings.Repeat("k", protocol.MaxNameSize)}
	densest.Message = fmt.Appendf(nil, `{"amount":"","beneficiary":"","currency":"","key_id":%q,"reference":"","request_id":%q,"type":"custody/payout/v1"}`, densest.KeyID, densest.ID)
	envelope := signRequests(slices.Repeat([]testRequest{densest}, protocol.MaxEnvelopeRequests)...)
	requireRoundTrip(t, envelope)
	if expansion := len(envelope.Bytes) / len(envelope.Frame); expansion < 80 {
		t.Errorf("the densest envelope expands %d times, expected about 83", expansion)
	}
}

func TestSaltsAreDistinctAndBoundToTheSeed(t *testing.T) {
	requests := generateRequests(generateBenchPayout, 50)
	envelope := signRequests(requests...)
	salts := map[string]bool{}
	for _, request := range slices.Concat(envelope.Requests, signRequests(requests...).Requests) {
		salts[string(request.Opening[:protocol.SaltSize])] = true
	}
	if len(salts) != 2*len(requests) {
		t.Errorf("%d requests have %d distinct salts", 2*len(requests), len(salts))
	}
	altered := bytes.Clone(envelope.Bytes)
	altered[envelope.Requests[7].OpeningOffset] ^= 1
	if _, err := protocol.ParseEnvelope(altered); err == nil {
		t.Error("an envelope with a salt that its frame would lose was parsed")
	}
}

// A change of a digest here is a change of a stored format, which needs a new version.
func TestFrameFormatIsUnchanged(t *testing.T) {
	var requests []testRequest
	for _, message := range payoutMessages {
		requests = append(requests, testRequest{ID: "id", KeyID: "key", Message: []byte(message)})
	}
	requests = append(requests, testRequest{ID: "id-550e8400-e29b-41d4-a716-446655440000", KeyID: "key-1234", Message: []byte("opaque")})
	frame := signSaltedRequests(requests...).Frame
	if digest := fmt.Sprintf("%.8x", sha256.Sum256(frame)); digest != "35d18d9d2af3565c" {
		t.Errorf("frame has digest %s", digest)
	}
	// The first block of AES-256-CTR under a zero key and counter.
	seeded := signRequests(requests[0]).Frame
	clear(seeded[8+protocol.EnvelopeHeaderSize+len("\x07backend"):][:32])
	opening := assert.RequireValue(protocol.ParseFrame(seeded)).Requests[0].Opening
	if salt := fmt.Sprintf("%x", opening[:protocol.SaltSize]); salt != "dc95c078a2408989ad48a21492842087" {
		t.Errorf("the first salt of the zero seed is %s", salt)
	}
}

func FuzzParseFrame(f *testing.F) {
	for _, workload := range workloads {
		f.Add(signRequests(generateRequests(workload.generate, 2)...).Frame)
		f.Add(signSaltedRequests(generateRequests(workload.generate, 2)...).Frame)
	}
	f.Add(signApprovedRequests([]byte("approvals"), generateRequests(generateBenchPayout, 2)...).Frame)
	f.Fuzz(func(t *testing.T, frame []byte) {
		if envelope, err := protocol.ParseFrame(frame); err == nil {
			requireRoundTrip(t, envelope)
		}
	})
}

func FuzzFrameRoundTrip(f *testing.F) {
	for _, message := range append(payoutMessages, privateMessage) {
		f.Add("id", "id2", []byte(message))
	}
	f.Fuzz(func(t *testing.T, firstID, secondID string, message []byte) {
		if protocol.ValidateRequestID(firstID) != nil || protocol.ValidateRequestID(secondID) != nil || len(message) == 0 || len(message) > protocol.MaxMessageSize {
			return
		}
		requireRoundTrip(t, signRequests(testRequest{ID: firstID, KeyID: "key", Message: message}, testRequest{ID: secondID, KeyID: "key", Message: message}))
	})
}

func runFrameBenchmark(b *testing.B, prepare func(envelope *protocol.Envelope) (frameSize int, run func())) {
	for _, workload := range workloads {
		for _, requestCount := range []int{6, typicalRequestCount, protocol.MaxEnvelopeRequests} {
			b.Run(fmt.Sprint(workload.name, "/", requestCount), func(b *testing.B) {
				envelope := signRequests(generateRequests(workload.generate, requestCount)...)
				frameSize, run := prepare(envelope)
				for b.Loop() {
					run()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*requestCount), "ns/request")
				b.ReportMetric(float64(frameSize)/float64(requestCount), "bytes/request")
				b.ReportMetric(float64(len(envelope.Bytes))/float64(requestCount), "decoded/request")
			})
		}
	}
}

func BenchmarkDecodeFrame(b *testing.B) {
	runFrameBenchmark(b, func(envelope *protocol.Envelope) (int, func()) {
		return len(envelope.Frame), func() { assert.RequireValue(protocol.DecodeFrame(envelope.Frame)) }
	})
}

func BenchmarkParseFrame(b *testing.B) {
	runFrameBenchmark(b, func(envelope *protocol.Envelope) (int, func()) {
		return len(envelope.Frame), func() { assert.RequireValue(protocol.ParseFrame(envelope.Frame)) }
	})
}
