package signer

import (
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// newPayoutJob returns a valid job for one payout, on the first nonce of the pool with its ID.
func newPayoutJob(id uint64) *wire.SignerJob {
	signers, message := protocol.NewPartySet(1, 2, 3, 4), []byte("pay 100")
	key, _ := frosttest.Deal("payout", protocol.PayoutThreshold)
	commitments := assert.RequireValue(frost.ParseCommitments(frosttest.GenerateNonces(new([32]byte), make([]frost.Nonce, 1))))
	session := assert.RequireValue(frost.NewSession(signers, []frost.Item{{Key: key, Message: message}}, slices.Repeat([][]frost.Commitment{commitments}, 4)))
	return &wire.SignerJob{
		Id: id, Kind: wire.Job_KIND_PAYOUTS, Signers: uint32(signers), Nonces: &wire.NonceRange{PoolId: id, Count: 1},
		SigningPackage: session.GetPackage(), NonceOffsets: []uint32{0}, PublicKeys: key.PublicKey[:], Messages: [][]byte{message},
	}
}

// openAccounts gives each of the pools 1 to count its own account, and nonces that are not refilled.
func (f *fixture) openAccounts(count uint64) {
	for id := uint64(1); id <= count; id++ {
		f.requestDepth(id, strconv.FormatUint(id, 10), 8)
		f.runTasks()
		f.requestDepth(id, strconv.FormatUint(id, 10), 0)
	}
}

func TestSmallJobsOfAllAccountsArePreparedTogetherAndFailAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const invalidID, abortedID, provenID = 2, 3, 4
		f := newFixture(t)
		f.openAccounts(6)
		for id := uint64(1); id <= 6; id++ {
			request := newPayoutJob(id)
			if id == invalidID {
				request.Messages[0] = []byte("pay 999")
			}
			f.runCommand(&wire.SignerCommand{Body: &wire.SignerCommand_Job{Job: request}}, 100)
		}
		f.runCommand(&wire.SignerCommand{Body: &wire.SignerCommand_AbortJob{AbortJob: abortedID}}, 0)
		f.runCommand(wrapEvidence(&wire.JobEvidence{JobId: provenID}), 0)
		if kinds := f.runTasks(); !slices.Equal(kinds, []taskKind{taskSign}) {
			t.Errorf("got tasks %v before the delay, expected only that of the job with evidence", kinds)
		}
		time.Sleep(batchDelay)
		synctest.Wait()
		if kinds := f.runTasks(); !slices.Equal(kinds, []taskKind{taskPrepare}) {
			t.Errorf("got tasks %v after the delay, expected one for all jobs", kinds)
		}
		var endedIDs []uint64
		for _, result := range f.results {
			endedIDs = append(endedIDs, result.JobId)
		}
		if !slices.Equal(endedIDs, []uint64{abortedID, provenID, invalidID}) || len(f.jobs) != 3 {
			t.Errorf("the jobs %v have ended and %d are open, expected the aborted, the proven and the invalid one, and 3", endedIDs, len(f.jobs))
		}
		for id, open := range f.jobs {
			if open.prepared == nil {
				t.Errorf("job %d is not prepared", id)
			}
		}
	})
}

func TestBatchForTheLogKeyHasOneTreeHead(t *testing.T) {
	f := newFixture(t)
	f.openAccounts(6)
	for id := uint64(1); id <= 6; id++ {
		f.runCommand(newCheckpointJob(id, id), 100)
	}
	f.runTasks()
	for id := uint64(1); id <= 6; id++ {
		f.runCommand(wrapEvidence(&wire.JobEvidence{JobId: id, Checkpoint: &wire.Checkpoint{Size: 1 + id%2, Root: make([]byte, 32)}}), 100)
	}
	if kinds := f.runTasks(); !slices.Equal(kinds, []taskKind{taskSign, taskSign}) || len(f.results) != 6 {
		t.Errorf("got tasks %v and %d results, expected a task for each of two tree heads, and 6", kinds, len(f.results))
	}
	f.checkJobEnded("cosignatures")
}

func TestAccountWithAnInvalidJobSharesNoLaterBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const accountCount = 4
		f := newFixture(t)
		f.openAccounts(accountCount)
		// runRound gives each account one job, which is invalid for faultyID, and returns the number of tasks.
		runRound := func(round, faultyID uint64) int {
			for id := uint64(1); id <= accountCount; id++ {
				request := newPayoutJob(id)
				request.Id, request.Nonces.FirstSequence = round*accountCount+id, round
				if id == faultyID {
					request.Messages[0] = []byte("pay 999")
				}
				f.runCommand(&wire.SignerCommand{Body: &wire.SignerCommand_Job{Job: request}}, 100)
			}
			time.Sleep(batchDelay)
			synctest.Wait()
			return len(f.runTasks())
		}
		taskCounts := []int{runRound(0, 1), runRound(1, 1), runRound(2, 4), runRound(3, 4)}
		time.Sleep(time.Minute)
		taskCounts = append(taskCounts, runRound(4, 0))
		if expected := []int{1, 2, 2, 3, 1}; !slices.Equal(taskCounts, expected) || len(f.results) != 4 {
			t.Errorf("the rounds had %v tasks and %d refusals, expected %v and 4", taskCounts, len(f.results), expected)
		}
	})
}

func TestAccountWithFalseCosignaturesHoldsTheLogKeyForOneJob(t *testing.T) {
	f := newFixture(t)
	f.openAccounts(1)
	for round, expectedCount := range []int{1, 3} {
		for i := range uint64(3) {
			f.runCommand(newCheckpointJob(uint64(3*round)+i+1, 1), 100)
		}
		f.runTasks()
		for id := range f.jobs {
			f.runCommand(wrapEvidence(&wire.JobEvidence{JobId: id, Checkpoint: &wire.Checkpoint{Size: 1, Root: make([]byte, 32)}}), 100)
		}
		if kinds := f.runTasks(); len(kinds) != expectedCount {
			t.Errorf("round %d has the tasks %v, expected %d", round, kinds, expectedCount)
		}
	}
}
