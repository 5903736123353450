package ordering

import (
	"fmt"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// signFinalization returns the finalization of block by runningParties.
func signFinalization(block *protocol.Block) *consensus.Certificate {
	subject := consensus.Subject{Kind: consensus.Finalize, View: block.View, Digest: block.ComputeDigest()}
	finalization := &consensus.Certificate{Subject: subject, Signers: runningParties}
	for i, id := range runningParties.ListMembers() {
		finalization.Signatures[i] = consensus.SignVote(identities.Genesis.ComputeEpochID(), id, identities.Secrets(id).ReplicaKey, subject).Signature
	}
	return finalization
}

func (o *outputObserver) getCertifiedBlockCount() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.certifiedBlockCount
}

// A block must wait for the records of its own output and of every earlier one.
func TestBlockIsAppendedOnlyAfterVoteLogSync(t *testing.T) {
	t.Parallel()
	for _, isLaterOutput := range []bool{false, true} {
		for _, isSyncFailing := range []bool{false, true} {
			t.Run(fmt.Sprintf("isLaterOutput=%t,isSyncFailing=%t", isLaterOutput, isSyncFailing), func(t *testing.T) {
				expected := 1
				if isSyncFailing {
					expected = 0
				}
				if blockCount := finalizeFirstBlock(t, isLaterOutput, isSyncFailing); blockCount != expected {
					t.Errorf("the host appended %d blocks, expected %d", blockCount, expected)
				}
			})
		}
	}
}

// finalizeFirstBlock gives a new host a block, and a finalization with an own vote that is
// not in its vote log yet. It returns the number of blocks that the host appends.
func finalizeFirstBlock(t *testing.T, isLaterOutput, isSyncFailing bool) int {
	observer := newOutputObserver(t, 0)
	c := &cluster{t: t, observer: observer}
	c.parties[1].directory = observer.disks[1].Directory
	host := c.startParty(1)
	block := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: 1, View: consensus.MakeView(1, 1), TimestampMS: uint64(time.Now().UnixMilli())}
	isPosted := host.postEvent(func(now time.Time) {
		if isSyncFailing {
			observer.disks[1].CutPower()
		}
		host.loop.core.Receive(now, 2, signFinalization(block).Marshal())
		if isLaterOutput {
			host.dispatchOutputs(t.Context(), now)
		}
		host.loop.core.Receive(now, 2, (&consensus.BackfillBlock{Block: block}).Marshal())
	})
	if !isPosted {
		t.Fatal("the host stopped before the finalization")
	}
	timeout := time.After(time.Minute)
	for isRunning := true; isRunning && observer.getCertifiedBlockCount() == 0; {
		select {
		case <-host.stopped:
			isRunning = false
		case <-timeout:
			t.Fatal("the host neither appended the block nor stopped")
		case <-time.After(time.Millisecond):
		}
	}
	c.parties[1].stop()
	return observer.getCertifiedBlockCount()
}
