package chain_test

import (
	"errors"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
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

// The power is cut during each sync in turn. The restarted chain then gets the blocks that it lacks.
func TestActivationSurvivesPowerLoss(t *testing.T) {
	bodies := [][]byte{
		approveOperation(governance.CreateKeys([]string{"a"})),
		approveOperation(governance.ActivateRules(protocol.MaxBlockVersion, 0)),
		approveOperation(governance.FreezeKeys([]string{"a"})),
	}
	appendMissingBlocks := func(f *fixture) (isComplete bool) {
		last := f.GetLastBlock()
		if last.Height > 0 {
			f.lastDigest, f.lastVersion = last.ComputeDigest(), last.Version
		}
		for height := last.Height + 1; height <= uint64(len(bodies)); height++ {
			f.appendBody(height, protocol.KindGovernance, bodies[height-1])
			for durableHeight := uint64(0); durableHeight < height; {
				select {
				case durableHeight = <-f.durable:
				case err := <-f.result:
					if !errors.Is(err, durabletest.ErrPowerLost) {
						t.Fatalf("the chain stopped with error %v, expected ErrPowerLost", err)
					}
					return false
				}
			}
		}
		return true
	}
	reference := startChain(t, t.TempDir())
	appendMissingBlocks(reference)
	_, expectedRoot := reference.store.GetTreeHead()
	for _, loss := range []durabletest.Loss{durabletest.LoseAllWrites, durabletest.LoseRandomWrites} {
		for syncCount, isComplete := 0, false; !isComplete; syncCount++ {
			disk := durabletest.NewDisk(t, uint64(syncCount))
			f := startChain(t, disk.Directory)
			disk.CutPowerAfter(syncCount)
			appendMissingBlocks(f)
			f.stop()
			isComplete = !disk.IsPowerLost()
			disk.CutPower()
			disk.Restart(loss)

			f = startChain(t, disk.Directory)
			if !appendMissingBlocks(f) {
				t.Fatalf("after %d syncs the restarted chain stops", syncCount)
			}
			_, root := f.store.GetTreeHead()
			if root != expectedRoot || f.machine.GetRulesVersion() != protocol.MaxBlockVersion || !f.machine.MarshalSnapshot().Equal(reference.machine.MarshalSnapshot()) {
				t.Fatalf("after %d syncs the root, the rules or the state differ from those without a power loss", syncCount)
			}
			f.stop()
		}
	}
}
