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
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/state"
)

// maxPendingOutputs bounds the outputs that wait for the vote log's fsync.
// Beyond it the loop takes no more events.
const maxPendingOutputs = 1024

// markerSyncDelay is the time without a write after which the vote log's last sync marker
// gets an fsync of its own. Under load the next write comes sooner.
const markerSyncDelay = 100 * time.Millisecond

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
// treats as a wiped disk. The damaged file stays beside it for inspection.
func OpenVoteLog(dataDirectory string, logger *slog.Logger) (*durable.RecordLog, [][]byte, error) {
	path := GetVoteLogPath(dataDirectory)
	log, records, err := durable.OpenRecordLog(path)
	if errors.Is(err, durable.ErrCorrupt) {
		logger.Error("the vote log is corrupt; recovering as from an empty disk", "error", err)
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

// writeVotes persists the records of all waiting outputs with one fsync, and only
// then releases their messages.
func (h *Host) writeVotes(ctx context.Context) error {
	var batch []consensus.Output
	markerTimer := time.NewTimer(markerSyncDelay)
	defer markerTimer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-markerTimer.C:
			if err := h.voteLog.SyncMarker(); err != nil {
				return fmt.Errorf("write the vote log: %w", err)
			}
			continue
		case output := <-h.outputs:
			if len(output.Records) == 0 {
				h.sendMessages(output)
				continue
			}
			batch = append(batch, output)
		}
		for range len(h.outputs) {
			batch = append(batch, <-h.outputs)
		}
		if err := h.persistRecords(batch); err != nil {
			return fmt.Errorf("write the vote log: %w", err)
		}
		for _, output := range batch {
			h.sendMessages(output)
		}
		h.durableSequence.Store(batch[len(batch)-1].Sequence)
		wait.SendSignal(h.sequenceSignal)
		batch = slices.Delete(batch, 0, len(batch))
		markerTimer.Reset(markerSyncDelay)
	}
}

func (h *Host) persistRecords(batch []consensus.Output) error {
	var records [][]byte
	isReplacement := false
	for _, output := range batch {
		if output.ReplaceRecords {
			records, isReplacement = nil, true
		}
		records = append(records, output.Records...)
	}
	if isReplacement {
		return h.voteLog.Replace(records)
	}
	if err := h.voteLog.Append(records...); err != nil {
		return err
	}
	return h.voteLog.Sync()
}

func (h *Host) sendMessages(output consensus.Output) {
	for _, message := range output.Messages {
		h.config.Consensus.Send(message.To, message.Data)
	}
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
