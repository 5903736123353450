package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
)

// addReceipts signs the logged requests at results.Indexes, which must not be
// empty, and fills in the rest of their receipts.
func (r *replica) addReceipts(ctx context.Context, results *wire.Results) error {
	indexes := slices.Clone(results.Indexes)
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	records, err := r.store.ReadRecords(indexes)
	if err != nil {
		return err
	}
	items, err := r.buildItems(indexes, records)
	if err != nil {
		return err
	}

	start := time.Now()
	cosigned, err := r.collector.WaitForCheckpoint(ctx, indexes[len(indexes)-1]+1)
	if err != nil {
		return fmt.Errorf("wait for five cosignatures: %w", err)
	}
	observeSince(r.metrics.cosignSeconds, start)
	start = time.Now()
	signatures, signed, err := r.coordinator.Sign(ctx, cosigned, items)
	if err != nil {
		return fmt.Errorf("sign: %w", err)
	}
	observeSince(r.metrics.signSeconds, start)

	if results.Proof, err = multiproof.Build(r.store, indexes, signed.Size); err != nil {
		return err
	}
	r.publisher.Publish(signed)
	results.Checkpoint = signed
	results.Entries = make([][]byte, len(results.Indexes))
	results.Salts = make([]byte, 0, len(results.Indexes)*protocol.SaltSize)
	results.Signatures = make([]byte, 0, len(results.Indexes)*frost.SignatureSize)
	for i, index := range results.Indexes {
		item, _ := slices.BinarySearch(indexes, index)
		results.Entries[i] = records[item].Entry
		results.Salts = append(results.Salts, records[item].Attachment[:protocol.SaltSize]...)
		results.Signatures = append(results.Signatures, signatures[item*frost.SignatureSize:][:frost.SignatureSize]...)
	}
	r.metrics.receipts.Add(float64(len(indexes)))
	return nil
}

// addOwnerProof completes the answer to a lookup or cancellation, whose request ID
// the entry at results.Indexes[0] owns.
func (r *replica) addOwnerProof(ctx context.Context, results *wire.Results) error {
	records, err := r.store.ReadRecords(results.Indexes)
	if err != nil {
		return err
	}
	if records[0].Entry[0] == receipt.TypeRequest {
		results.Message = records[0].Attachment[protocol.SaltSize:]
		return r.addReceipts(ctx, results)
	}
	cosigned, err := r.collector.WaitForCheckpoint(ctx, results.Indexes[0]+1)
	if err != nil {
		return fmt.Errorf("wait for five cosignatures: %w", err)
	}
	if _, results.Checkpoint, err = r.coordinator.Sign(ctx, cosigned, nil); err != nil {
		return fmt.Errorf("sign the checkpoint: %w", err)
	}
	r.publisher.Publish(results.Checkpoint)
	results.Entries = [][]byte{records[0].Entry}
	results.Proof, err = multiproof.Build(r.store, results.Indexes, results.Checkpoint.Size)
	return err
}

func (r *replica) buildItems(indexes []uint64, records []storage.Record) ([]coordinator.Item, error) {
	items := make([]coordinator.Item, len(indexes))
	for i, record := range records {
		entry, err := receipt.ParseRequestEntry(record.Entry)
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", indexes[i], err)
		}
		key, found := r.machine.FindKey(entry.KeyID)
		if !found {
			return nil, fmt.Errorf("entry %d has the unknown key %q", indexes[i], entry.KeyID)
		}
		items[i] = coordinator.Item{Index: indexes[i], Key: key.GroupKey, Holders: key.Holders, Message: record.Attachment[protocol.SaltSize:]}
	}
	return items, nil
}
