package ordering

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/chain"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

var runningParties = protocol.NewPartySet(1, 2, 3, 4, 5)

// outputObserver checks what the parties of a cluster send and cosign against
// what their disks have made durable. A nil observer checks nothing.
type outputObserver struct {
	t     *testing.T
	disks [protocol.PartyCount + 1]*durabletest.Disk

	mutex     sync.Mutex
	voteCount int
	// certifiedBlockCount counts the appended blocks whose certificate has the party's own vote.
	certifiedBlockCount int
	// acknowledgers has, for each envelope of the test, the parties that have sent its digest.
	acknowledgers map[protocol.Digest]protocol.PartySet
	challenges    map[[32]byte]bool
	cosignedSizes [protocol.PartyCount + 1]uint64
	cosignedRoots map[uint64][32]byte
	// onAcknowledgement, unless nil, runs before the acknowledgement is delivered.
	onAcknowledgement func(sender protocol.PartyID)
}

func newOutputObserver(t *testing.T, seed uint64) *outputObserver {
	o := &outputObserver{t: t, acknowledgers: map[protocol.Digest]protocol.PartySet{}, challenges: map[[32]byte]bool{}, cosignedRoots: map[uint64][32]byte{}}
	for _, id := range runningParties.ListMembers() {
		o.disks[id] = durabletest.NewDisk(t, seed*protocol.PartyCount+uint64(id))
	}
	return o
}

func (o *outputObserver) delayVoteLogSyncs(delay time.Duration) {
	for _, id := range runningParties.ListMembers() {
		directory := o.disks[id].Directory
		durabletest.SetSyncHook(o.t, directory, func(file *os.File) error {
			if file.Name() == GetVoteLogPath(directory) {
				time.Sleep(delay)
			}
			return nil
		})
	}
}

func (o *outputObserver) observeFrame(sender protocol.PartyID, lane transport.Lane, frame []byte) {
	if o == nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch lane {
	case transport.LaneConsensus:
		o.observeMessage(sender, assert.RequireValue(consensus.ParseMessage(frame)))
	case transport.LaneControl:
		for digest, parties := range o.acknowledgers {
			if !bytes.Contains(frame, digest[:]) {
				continue
			}
			o.acknowledgers[digest] = parties.With(sender)
			if o.onAcknowledgement != nil {
				o.onAcknowledgement(sender)
			}
		}
	}
}

func (o *outputObserver) observeMessage(sender protocol.PartyID, message consensus.Message) {
	switch message := message.(type) {
	case *consensus.Query:
		o.challenges[message.Challenge] = true
	case *consensus.Proposal:
		if message.IsSigned() {
			o.checkVoteIsDurable(sender, message.Signature, "sent a proposal")
		}
	case *consensus.Vote:
		if message.Signer == sender {
			o.checkVoteIsDurable(sender, message.Signature, "sent a message")
		}
	case *consensus.Certificate:
		o.checkCertificate(sender, message, "sent a certificate")
	}
}

func (o *outputObserver) checkCertificate(id protocol.PartyID, certificate *consensus.Certificate, action string) {
	for _, vote := range certificate.ListVotes() {
		if vote.Signer == id {
			o.checkVoteIsDurable(id, vote.Signature, action)
		}
	}
}

// checkVoteIsDurable relies on the tests being too short for a compaction of the vote log.
func (o *outputObserver) checkVoteIsDurable(sender protocol.PartyID, signature consensus.Signature, action string) {
	o.voteCount++
	disk := o.disks[sender]
	if !bytes.Contains(disk.ReadSynced(GetVoteLogPath(disk.Directory)), signature[:]) && !o.t.Failed() {
		o.t.Errorf("%s %s with an own vote that a power loss would erase", sender, action)
	}
}

// observedChain checks each block that a host appends. If the host's own vote in its
// certificate is not durable, a crash can let another block be finalized at that height.
type observedChain struct {
	Chain
	observer *outputObserver
	id       protocol.PartyID
	height   uint64
}

func (o *outputObserver) wrapChain(blocks Chain, id protocol.PartyID, height uint64) Chain {
	if o == nil {
		return blocks
	}
	return &observedChain{Chain: blocks, observer: o, id: id, height: height}
}

func (c *observedChain) Append(block protocol.FinalizedBlock, envelopes []*state.Prepared) {
	c.checkBlock(block)
	c.Chain.Append(block, envelopes)
}

func (c *observedChain) checkBlock(block protocol.FinalizedBlock) {
	o := c.observer
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if block.Block.Height != c.height+1 {
		o.t.Errorf("%s appended height %d, expected %d", c.id, block.Block.Height, c.height+1)
	}
	c.height = block.Block.Height
	if block.Certificate == nil {
		return
	}
	certificate := assert.RequireValue(consensus.ParseMessage(block.Certificate)).(*consensus.Certificate)
	o.checkCertificate(c.id, certificate, "appended a block")
	if certificate.Signers.Contains(c.id) {
		o.certifiedBlockCount++
	}
}

func (o *outputObserver) observeCosignature(id protocol.PartyID, store *storage.Store, size uint64) {
	if o == nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	root, err := store.ReadSubtreeHash(0, size)
	if earlier, found := o.cosignedRoots[size]; err != nil || found && earlier != root {
		o.t.Errorf("%s cosigned size %d with root %x and error %v, expected root %x", id, size, root, err, earlier)
	}
	o.cosignedRoots[size], o.cosignedSizes[id] = root, max(o.cosignedSizes[id], size)
}

// newEnvelope returns an envelope whose acknowledgements the observer records. It
// adds a submitter, so it yields an entry.
func (o *outputObserver) newEnvelope() *protocol.Envelope {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	name := fmt.Sprint("submitter-", len(o.acknowledgers))
	envelope := wrapProposal(governance.AddSubmitter(name, protocoltest.GetPublicKey(protocoltest.DeriveKey(name))))
	o.acknowledgers[envelope.Digest] = 0
	return envelope
}

func (o *outputObserver) getAcknowledgers(envelope *protocol.Envelope) protocol.PartySet {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.acknowledgers[envelope.Digest]
}

// restartAfterPowerLoss stops all parties without power, and starts them again.
// Each must then have every entry that it has cosigned.
func (c *cluster) restartAfterPowerLoss(loss durabletest.Loss) {
	for _, id := range runningParties.ListMembers() {
		c.observer.disks[id].CutPower()
	}
	for _, id := range runningParties.ListMembers() {
		c.parties[id].stop()
	}
	for _, id := range runningParties.ListMembers() {
		c.observer.disks[id].Restart(loss)
		for range len(c.parties[id].inbox) {
			<-c.parties[id].inbox
		}
		store := assert.RequireValue(storage.Open(filepath.Join(c.observer.disks[id].CopySynced(), "store"), slog.New(slog.DiscardHandler), nil))
		_, _, err := chain.RestoreMachine(identities.Genesis, store, func(chain.AppliedBlock) {})
		if size, cosignedSize := store.GetSize(), c.observer.cosignedSizes[id]; size < cosignedSize {
			c.t.Fatalf("%s has %d entries after a power loss, but has cosigned %d", id, size, cosignedSize)
		}
		assert.RequireNoError(c.t, errors.Join(err, store.Close()))
	}
	c.startParties()
}

func TestAcknowledgedEnvelopeSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	observer, acknowledged := newOutputObserver(t, 0), make(chan struct{})
	c := startObservedCluster(t, observer)
	for _, id := range runningParties.Without(1).ListMembers() {
		c.parties[id].stop()
	}
	cutPower := sync.OnceFunc(func() {
		observer.disks[1].CutPower()
		close(acknowledged)
	})
	observer.mutex.Lock()
	observer.onAcknowledgement = func(protocol.PartyID) { cutPower() }
	observer.mutex.Unlock()
	envelope := observer.newEnvelope()
	c.checkNoError(c.parties[1].host.Load().Submit(envelope))
	<-acknowledged
	c.restartAfterPowerLoss(durabletest.LoseAllWrites)
	c.waitUntilApplied(envelope)
}

// A repeated challenge would let a report from before a power loss answer for the time after it.
func TestEachStartHasItsOwnChallenge(t *testing.T) {
	t.Parallel()
	observer := newOutputObserver(t, 0)
	c := startObservedCluster(t, observer)
	c.restartAfterPowerLoss(durabletest.LoseAllWrites)
	envelope := observer.newEnvelope()
	c.checkNoError(c.parties[1].host.Load().Submit(envelope))
	c.waitUntilApplied(envelope)
	observer.mutex.Lock()
	defer observer.mutex.Unlock()
	if count, expected := len(observer.challenges), 2*protocol.Quorum; count != expected {
		t.Errorf("%d starts sent %d different challenges", expected, count)
	}
}

// In each round one party loses power during a random sync, and all others follow. With the
// last seed, the fsyncs of the vote logs are slow enough to overlap.
func TestPowerLossUnderLoadKeepsVotesEnvelopesAndCosignedEntries(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		random, observer := rand.New(rand.NewPCG(seed, 3)), newOutputObserver(t, seed)
		if seed == 2 {
			observer.delayVoteLogSyncs(5 * minOverlapDelay)
		}
		c := startObservedCluster(t, observer)
		for round := range 4 {
			failingDisk := observer.disks[1+random.IntN(protocol.Quorum)]
			failingDisk.CutPowerAfter(5 + random.IntN(40))
			var envelopes []*protocol.Envelope
			for !failingDisk.IsPowerLost() {
				envelopes = append(envelopes, observer.newEnvelope())
				for _, id := range runningParties.ListMembers() {
					_ = c.parties[id].host.Load().Submit(envelopes[len(envelopes)-1]) // A party without power refuses it.
				}
				time.Sleep(5 * time.Millisecond)
			}
			c.restartAfterPowerLoss([]durabletest.Loss{durabletest.LoseAllWrites, durabletest.LoseRandomWrites}[round%2])
			// A party can send a digest in a query, but not all five without an acknowledgement.
			envelopes = slices.DeleteFunc(envelopes, func(envelope *protocol.Envelope) bool { return observer.getAcknowledgers(envelope) != runningParties })
			last := observer.newEnvelope()
			c.checkNoError(c.parties[1].host.Load().Submit(last))
			for _, envelope := range append(envelopes, last) {
				c.waitUntilApplied(envelope)
			}
		}
		for _, id := range runningParties.ListMembers() {
			c.parties[id].stop()
		}
		if observer.voteCount == observer.certifiedBlockCount || observer.certifiedBlockCount == 0 || len(observer.cosignedRoots) == 0 {
			t.Errorf("seed %d checked %d votes, %d of them in blocks, and %d cosignatures", seed, observer.voteCount, observer.certifiedBlockCount, len(observer.cosignedRoots))
		}
	}
}
