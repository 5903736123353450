package ordering

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/state"
)

// completeBlock waits until the vote log is durable up to requiredSequence.
type completeBlock struct {
	protocol.FinalizedBlock
	envelopes        []*state.Prepared
	requiredSequence uint64
}

type spoolBatch struct {
	envelopes     []*protocol.Envelope
	durableTimeMS uint64
}

// GetVoteLogPath returns the path of the vote log in dataDirectory.
func GetVoteLogPath(dataDirectory string) string { return filepath.Join(dataDirectory, "votes.log") }

// OpenVoteLog replaces a corrupt vote log with an empty one, which recovery
// treats as a wiped disk. The corrupt file stays beside it for inspection.
func OpenVoteLog(dataDirectory string, logger *slog.Logger) (*durable.RecordLog, [][]byte, error) {
	path := GetVoteLogPath(dataDirectory)
	log, records, err := durable.OpenRecordLog(path)
	if errors.Is(err, durable.ErrCorrupt) {
		logger.Error("the vote log is damaged; recovering as from an empty disk", "error", err)
		if err = os.Rename(path, path+".corrupt"); err == nil {
			log, records, err = durable.OpenRecordLog(path)
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open the vote log: %w", err)
	}
	inspection := log.GetInspection()
	if inspection.DroppedByteCount > 0 {
		logger.Warn("dropped the incomplete end of the vote log", "byte_count", inspection.DroppedByteCount)
	}
	if inspection.IsUncertain {
		logger.Warn("the vote log is a copy, is from an earlier version or had a damaged end; recovery needs five other parties")
		// The original may have used up a force record after the copy was made.
		records = slices.DeleteFunc(records, consensus.IsForceRecord)
	}
	return log, records, nil
}

// appendBlocks passes the blocks to the chain in order. Most wait for no fsync of the vote log.
func (h *Host) appendBlocks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case block := <-h.blocks:
			for h.durableSequence.Load() < block.requiredSequence {
				select {
				case <-ctx.Done():
					return
				case <-h.sequenceSignal:
				}
			}
			h.config.Chain.Append(block.FinalizedBlock, block.envelopes)
		}
	}
}

func (h *Host) writeSpool(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case batch := <-h.spoolBatches:
			if err := h.spool.Write(batch.envelopes, batch.durableTimeMS); err != nil {
				return fmt.Errorf("write the envelope spool: %w", err)
			}
			h.postEvent(func(time.Time) {
				h.loop.isSpoolBusy = false
				h.loop.pool.MarkSpooled(batch.envelopes)
			})
		}
	}
}
