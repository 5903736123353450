package epoch

import (
	"errors"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/replica/relay"
	"github.com/purlane/custody/internal/tlog/cosign"
)

// readSavedCheckpoint returns the checkpoint of the last ceremony feed, if this epoch's
// members have cosigned it and the replica's own tree has its size and root.
func (e *Epoch) readSavedCheckpoint() (*wire.Checkpoint, error) {
	if len(e.config.Machine.ListCeremonies()) > 0 {
		// The signers would answer a ceremony that may have ended meanwhile.
		return nil, errors.New("a ceremony is open")
	}
	encoded, err := e.config.Store.ReadCheckpoint()
	if err != nil {
		return nil, err
	}
	saved := new(wire.Checkpoint)
	if err := transport.Unmarshal(encoded, saved); err != nil {
		return nil, err
	}
	if _, err := cosign.VerifyQuorum(e.membership, saved); err != nil {
		return nil, err
	}
	if err := relay.CheckRoot(e.config.Store, saved); err != nil {
		return nil, err
	}
	return saved, nil
}

func (e *Epoch) saveCheckpoint(cosigned *wire.Checkpoint) {
	e.config.Store.SaveCheckpoint(transport.Marshal(cosigned))
}
