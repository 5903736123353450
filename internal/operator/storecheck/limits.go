package storecheck

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/receipt"
)

// CheckLimits replays the log with its private messages, and returns an error if a
// request exceeds a spending limit without a quorum of valid approvals. skippedCount is the number of requests under a
// limit whose messages the store does not hold.
func CheckLimits(ctx context.Context, store *storage.Store) (skippedCount uint64, err error) {
	var index uint64
	reader := store.NewReader(ctx, storage.ReachBackground)
	checker := governance.Checker{ReadMessage: func() ([]byte, error) {
		records, err := reader.ReadRecords([]uint64{index})
		if err != nil {
			return nil, err
		}
		return records[0].Attachment[receipt.SaltSize:], nil
	}}
	var approvals approvalReader
	checker.ReadApprovals = func() (*approval.Evidence, int, error) {
		return approvals.readApprovals(reader, checker.GetGovernanceState(), index)
	}
	for ; index < store.GetSize() && ctx.Err() == nil; index++ {
		entry, err := reader.ReadEntry(index)
		if err == nil {
			err = checker.CheckEntry(entry)
		}
		if errors.Is(err, storage.ErrMessageUnavailable) {
			skippedCount++
		} else if err != nil {
			return 0, fmt.Errorf("entry %d: %w", index, err)
		}
	}
	return skippedCount, ctx.Err()
}

// approvalReader verifies the approvals of an envelope once for all its consecutive entries.
type approvalReader struct {
	envelope *protocol.Envelope
	evidence *approval.Evidence
}

func (r *approvalReader) readApprovals(store *storage.Reader, governanceState *governance.State, index uint64) (*approval.Evidence, int, error) {
	data, openingOffset, err := store.ReadRequestEnvelope(index)
	if err != nil {
		return nil, 0, err
	}
	if r.envelope == nil || !bytes.Equal(data, r.envelope.Bytes) {
		if r.envelope, err = protocol.ParseEnvelopeWithoutFrame(data); err != nil {
			return nil, 0, err
		}
		r.evidence = approval.VerifySection(governanceState.GetMembership().ClusterID(), r.envelope.Approvals, r.envelope.Requests, governanceState.GetApproverKeys().HasKey)
	}
	position, isFound := slices.BinarySearchFunc(r.envelope.Requests, openingOffset, func(request protocol.Request, offset int) int {
		return cmp.Compare(request.OpeningOffset, offset)
	})
	if !isFound {
		return nil, 0, fmt.Errorf("its envelope has no request at offset %d", openingOffset)
	}
	return r.evidence, position, nil
}
