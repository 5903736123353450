package ordering

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/ordering/spool"
	"github.com/purlane/custody/internal/replica/resolver"
	"github.com/purlane/custody/internal/replica/state"
)

// Files is the vote log and the spool of a data directory, which the Hosts of
// consecutive epochs use one after another. The first Host opens them.
type Files struct {
	directory string
	logger    *slog.Logger
	voteLog   *durable.RecordLog
	spool     *spool.Spool
	// lastCore and unapplied are those of the last Host, and nil before the first.
	lastCore  *consensus.Core
	unapplied map[protocol.Digest]*state.Prepared
}

// NewFiles opens nothing yet. The caller must call Close.
func NewFiles(dataDirectory string, logger *slog.Logger) *Files {
	return &Files{directory: dataDirectory, logger: logger}
}

// Close releases the files. No Host may be running.
func (f *Files) Close() error {
	err := f.closeVoteLog()
	if f.spool != nil {
		err = errors.Join(err, f.spool.Close())
	}
	return err
}

func (f *Files) closeVoteLog() error {
	voteLog := f.voteLog
	if voteLog == nil {
		return nil
	}
	f.voteLog = nil
	return voteLog.Close()
}

// readVoteLog returns the records that a restart would find.
func (f *Files) readVoteLog() (records [][]byte, err error) {
	if err := f.closeVoteLog(); err != nil {
		return nil, err
	}
	f.voteLog, records, err = OpenVoteLog(f.directory, f.logger)
	return records, err
}

// OpenSpool does nothing if the spool is open. It needs no state, so a start can call
// it while it replays blocks. durableTimeMS is the time of the last durable block.
func (f *Files) OpenSpool(durableTimeMS uint64) (err error) {
	if f.spool != nil {
		return nil
	}
	if f.spool, err = spool.Open(filepath.Join(f.directory, "spool"), f.logger, durableTimeMS); err != nil {
		return fmt.Errorf("open the envelope spool: %w", err)
	}
	return nil
}

// restoreEnvelopes gives the spooled envelopes to loop.
func (f *Files) restoreEnvelopes(loop *loopState, machine *state.Machine, source *resolver.Resolver) error {
	if f.lastCore != nil {
		return f.inheritEnvelopes(loop, source)
	}
	if err := f.OpenSpool(loop.durableTimeMS); err != nil {
		return err
	}
	return f.spool.RestoreEnvelopes(loop.pool.CanRestore, func(envelope *protocol.Envelope) {
		loop.restoreEnvelope(machine.Prepare(envelope), source)
	})
}

// restoreEnvelope reports whether the mempool has taken the envelope.
func (l *loopState) restoreEnvelope(prepared *state.Prepared, source *resolver.Resolver) bool {
	resolution, _ := source.Inspect(prepared)
	isRestored := l.pool.Restore(prepared.Envelope, resolution)
	if isRestored {
		l.keepEnvelope(inspectedEnvelope{prepared, resolution})
	}
	return isRestored
}

// inheritEnvelopes takes the envelopes from memory, since the spool's files also hold
// all that were applied recently. It writes them again, as some may not be durable.
func (f *Files) inheritEnvelopes(loop *loopState, source *resolver.Resolver) error {
	byExpiry := slices.SortedFunc(maps.Values(f.unapplied), func(a, b *state.Prepared) int {
		return cmp.Compare(a.Envelope.NotAfterMS, b.Envelope.NotAfterMS)
	})
	var envelopes []*protocol.Envelope
	for _, prepared := range byExpiry {
		if loop.restoreEnvelope(prepared, source) {
			envelopes = append(envelopes, prepared.Envelope)
		}
	}
	return f.spool.Write(envelopes, loop.durableTimeMS)
}
