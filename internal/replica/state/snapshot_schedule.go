package state

import (
	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

// These bound the replay at a restart, and are part of the rules of block version 5. A position is a
// request of an envelope. Retries count too, because they add no entry but take time in a replay.
const (
	minSnapshotIntervalMS = 1000
	minSnapshotPositions  = 1 << 15
	// maxSnapshotPositions applies when a leader holds the block time still.
	maxSnapshotPositions = 1 << 18
	// From block version 6, an envelope has at least one position for each bytesPerPosition, so large messages bound a replay to about 64 MiB.
	bytesPerPosition = 2048
)

// snapshotSchedule selects the blocks after which all replicas take a snapshot, from block version 5.
type snapshotSchedule struct {
	// lastDueMS is the time of the last such block, and positionCount counts the positions since.
	lastDueMS, positionCount uint64
	// isDue is true if that block is the latest. No snapshot has it.
	isDue bool
}

// newSnapshotSchedule makes the first block of version 5 due, because earlier snapshots have no schedule.
func newSnapshotSchedule() snapshotSchedule {
	return snapshotSchedule{positionCount: maxSnapshotPositions}
}

func (s *snapshotSchedule) addBlock(block *protocol.Block, timestampMS uint64, envelopes []*Prepared) {
	for _, prepared := range envelopes {
		positionCount := max(len(prepared.Envelope.Requests), 1)
		if block.Version >= protocol.BlockVersion6 {
			positionCount = max(positionCount, len(prepared.Envelope.Bytes)/bytesPerPosition)
		}
		s.positionCount += uint64(positionCount)
	}
	s.isDue = block.Height%storage.SnapshotBlockInterval == 0 || s.positionCount >= maxSnapshotPositions ||
		s.positionCount >= minSnapshotPositions && timestampMS >= s.lastDueMS+minSnapshotIntervalMS
	if s.isDue {
		s.lastDueMS, s.positionCount = timestampMS, 0
	}
}

func (s *snapshotSchedule) marshalFields(builder *cryptobyte.Builder) {
	builder.AddUint64(s.lastDueMS)
	builder.AddUint64(s.positionCount)
}

func (s *snapshotSchedule) readFields(input *cryptobyte.String) bool {
	return input.ReadUint64(&s.lastDueMS) && input.ReadUint64(&s.positionCount)
}

// IsSnapshotDue implements storage.StateSource.
func (m *Machine) IsSnapshotDue() bool { return m.schedule.isDue }
