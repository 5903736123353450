package signer

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/network/wire"
)

// finishTestJob finishes a job for refillSize indexes from firstIndex on.
func finishTestJob(s *scheduler, account *account, firstIndex uint64, jobErr error) {
	indexes := make([]uint64, refillSize)
	for i := range indexes {
		indexes[i] = firstIndex + uint64(i)
	}
	s.finishJob(task{account: account, job: &wire.SignerJob{Request: &wire.SigningRequest{Indexes: indexes}}}, 0, jobErr)
}

// newTestPool returns a pool that has issued nonceCount nonces.
func newTestPool(t *testing.T, nonceCount uint64) *pool {
	created, err := newPool(1)
	if err != nil {
		t.Fatal(err)
	}
	created.end = nonceCount
	return created
}

func TestWastePausesRefills(t *testing.T) {
	const burstJobs = wasteBurstPools * wire.PoolCapacity / refillSize
	errRefused := errors.New("refused")
	for _, test := range []struct {
		name                    string
		stepCount               uint64
		isOtherActive, isPaused bool
		runStep                 func(s *scheduler, step uint64)
	}{
		{"refusals within the burst", burstJobs, true, false, func(s *scheduler, _ uint64) { finishTestJob(s, &s.accounts[0], 1, errRefused) }},
		{"refusals", 4 * burstJobs, false, true, func(s *scheduler, _ uint64) { finishTestJob(s, &s.accounts[0], 1, errRefused) }},
		{"missing share", 4 * burstJobs, true, false, func(s *scheduler, _ uint64) { finishTestJob(s, &s.accounts[0], 1, errNoShare) }},
		{"reopened pools", wasteBurstPools + 1, false, true, func(s *scheduler, _ uint64) { s.replacePool(1, newTestPool(t, wire.PoolCapacity)) }},
		{"repeats", 4 * burstJobs, true, true, func(s *scheduler, _ uint64) { finishTestJob(s, &s.accounts[0], 1, nil) }},
		{"repeats by the only active coordinator", 4 * burstJobs, false, false, func(s *scheduler, _ uint64) { finishTestJob(s, &s.accounts[0], 1, nil) }},
		{"every entry twice", 8 * burstJobs, true, false, func(s *scheduler, step uint64) { finishTestJob(s, &s.accounts[0], 1+step/2*refillSize, nil) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScheduler(1)
				defer s.close()
				if test.isOtherActive {
					finishTestJob(s, &s.accounts[1], 1, nil)
				}
				for step := range test.stepCount {
					test.runStep(s, step)
				}
				s.replacePool(1, newTestPool(t, 0))
				start := time.Now() // The clock is simulated.
				s.takeTask(new(workspace))
				if delay := time.Since(start); (delay > 0) != test.isPaused || delay > wasteInterval {
					t.Errorf("first refill started after %s, expected isPaused %t and at most %s", delay, test.isPaused, wasteInterval)
				}
			})
		})
	}
}
