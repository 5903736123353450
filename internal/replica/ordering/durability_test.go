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
	"sync/atomic"
	"testing"
	"testing/synctest"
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
	// proposals has the proposed blocks by digest.
	proposals map[protocol.Digest]*protocol.Block
	// onAcknowledgement, unless nil, runs before the acknowledgement is delivered.
	onAcknowledgement func(sender protocol.PartyID)
}

func newOutputObserver(t *testing.T, seed uint64) *outputObserver {
	o := &outputObserver{
		t: t, acknowledgers: map[protocol.Digest]protocol.PartySet{}, challenges: map[[32]byte]bool{},
		cosignedRoots: map[uint64][32]byte{}, proposals: map[protocol.Digest]*protocol.Block{},
	}
	for _, id := range runningParties.ListMembers() {
		o.disks[id] = durabletest.NewDisk(t, seed*protocol.PartyCount+uint64(id))
	}
	return o
}

// interceptSyncs runs hook before each fsync of the file or directory name, or of a file in it.
func (o *outputObserver) interceptSyncs(name string, hook func()) {
	for _, id := range runningParties.ListMembers() {
		directory := o.disks[id].Directory
		path := filepath.Join(directory, name)
		durabletest.SetSyncHook(o.t, directory, func(file *os.File) error {
			if file.Name() == path || filepath.Dir(file.Name()) == path {
				hook()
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
		o.proposals[message.Block.ComputeDigest()] = message.Block
		if message.IsSigned() {
			o.checkVoteIsDurable(sender, message.Signature, "sent a proposal")
		}
	case *consensus.Vote:
		if message.Signer == sender {
			o.checkVoteIsDurable(sender, message.Signature, "sent a message")
			o.checkEnvelopesAreDurable(message)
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

// checkEnvelopesAreDurable relies on the tests being too short for the expiry of a spool segment.
func (o *outputObserver) checkEnvelopesAreDurable(vote *consensus.Vote) {
	block, disk := o.proposals[vote.Digest], o.disks[vote.Signer]
	if vote.Kind != consensus.Notarize || block == nil {
		return
	}
	paths := assert.RequireValue(filepath.Glob(filepath.Join(disk.Directory, "spool", "*")))
	for _, ref := range block.Envelopes {
		if !slices.ContainsFunc(paths, func(path string) bool { return bytes.Contains(disk.ReadSynced(path), ref.Digest[:]) }) && !o.t.Failed() {
			o.t.Errorf("%s sent a vote for envelope %s, which a power loss would erase", vote.Signer, ref.Digest)
		}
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
	synctest.Test(t, func(t *testing.T) {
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
	})
}

// A repeated challenge would let a report from before a power loss answer for the time after it.
func TestEachStartHasItsOwnChallenge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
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
	})
}

func (c *cluster) activateRules() {
	c.supportsNewRules.Store(true)
	activation := wrapProposal(governance.ActivateRules(protocol.BlockVersion5, 0))
	c.checkNoError(c.parties[1].host.Load().Submit(activation))
	c.waitUntilApplied(activation)
}

// submitRequest sends all parties an envelope that the leader can propose before its acknowledgements.
func (c *cluster) submitRequest(message string) *protocol.Envelope {
	envelope := assert.RequireValue(protocol.ParseEnvelope(signRequests(submitterKey, 1, message)))
	c.submitToAll(envelope)
	return envelope
}

func (c *cluster) submitToAll(envelope *protocol.Envelope) {
	for _, id := range runningParties.ListMembers() {
		_ = c.parties[id].host.Load().Submit(envelope) // A party without power refuses it.
	}
}

// hasPreparedVote reports whether a voter has synced its Notarize vote for a block with envelope.
func (o *outputObserver) hasPreparedVote(envelope *protocol.Envelope) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, block := range o.proposals {
		if !slices.ContainsFunc(block.Envelopes, func(ref protocol.EnvelopeRef) bool { return ref.Digest == envelope.Digest }) {
			continue
		}
		voters := runningParties.Without(consensus.GetLeader(block.View))
		for _, vote := range signCertificate(consensus.Notarize, block, runningParties).ListVotes() {
			if disk := o.disks[vote.Signer]; voters.Contains(vote.Signer) && bytes.Contains(disk.ReadSynced(GetVoteLogPath(disk.Directory)), vote.Signature[:]) {
				return true
			}
		}
	}
	return false
}

// All five parties lose the envelope, but some keep their votes for it. A notarization would halt the chain.
func TestPreparedVoteWithoutItsEnvelopeIsNotSentAfterPowerLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		observer := newOutputObserver(t, 0)
		c := startObservedCluster(t, observer)
		c.activateRules()
		powerLost := make(chan struct{})
		observer.interceptSyncs("spool", func() { <-powerLost })
		// A leader proposes an envelope before its acknowledgements only while it is new, so a delayed host needs another.
		var envelopes []*protocol.Envelope
		waitUntil(t, "a voter has prepared its vote", func() bool {
			if slices.ContainsFunc(envelopes, observer.hasPreparedVote) {
				return true
			}
			envelopes = append(envelopes, c.submitRequest(fmt.Sprint(len(envelopes))))
			return false
		})
		for _, id := range runningParties.ListMembers() {
			observer.disks[id].CutPower()
		}
		close(powerLost)
		c.restartAfterPowerLoss(durabletest.LoseAllWrites)
		last := observer.newEnvelope()
		c.checkNoError(c.parties[1].host.Load().Submit(last))
		c.waitUntilApplied(last)
	})
}

// In each round one party loses power during a random sync, and all others follow. With seed 2 the fsyncs of the
// vote logs are slow enough to overlap. Seed 3 has blocks of version 5 and slow spools, so the voters prepare their votes.
// Seeds 4 to 6 have such blocks and slow vote logs, so a prepared vote is valid before it is durable.
func TestPowerLossUnderLoadKeepsVotesEnvelopesAndCosignedEntries(t *testing.T) {
	t.Parallel()
	for seed, slowName := range []string{2: "votes.log", 3: "spool", 4: "votes.log", 5: "votes.log", 6: "votes.log"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { checkPowerLossUnderLoad(t, uint64(seed), slowName) })
		})
	}
}

func checkPowerLossUnderLoad(t *testing.T, seed uint64, slowName string) {
	random, observer := rand.New(rand.NewPCG(seed, 3)), newOutputObserver(t, seed)
	if slowName != "" {
		// In virtual time, equal delays would keep the parties in step, so that no vote arrives during an fsync.
		var syncCount atomic.Uint64
		observer.interceptSyncs(slowName, func() {
			jitter := rand.New(rand.NewPCG(seed, syncCount.Add(1))).Int64N(int64(5 * minOverlapDelay))
			time.Sleep(5*minOverlapDelay + time.Duration(jitter))
		})
	}
	c := startObservedCluster(t, observer)
	if seed >= 3 {
		c.activateRules()
	}
	for round := range 4 {
		failingDisk := observer.disks[1+random.IntN(protocol.Quorum)]
		failingDisk.CutPowerAfter(5 + random.IntN(40))
		var envelopes, requests []*protocol.Envelope
		for !failingDisk.IsPowerLost() {
			envelopes = append(envelopes, observer.newEnvelope())
			c.submitToAll(envelopes[len(envelopes)-1])
			if seed >= 3 {
				requests = append(requests, c.submitRequest(fmt.Sprint(round, "-", len(envelopes))))
			}
			time.Sleep(5 * time.Millisecond)
		}
		c.restartAfterPowerLoss([]durabletest.Loss{durabletest.LoseAllWrites, durabletest.LoseRandomWrites}[round%2])
		// The leader votes before its spool has synced, and this cluster has no transfer service to supply what it lost.
		for _, envelope := range requests {
			c.submitToAll(envelope)
		}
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
