// Package relaytest runs relays and signers on loopback, over an in-memory log
// that stands in for consensus and storage.
package relaytest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
)

// Log implements the dependencies of a relay, with a real ceremony registry. Every append is
// cosigned at once.
type Log struct {
	// UnknownVersionCount is the number of block versions by which the log is ahead of this program.
	UnknownVersionCount atomic.Uint32

	*protocoltest.Cluster

	mutex           sync.Mutex // guards the fields below
	ceremonies      *dkgtest.Cluster
	ceremonyIndexes []uint64
	records         []storage.Record
	// levels[k][i] is the hash of the i-th complete subtree of height k.
	levels     [64][][32]byte
	checkpoint *wire.Checkpoint
	grown      chan struct{}
}

// NewLog returns a log whose ceremonies for the log key and for keyCount payout
// keys wait for the parties.
func NewLog(t testing.TB, keyCount int) *Log {
	identities := protocoltest.NewCluster("example.test/signing")
	l := &Log{Cluster: identities, ceremonies: dkgtest.NewCluster(t, identities), grown: make(chan struct{})}
	for i := range keyCount {
		l.ceremonies.CreateKeys(fmt.Sprint("key-", i))
	}
	l.copyCeremonyRecords()
	return l
}

// RunCeremonies finishes the ceremonies on behalf of all parties, as if their
// signers had run earlier.
func (l *Log) RunCeremonies() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ceremonies.RunParties(protocol.AllParties)
	l.copyCeremonyRecords()
}

// ListActivations returns the ceremonies that have succeeded.
func (l *Log) ListActivations() []dkg.Activation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.ceremonies.Activations)
}

func (l *Log) copyCeremonyRecords() {
	var records []storage.Record
	for _, record := range l.ceremonies.Log[len(l.ceremonyIndexes):] {
		l.ceremonyIndexes = append(l.ceremonyIndexes, uint64(len(l.records)+len(records)))
		records = append(records, storage.Record(record))
	}
	if len(records) > 0 {
		l.addRecords(records)
	}
}

// NewRequest returns the record of a request to sign message with publicKey.
func NewRequest(publicKey [32]byte, message []byte) storage.Record {
	digest := sha256.Sum256(message)
	salt := digest[:protocol.SaltSize]
	entry := receipt.RequestEntry{
		PublicKey: publicKey, Commitment: receipt.ComputeCommitment(salt, message),
		KeyID: []byte("key"), RequestID: fmt.Appendf(nil, "%x", digest[:8]), SubmitterID: []byte("submitter"),
	}
	return storage.Record{Entry: entry.Append(nil), Attachment: slices.Concat(salt, message)}
}

// AppendRecords returns the checkpoint that ends with records.
func (l *Log) AppendRecords(records ...storage.Record) *wire.Checkpoint {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addRecords(records)
	return l.checkpoint
}

func (l *Log) addRecords(records []storage.Record) {
	for _, record := range records {
		l.records = append(l.records, record)
		l.levels[0] = append(l.levels[0], receipt.HashLeaf(record.Entry))
		for height := 0; len(l.levels[height])%2 == 0; height++ {
			pair := l.levels[height][len(l.levels[height])-2:]
			l.levels[height+1] = append(l.levels[height+1], receipt.HashChildren(pair[0], pair[1]))
		}
	}
	size := uint64(len(l.records))
	l.checkpoint = Cosign(l.Cluster, size, l.computeSubtreeHash(0, size), 1, 2, 3, 4, 5)
	close(l.grown)
	l.grown = make(chan struct{})
}

// Cosign returns a checkpoint with one cosignature for each of parties.
func Cosign(cluster *protocoltest.Cluster, size uint64, root [32]byte, parties ...protocol.PartyID) *wire.Checkpoint {
	checkpoint := &wire.Checkpoint{Size: size, Root: root[:]}
	for i, party := range parties {
		cosignature := cosign.Sign(cluster.Genesis, party, cluster.Secrets(party).CosignerKey, size, root, uint64(1000+i))
		checkpoint.Cosignatures = append(checkpoint.Cosignatures, cosignature)
	}
	return checkpoint
}

func (l *Log) computeSubtreeHash(begin, end uint64) [32]byte {
	height := bits.Len64(end-begin) - 1
	left := l.levels[height][begin>>height]
	if begin+1<<height == end {
		return left
	}
	return receipt.HashChildren(left, l.computeSubtreeHash(begin+1<<height, end))
}

// ReadSubtreeHash implements relay.Store.
func (l *Log) ReadSubtreeHash(begin, end uint64) ([32]byte, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.computeSubtreeHash(begin, end), nil
}

// ReadRecords implements relay.Store. It panics if an index is not in the log.
func (l *Log) ReadRecords(indexes []uint64) ([]storage.Record, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	records := make([]storage.Record, len(indexes))
	for i, index := range indexes {
		records[i] = l.records[index]
	}
	return records, nil
}

// ReadOpenings implements relay.Store.
func (l *Log) ReadOpenings(indexes []uint64) ([][]byte, error) {
	records, err := l.ReadRecords(indexes)
	openings := make([][]byte, len(records))
	for i, record := range records {
		openings[i] = record.Attachment
	}
	return openings, err
}

// HoldEntries implements relay.Store. Every entry is in memory.
func (*Log) HoldEntries(context.Context, []uint64, uint64, storage.Reach) error { return nil }

// FetchOpenings implements relay.Store, for a party without an archive or peers.
func (*Log) FetchOpenings(_ context.Context, indexes []uint64) ([][]byte, bool) {
	return make([][]byte, len(indexes)), false
}

// ReadSaltedEntries implements relay.Store.
func (l *Log) ReadSaltedEntries(indexes []uint64) ([]storage.SaltedEntry, error) {
	records, err := l.ReadRecords(indexes)
	entries := make([]storage.SaltedEntry, len(records))
	for i, record := range records {
		entries[i] = storage.SaltedEntry{Entry: record.Entry, Salt: record.Attachment[:min(len(record.Attachment), protocol.SaltSize)]}
	}
	return entries, err
}

// ListGrantedPublicKeys implements relay.State. Every key but "forbidden" is granted, and
// its public key is the hash of its ID.
func (l *Log) ListGrantedPublicKeys(envelope *protocol.Envelope, positions []uint32) (publicKeys []byte) {
	for _, position := range positions {
		keyID := envelope.Requests[position].KeyID
		if string(keyID) == "forbidden" {
			return nil
		}
		publicKey := sha256.Sum256(keyID)
		publicKeys = append(publicKeys, publicKey[:]...)
	}
	return publicKeys
}

// WaitForHead implements relay.Checkpoints. It returns the latest checkpoint.
func (l *Log) WaitForHead(ctx context.Context, size uint64) (*wire.Checkpoint, error) {
	return l.WaitForCheckpoint(ctx, size)
}

// WaitForCheckpoint implements relay.Checkpoints.
func (l *Log) WaitForCheckpoint(ctx context.Context, minSize uint64) (*wire.Checkpoint, error) {
	for {
		l.mutex.Lock()
		checkpoint, grown := l.checkpoint, l.grown
		l.mutex.Unlock()
		if checkpoint.Size >= minSize {
			return checkpoint, nil
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// GetRulesVersion implements relay.State.
func (l *Log) GetRulesVersion() uint8 {
	return protocol.MaxBlockVersion + uint8(l.UnknownVersionCount.Load())
}

// ListCeremonyIndexes implements relay.State.
func (l *Log) ListCeremonyIndexes(from, to uint64) []uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.ceremonyIndexes), func(index uint64) bool { return index < from || index >= to })
}

// SubmitEnvelope applies a ceremony envelope.
func (l *Log) SubmitEnvelope(envelope *protocol.Envelope) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ceremonies.SubmitMessage(envelope.Body)
	l.copyCeremonyRecords()
	return nil
}

// FindShare returns the party's share from RunCeremonies, or nil.
func (l *Log) FindShare(party protocol.PartyID, publicKey [32]byte) *frost.KeyShare {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, share := range l.ceremonies.Signers[party-1].Shares {
		if share.PublicKey == publicKey {
			return &share.KeyShare
		}
	}
	return nil
}
