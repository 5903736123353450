package ordering

import (
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/test/assert"
)

// signFinalization returns the finalization of block by runningParties.
func signFinalization(block *protocol.Block) *consensus.Certificate {
	return signCertificate(consensus.Finalize, block, runningParties)
}

func signCertificate(kind consensus.VoteKind, block *protocol.Block, signers protocol.PartySet) *consensus.Certificate {
	certificate := &consensus.Certificate{Subject: consensus.Subject{Kind: kind, View: block.View, Digest: block.ComputeDigest()}, Signers: signers}
	for i, id := range signers.ListMembers() {
		certificate.Signatures[i] = consensus.SignVote(identities.Genesis.ComputeEpochID(), id, identities.Secrets(id).ReplicaKey, certificate.Subject).Signature
	}
	return certificate
}

func (o *outputObserver) getCertifiedBlockCount() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.certifiedBlockCount
}

// Until a party has rejoined, a block waits for the records of its own output and of every earlier one.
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

// isolateRejoinedParty stops the peers of party 1, and returns its host and its last block.
func (c *cluster) isolateRejoinedParty() (*Host, *protocol.Block) {
	host := c.parties[1].host.Load()
	c.waitUntil("party 1 has rejoined", func() bool { return host.GetStatus().Phase == consensus.PhaseRejoined })
	for _, id := range runningParties.Without(1).ListMembers() {
		c.parties[id].stop()
	}
	heights := make(chan uint64, 1)
	c.parties[1].inbox <- func(*Host) {
		// The first event lets the loop dispatch the output of the last message.
		c.checkNoError(host.callLoop(func() error { return nil }))
		host.postEvent(func(time.Time) { heights <- host.loop.deliveredHeight })
	}
	height := <-heights
	c.waitUntil("the store has every delivered block", func() bool { return host.config.Store.GetHeight() == height })
	return host, assert.RequireValue(host.config.Store.ReadHeader(height)).Block
}

// The vote log's fsync hangs. The observer fails the test if the second block is appended before it ends.
func TestRejoinedPartyStoresBlockDuringVoteLogSyncUnlessOwnVoteCertifiesIt(t *testing.T) {
	t.Parallel()
	c := startObservedCluster(t, newOutputObserver(t, 0))
	host, parent := c.isolateRejoinedParty()
	var syncMutex sync.Mutex
	syncMutex.Lock()
	endSync := sync.OnceFunc(syncMutex.Unlock)
	defer endSync()
	directory := c.parties[1].directory
	durabletest.SetSyncHook(t, directory, func(file *os.File) error {
		if file.Name() == GetVoteLogPath(directory) {
			syncMutex.Lock()
			defer syncMutex.Unlock()
		}
		return nil
	})
	receiveMessage := func(from protocol.PartyID, message consensus.Message) {
		c.checkNoError(ConsensusHandler{host}.HandleFrame(from, message.Marshal()))
	}
	peers := protocol.NewPartySet(2, 3, 4, 5, 6)
	createChild := func(parent *protocol.Block) *protocol.Block {
		return &protocol.Block{
			Version: parent.Version, Height: parent.Height + 1, View: host.GetStatus().View + 2*protocol.PipelineDepth,
			ParentView: parent.View, Parent: parent.ComputeDigest(), TimestampMS: parent.TimestampMS,
		}
	}

	first := createChild(parent)
	receiveMessage(2, signCertificate(consensus.Finalize, first, peers))
	receiveMessage(2, &consensus.BackfillBlock{Block: first})
	c.waitUntil("the first block is stored", func() bool { return host.config.Store.GetHeight() == first.Height })

	second := createChild(first)
	receiveMessage(2, signCertificate(consensus.Notarize, second, peers))
	votes := signFinalization(second).ListVotes()
	for _, vote := range votes[1:] {
		receiveMessage(vote.Signer, &vote)
	}
	receiveMessage(2, &consensus.BackfillBlock{Block: second})
	time.Sleep(50 * time.Millisecond)
	endSync()
	c.waitUntil("the second block is stored", func() bool { return host.config.Store.GetHeight() == second.Height })
}

func (c *cluster) waitUntil(goal string, isDone func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout while waiting until %s", goal)
		}
	}
}
