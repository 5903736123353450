package chain_test

import (
	"errors"
	"testing"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
)

// The power is cut during each sync in turn.
func TestCosignedBlocksSurvivePowerLoss(t *testing.T) {
	const blockCount = 4
	for syncCount, isComplete := 0, false; !isComplete; syncCount++ {
		disk := durabletest.NewDisk(t, uint64(syncCount))
		f := startChain(t, disk.Directory)
		f.SetCosigning(true)
		disk.CutPowerAfter(syncCount)
		var appendedHeight, durableHeight, cosignedSize uint64
		for isRunning := true; isRunning && durableHeight < blockCount; {
			// The signal of SetCosigning can make OnDurable repeat a height.
			if appendedHeight == durableHeight {
				appendedHeight++
				f.appendBlock(appendedHeight)
			}
			select {
			case durableHeight = <-f.durable:
			case err := <-f.result:
				if !errors.Is(err, durabletest.ErrPowerLost) {
					t.Fatalf("the chain stopped with error %v, expected ErrPowerLost", err)
				}
				isRunning = false
			}
		}
		isComplete = !disk.IsPowerLost()
		disk.CutPower()
		f.stop()
		for range len(f.cosigned) {
			cosignedSize = <-f.cosigned
		}
		disk.Restart(durabletest.LoseAllWrites)
		restarted := startChain(t, disk.Directory)
		if height, size := restarted.store.GetHeight(), restarted.store.GetSize(); height < durableHeight || size < cosignedSize {
			t.Fatalf("after %d syncs the store has %d blocks and %d entries, but %d were reported as durable and %d cosigned", syncCount, height, size, durableHeight, cosignedSize)
		}
		if isComplete && cosignedSize == 0 {
			t.Fatal("nothing was cosigned")
		}
		restarted.stop()
	}
}
