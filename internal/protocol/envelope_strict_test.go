package protocol

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/protocol/textcode"
)

// handmadeFrame describes a frame with the requests "id" and secondID. Both have message,
// which writeMessage packs.
type handmadeFrame struct {
	version      byte
	secondID     string
	sharedCount  int
	message      func(id string) string
	writeMessage func(writer *textcode.Writer, id string)
}

func (f handmadeFrame) build() []byte {
	header := append([]byte{f.version, byte(KindRequests), 0, 0, 0, 0, 0, 0, 0, 0, 1, 's'}, make([]byte, saltSeedSize)...)
	size := len(header) + 64
	writer := textcode.NewWriter([]byte{getFrameVersion(f.version), 0, 0, 0, 0, 0, 2, byte(len(header))})
	writer.WriteBytes(append(header, make([]byte, 64)...))
	for position, id := range []string{"id", f.secondID} {
		writer.WriteBits(uint64(position*f.sharedCount), sharedPrefixBits)
		writer.WriteText([]byte(id[position*f.sharedCount:]))
		packID(writer, []byte("k"), []byte("k")[:position])
		f.writeMessage(writer, id)
		size += 1 + len(id) + 2 + 2 + SaltSize + len(f.message(id))
	}
	frame := writer.Flush()
	binary.BigEndian.PutUint32(frame[1:], uint32(size))
	return frame
}

// Each refused frame would decode to a valid envelope, whose own frame differs.
func TestOnlyTheWritersFrameIsAccepted(t *testing.T) {
	packTexts := func(secondID string, sharedCount int, reference string) handmadeFrame {
		return handmadeFrame{seededEnvelopeVersion, secondID, sharedCount, func(id string) string {
			return `{"amount":"1","beneficiary":"1","currency":"1","key_id":"k","reference":"` + reference + `","request_id":"` + id + `","type":"custody/payout/v1"}`
		}, func(writer *textcode.Writer, _ string) {
			writer.WriteBits(1, 1+optionalMemberBits)
			for _, text := range []string{"1", "1", "1", reference} {
				writer.WriteText([]byte(text))
			}
		}}
	}
	storeWhole := func(version byte, message func(id string) string) handmadeFrame {
		return handmadeFrame{version, "x", 0, message, func(writer *textcode.Writer, id string) {
			writer.WriteBits(0, uint(version-seededEnvelopeVersion))
			writer.WriteBits(uint64(len(message(id)))<<1, 1+messageSizeBits)
			writer.WriteBytes([]byte(message(id)))
		}}
	}
	buildPrivateMessage := func(id string) string {
		return `{"amount":"1","blinding_id":"00000000","currency":"1","executing_bank":"1","instruction_hash":"` + strings.Repeat("A", 43) + `=","key_id":"k","request_id":"` + id + `"` + privatePayoutSuffix
	}
	for _, test := range []struct {
		name       string
		frame      handmadeFrame
		isAccepted bool
	}{
		{"the longest shared prefix", packTexts("id2", 2, "r"), true},
		{"a shorter shared prefix", packTexts("id2", 1, "r"), false},
		{"escaped quotes", packTexts("x", 0, `\"r\\`), true},
		{"a quote in a text", packTexts("x", 0, `r"r`), false},
		{"a backslash that ends a text", packTexts("x", 0, `r\`), false},
		{"a quote in the request ID", packTexts(`x"x`, 0, "r"), false},
		{"a backslash that ends the request ID", packTexts(`x\`, 0, "r"), false},
		{"a whole payout", storeWhole(seededEnvelopeVersion, packTexts("x", 0, "r").message), false},
		{"a whole private payout in version 2", storeWhole(seededEnvelopeVersion, buildPrivateMessage), true},
		{"a whole private payout in version 3", storeWhole(privateEnvelopeVersion, buildPrivateMessage), false},
	} {
		frame := test.frame.build()
		envelope, err := ParseFrame(frame)
		if (err == nil) != test.isAccepted || err == nil && !bytes.Equal(envelope.encodeFrame(), frame) {
			t.Errorf("%s: error is %v, expected acceptance %t", test.name, err, test.isAccepted)
		}
	}
}
