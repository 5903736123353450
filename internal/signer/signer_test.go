package signer

import (
	"os"
	"runtime"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
)

func TestMain(m *testing.M) {
	// Many signers share this process's RLIMIT_MEMLOCK, and each locks memory per core.
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 24))
	os.Exit(m.Run())
}

func TestLockedMemoryFitsDefaultLimit(t *testing.T) {
	const keyCount, limit = 100_001, 8 << 20
	slabCount := (keyCount + secretsPerSlab - 1) / secretsPerSlab
	size := uintptr(slabCount*secretsPerSlab*32) + maxWorkers*unsafe.Sizeof(workspace{}) +
		protocol.PartyCount*wire.PoolCapacity*unsafe.Sizeof(frost.Nonce{})
	if size > limit {
		t.Errorf("signer locks %d bytes, the limit is %d", size, limit)
	}
}

// addTestPool gives the coordinator a full pool with ID 1.
func addTestPool(t testing.TB, s *scheduler, coordinator protocol.PartyID) *pool {
	added, err := newPool(1)
	if err != nil {
		t.Fatal(err)
	}
	nonces := make([]frost.Nonce, wire.PoolCapacity)
	frost.GenerateNonces(new([32]byte), nonces[:refillSize])
	added.reservedCount = wire.PoolCapacity
	added.addNonces(nonces)
	s.replacePool(coordinator, added)
	t.Cleanup(s.close)
	return added
}

func TestRefusedJobLeavesNoNonceAndFreesCapacity(t *testing.T) {
	s, space := newScheduler(1), new(workspace)
	filled := addTestPool(t, s, 1)
	job := &wire.SignerJob{Request: &wire.SigningRequest{PoolId: 1, Indexes: make([]uint64, refillSize)}}
	if err := s.enqueueJob(1, job, 0); err != nil {
		t.Fatal(err)
	}
	next, _ := s.takeTask(space)
	if next.nonceErr != nil || space.nonces[refillSize-1] == (frost.Nonce{}) {
		t.Fatalf("job did not get its nonces: %v", next.nonceErr)
	}
	if _, err := (&gate{self: 1}).signJob(job, space); err == nil {
		t.Fatal("job without signers was signed")
	}
	if *space != (workspace{}) || slices.ContainsFunc(filled.nonces.values, func(n frost.Nonce) bool { return n != frost.Nonce{} }) {
		t.Error("a nonce is left in the workspace or the pool")
	}
	if !filled.hasRoomForRefill() {
		t.Error("pool has no room for a refill")
	}
}

func TestWorkerTimeIsSharedFairly(t *testing.T) {
	s, space := newScheduler(1), new(workspace)
	durations := map[protocol.PartyID]time.Duration{1: 10 * time.Millisecond, 2: time.Millisecond}
	for _, coordinator := range []protocol.PartyID{1, 2} {
		for range wire.MaxPoolJobs {
			if err := s.enqueueJob(coordinator, &wire.SignerJob{Request: new(wire.SigningRequest)}, 0); err != nil {
				t.Fatal(err)
			}
		}
	}
	if s.enqueueJob(1, &wire.SignerJob{Request: new(wire.SigningRequest)}, 0) == nil {
		t.Error("full queue accepted a job")
	}
	jobCounts := map[protocol.PartyID]int{}
	for range 110 {
		next, _ := s.takeTask(space)
		s.finishJob(next, durations[next.account.coordinator], nil)
		jobCounts[next.account.coordinator]++
	}
	if jobCounts[1] != 10 || jobCounts[2] != 100 {
		t.Errorf("jobs by coordinator are %v, expected 10 long and 100 short ones", jobCounts)
	}
}

// The queue is bounded by frame sizes, and an empty list element takes 12 to 50
// times as much memory once it is decoded.
func TestJobWithOverlongListIsNotQueued(t *testing.T) {
	newJob := func(indexCount, cosignatureCount, entryCount, attachmentCount int) *wire.SignerJob {
		checkpoint := &wire.Checkpoint{Cosignatures: slices.Repeat([]*wire.Cosignature{{}}, cosignatureCount)}
		return &wire.SignerJob{
			Request: &wire.SigningRequest{Indexes: make([]uint64, indexCount), Checkpoint: checkpoint},
			Entries: &wire.ProvenEntries{Entries: make([][]byte, entryCount), Attachments: make([][]byte, attachmentCount)},
		}
	}
	const maxItems = wire.MaxSigningItems
	for name, job := range map[string]*wire.SignerJob{
		"valid":        newJob(maxItems, protocol.PartyCount, maxItems, maxItems),
		"indexes":      newJob(maxItems+1, 0, 0, 0),
		"cosignatures": newJob(1, protocol.PartyCount+1, 0, 0),
		"entries":      newJob(1, 0, maxItems+1, 0),
		"attachments":  newJob(1, 0, 0, maxItems+1),
	} {
		s := newScheduler(1)
		err := handleCommand(s, transport.Marshal(&wire.SignerCommand{Coordinator: 1, Body: &wire.SignerCommand_Job{Job: job}}))
		if isQueued := len(s.accounts[0].jobs) > 0; isQueued != (name == "valid") || isQueued != (err == nil) {
			t.Errorf("%s: isQueued is %t and the error is %v", name, isQueued, err)
		}
	}
}

func FuzzCommand(f *testing.F) {
	request := &wire.SigningRequest{PoolId: 1, Signers: 0b1111, Indexes: []uint64{0}, Checkpoint: &wire.Checkpoint{Size: 1, Root: make([]byte, 32)}}
	f.Add(transport.Marshal(&wire.SignerCommand{Coordinator: 1, Body: &wire.SignerCommand_Job{Job: &wire.SignerJob{Request: request}}}))
	f.Add(transport.Marshal(&wire.SignerCommand{Coordinator: 7, Body: &wire.SignerCommand_OpenPool{OpenPool: 2}}))
	gate := &gate{self: 1, log: &logVerifier{genesis: protocoltest.NewCluster("example.test/fuzz").Genesis}, shares: newShareStore()}
	f.Fuzz(func(t *testing.T, frame []byte) {
		s, space := newScheduler(1), new(workspace)
		defer s.close()
		if handleCommand(s, frame) != nil || s.selectAccount() == nil {
			return
		}
		if next, _ := s.takeTask(space); next.job != nil {
			if shares, err := gate.signJob(next.job, space); err == nil {
				t.Errorf("gate released %x without a quorum", shares)
			}
		}
	})
}
