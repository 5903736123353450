package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/network/wire"
)

// ownTreeTimeout bounds the time for which a job with a checkpoint beyond this
// party's tree holds its nonce and its part of the budget.
const ownTreeTimeout = 2 * time.Second

// checkOwnTree returns nil once this party's tree has the size and root of a
// checkpoint that a coordinator has brought. The gate checks only the
// cosignatures, which five stolen cosigning keys could produce for any tree.
func checkOwnTree(ctx context.Context, config *Config, checkpoint *wire.Checkpoint) error {
	if checkpoint.Size == 0 {
		return errors.New("checkpoint has size 0")
	}
	ctx, cancel := context.WithTimeout(ctx, ownTreeTimeout)
	defer cancel()
	if _, err := config.Checkpoints.WaitForCheckpoint(ctx, checkpoint.Size); err != nil {
		return fmt.Errorf("checkpoint of size %d is beyond this party's log: %w", checkpoint.Size, err)
	}
	root, err := config.Store.ReadSubtreeHash(0, checkpoint.Size)
	if err != nil {
		return fmt.Errorf("read the root at size %d: %w", checkpoint.Size, err)
	}
	if !bytes.Equal(root[:], checkpoint.Root) {
		return fmt.Errorf("checkpoint of size %d has another root than this party's log", checkpoint.Size)
	}
	return nil
}
