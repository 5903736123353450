package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

// A feed ends with the entry that reaches either limit. That entry's attachment
// fits an envelope, so the feed fits a frame.
const (
	maxFeedEntries = 256
	maxFeedBytes   = 4 << 20
	// maxMeteredFeedBytes keeps small what each connection of another party's signer can leave unread.
	maxMeteredFeedBytes = 256 << 10
	// maxMeteredConnections lets one such signer redial. More could collect their charged feeds, and read them in one burst.
	maxMeteredConnections = 2
)

// TransferBudget limits what the replica sends beside its live traffic. All pending members are requester 0.
type TransferBudget interface {
	WaitForTurn(ctx context.Context, requester protocol.PartyID) error
	ChargeAnswer(requester protocol.PartyID, sentBytes, readBytes int)
}

// ceremonyMeter charges all connections of another party's signers to the transfer budget. It is nil for the party's own signers.
type ceremonyMeter struct {
	budget TransferBudget
	// mutex lets each step wait for the charge of the previous one.
	mutex sync.Mutex

	connsMutex sync.Mutex // guards conns
	// conns has the newest connections, the oldest first.
	conns []*transport.Conn
}

// addConnection closes the oldest open connection beyond maxMeteredConnections.
func (m *ceremonyMeter) addConnection(conn *transport.Conn) {
	m.connsMutex.Lock()
	defer m.connsMutex.Unlock()
	m.conns = append(slices.DeleteFunc(m.conns, func(old *transport.Conn) bool { return old.Context().Err() != nil }), conn)
	if len(m.conns) > maxMeteredConnections {
		m.conns[0].Close()
	}
}

func (m *ceremonyMeter) getFeedByteLimit() int {
	if m == nil {
		return maxFeedBytes
	}
	return maxMeteredFeedBytes
}

// runStep calls step once the budget allows it, and charges what step returns.
func (m *ceremonyMeter) runStep(ctx context.Context, step func() (sentBytes, readBytes int)) error {
	if m == nil {
		step()
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := cmp.Or(ctx.Err(), m.budget.WaitForTurn(ctx, 0)); err != nil {
		return err
	}
	sentBytes, readBytes := step()
	m.budget.ChargeAnswer(0, sentBytes, readBytes)
	return nil
}

// serveCeremonies answers a signer's feed requests and submits its ceremony
// messages until conn ends.
func (r *Relay) serveCeremonies(conn *transport.Conn, meter *ceremonyMeter) error {
	requests := make(chan *wire.CeremonyFeedRequest, 1)
	var feeder sync.WaitGroup
	defer feeder.Wait()
	defer close(requests)
	defer conn.Close()
	feeder.Go(func() {
		defer conn.Close()
		var sentRulesVersion uint8
		for request := range requests {
			feed, err := r.waitForFeed(conn.Context(), request, sentRulesVersion, meter)
			if err != nil {
				if conn.Context().Err() == nil {
					r.config.Logger.Warn("cannot build a ceremony feed", "from_index", request.FromIndex, "error", err)
				}
				return
			}
			sentRulesVersion = r.config.State.GetRulesVersion()
			feed.RulesVersion = uint32(sentRulesVersion)
			if conn.SendWait(feed) != nil {
				return
			}
			if meter == nil {
				r.saveFeedCheckpoint(feed)
			}
		}
	})
	for {
		var update wire.CeremonyUpdate
		if err := conn.Receive(&update); err != nil {
			return err
		}
		switch body := update.Body.(type) {
		case *wire.CeremonyUpdate_Message:
			err := meter.runStep(conn.Context(), func() (sentBytes, readBytes int) {
				r.submitCeremonyMessage(body.Message)
				return 0, len(body.Message)
			})
			if err != nil {
				return err
			}
		case *wire.CeremonyUpdate_Request:
			select {
			case requests <- body.Request:
			default:
				return errors.New("signer has more than one unanswered feed request")
			}
		}
	}
}

// submitCeremonyMessage only logs a failure, because the signer sends its messages again.
func (r *Relay) submitCeremonyMessage(body []byte) {
	notAfter := time.Now().Add(protocol.DefaultEnvelopeLifetime)
	envelope, err := protocol.ParseEnvelope(protocol.WrapBody(protocol.KindCeremony, notAfter, body))
	if err == nil {
		err = r.config.Submit(envelope)
	}
	if err != nil {
		r.config.Logger.Debug("dropped a ceremony message", "error", err)
	}
}

// saveFeedCheckpoint keeps a checkpoint on disk that covers all ceremony entries.
func (r *Relay) saveFeedCheckpoint(feed *wire.CeremonyFeed) {
	if feed.CaughtUp && !r.isSavedCheckpointCurrent() {
		r.config.SaveCheckpoint(feed.Checkpoint)
	}
}

// isSavedCheckpointCurrent reports whether Config.SavedCheckpoint covers every ceremony entry of the state,
// and whether the store can still prove them under it: the archiver may have deleted its last entry.
func (r *Relay) isSavedCheckpointCurrent() bool {
	saved := r.config.SavedCheckpoint
	return saved != nil && len(r.config.State.ListCeremonyIndexes(saved.Size, math.MaxUint64)) == 0 && CheckRoot(r.config.Store, saved) == nil
}

func (r *Relay) waitForFeed(ctx context.Context, request *wire.CeremonyFeedRequest, sentRulesVersion uint8, meter *ceremonyMeter) (feed *wire.CeremonyFeed, err error) {
	checkpoint, indexes, err := r.waitForCeremonyEntries(ctx, request, sentRulesVersion)
	if err != nil {
		return nil, err
	}
	meterErr := meter.runStep(ctx, func() (sentBytes, readBytes int) {
		feed, err = r.buildFeed(ctx, checkpoint, indexes, meter.getFeedByteLimit())
		return proto.Size(feed), 0
	})
	return feed, cmp.Or(meterErr, err)
}

func (r *Relay) buildFeed(ctx context.Context, checkpoint *wire.Checkpoint, indexes []uint64, byteLimit int) (_ *wire.CeremonyFeed, err error) {
	// After a snapshot sync the store may lack these entries. It fetches them together, ahead of its backfill.
	batch, notAfter := indexes[:min(len(indexes), maxFeedEntries)], time.Now().Add(protocol.MaxEnvelopeLifetime)
	if err := r.config.Store.HoldEntries(ctx, batch, uint64(notAfter.UnixMilli()), storage.ReachIntake); err != nil {
		return nil, fmt.Errorf("fetch the entries up to %d: %w", checkpoint.Size, err)
	}
	var records []storage.Record
	for byteCount := 0; len(records) < len(batch) && byteCount < byteLimit; {
		next, err := r.config.Store.ReadRecords(indexes[len(records):][:1])
		if err != nil {
			return nil, fmt.Errorf("read entry %d: %w", indexes[len(records)], err)
		}
		records = append(records, next[0])
		byteCount += len(next[0].Entry) + len(next[0].Attachment)
	}
	feed := &wire.CeremonyFeed{Checkpoint: checkpoint, Indexes: indexes[:len(records)], CaughtUp: len(records) == len(indexes)}
	if len(records) > 0 {
		feed.Entries = new(wire.ProvenEntries)
		for _, record := range records {
			feed.Entries.Entries = append(feed.Entries.Entries, record.Entry)
			feed.Entries.Attachments = append(feed.Entries.Attachments, record.Attachment)
		}
		feed.Entries.Proof, err = buildProof(r.config.Store, feed.Indexes, checkpoint.Size)
	}
	return feed, err
}

// waitForCeremonyEntries returns a checkpoint and the requested indexes under it. It
// stops waiting for an entry once the rules differ from those that the signer was last sent.
func (r *Relay) waitForCeremonyEntries(ctx context.Context, request *wire.CeremonyFeedRequest, sentRulesVersion uint8) (*wire.Checkpoint, []uint64, error) {
	from, minSize := request.FromIndex, max(request.FromIndex, 1)
	if r.isSavedCheckpointCurrent() {
		saved := r.config.SavedCheckpoint
		if indexes := r.config.State.ListCeremonyIndexes(from, saved.Size); len(indexes) > 0 {
			return saved, indexes, nil
		}
	}
	for {
		checkpoint, err := r.config.Checkpoints.WaitForCheckpoint(ctx, minSize)
		if err != nil {
			return nil, nil, err
		}
		indexes := r.config.State.ListCeremonyIndexes(from, checkpoint.Size)
		if len(indexes) > 0 || !request.Wait || r.config.State.GetRulesVersion() != sentRulesVersion {
			return checkpoint, indexes, nil
		}
		from, minSize = checkpoint.Size, checkpoint.Size+1
	}
}
