package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/wire"
)

// checkOwnTree returns nil once this party's tree has the size and root of a
// checkpoint that a coordinator has brought. The gate checks only the
// cosignatures, which five stolen cosigning keys could produce for any tree.
func checkOwnTree(ctx context.Context, config *Config, checkpoint *wire.Checkpoint) error {
	if checkpoint.Size == 0 {
		return errors.New("checkpoint has size 0")
	}
	// The job holds its nonce and its part of the budget while it waits.
	ctx, cancel := context.WithTimeout(ctx, health.ResponseTimeout)
	defer cancel()
	if _, err := config.Checkpoints.WaitForCheckpoint(ctx, checkpoint.Size); err != nil {
		return fmt.Errorf("checkpoint of size %d is beyond this party's log: %w", checkpoint.Size, err)
	}
	return CheckRoot(config.Store, checkpoint)
}

// CheckRoot returns nil if the tree in store has the size and root of checkpoint.
func CheckRoot(store Store, checkpoint *wire.Checkpoint) error {
	root, err := store.ReadSubtreeHash(0, checkpoint.Size)
	if err != nil {
		return fmt.Errorf("read the root at size %d: %w", checkpoint.Size, err)
	}
	if !bytes.Equal(root[:], checkpoint.Root) {
		return fmt.Errorf("checkpoint of size %d has another root than this party's log", checkpoint.Size)
	}
	return nil
}
