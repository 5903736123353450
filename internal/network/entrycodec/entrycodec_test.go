package entrycodec

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

type fixture struct {
	envelope   *protocol.Envelope
	positions  []uint32
	publicKeys [][32]byte
	list       EntryList
}

// newFixture logs every other request of an envelope, after edit has changed its entry and salt.
func newFixture(count int, edit func(i int, index *uint64, entry *receipt.RequestEntry, salt []byte)) *fixture {
	builder := protocol.NewEnvelopeBuilder("backend")
	for i := range 2 * count {
		builder.AddRequest(fmt.Sprint("id-", i), fmt.Sprint("key-", i%3), fmt.Append(nil, "message ", i))
	}
	f := &fixture{envelope: assert.RequireValue(protocol.ParseEnvelope(builder.Sign(protocol.Digest{}, time.Now(), protocoltest.DeriveKey("backend"))))}
	for i := range count {
		request, index := &f.envelope.Requests[2*i], uint64(1_000_000_000+i)
		salt := [protocol.SaltSize]byte(request.Opening)
		entry := receipt.RequestEntry{
			TimestampMS: 1_800_000_000_000, PreviousIndex: index - uint64(1+i*i), PublicKey: [32]byte{byte(i)},
			KeyID: request.KeyID, RequestID: request.ID, SubmitterID: []byte("backend"),
		}
		edit(i, &index, &entry, salt[:])
		entry.Commitment = receipt.ComputeCommitment(salt[:], request.GetMessage())
		f.positions, f.publicKeys = append(f.positions, uint32(2*i)), append(f.publicKeys, entry.PublicKey)
		f.list = EntryList{append(f.list.Indexes, index), append(f.list.Entries, entry.Append(nil)), append(f.list.Salts, salt[:]...)}
	}
	return f
}

func (f *fixture) requireRoundTrip(t *testing.T) *wire.ResultEntries {
	t.Helper()
	encoded := EncodeEntries(f.list, f.envelope, f.positions)
	if decoded, err := DecodeEntries(encoded, f.envelope, f.positions, f.publicKeys); err != nil || !reflect.DeepEqual(decoded, f.list) {
		t.Fatalf("decoded %v with error %v, expected %v", decoded, err, f.list)
	}
	return encoded
}

func TestNewEntriesTakeAFewBytes(t *testing.T) {
	const count = 256
	encoded := newFixture(count, func(int, *uint64, *receipt.RequestEntry, []byte) {}).requireRoundTrip(t)
	if size := proto.Size(encoded); size > 5*count {
		t.Errorf("%d entries take %d bytes, expected at most 5 each", count, size)
	}
}

func mixEarlierEntries(i int, index *uint64, entry *receipt.RequestEntry, salt []byte) {
	switch i {
	case 1:
		*index, entry.PreviousIndex, entry.TimestampMS = 7, 3, 1000
		salt[0] ^= 1
	case 3:
		entry.SubmitterID = []byte("another")
	case 4:
		entry.TimestampMS-- // An earlier envelope of the same bytes.
	}
}

func TestEntriesOfOtherEnvelopesAreSentWhole(t *testing.T) {
	f := newFixture(6, mixEarlierEntries)
	encoded := f.requireRoundTrip(t)
	if len(encoded.Entries) != 2 {
		t.Errorf("got %d whole entries, expected 2", len(encoded.Entries))
	}
	if _, err := DecodeEntries(encoded, f.envelope, f.positions, nil); err == nil {
		t.Error("entries were rebuilt without their public keys")
	}
}

func FuzzDecodeEntries(fuzzer *testing.F) {
	f := newFixture(6, mixEarlierEntries)
	fuzzer.Add(assert.RequireValue(proto.Marshal(EncodeEntries(f.list, f.envelope, f.positions))))
	fuzzer.Add([]byte{})
	fuzzer.Fuzz(func(t *testing.T, data []byte) {
		encoded := new(wire.ResultEntries)
		if proto.Unmarshal(data, encoded) != nil {
			return
		}
		list, err := DecodeEntries(encoded, f.envelope, f.positions, f.publicKeys)
		if err != nil {
			return
		}
		if count := len(f.positions); len(list.Indexes) != count || len(list.Entries) != count || len(list.Salts) != count*protocol.SaltSize {
			t.Fatalf("decoded %v for %d positions", list, count)
		}
		for i, position := range f.positions {
			request := &f.envelope.Requests[position]
			entry, err := receipt.ParseRequestEntry(list.Entries[i])
			isOwn := err == nil && string(entry.RequestID) == string(request.ID) && entry.Commitment == receipt.ComputeCommitment(list.GetSalt(i), request.GetMessage())
			if encoded.PreviousDistances[i] != 0 && !isOwn {
				t.Fatalf("rebuilt entry %x does not log position %d", list.Entries[i], position)
			}
		}
	})
}
