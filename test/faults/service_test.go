package faults

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/cluster"
)

// holdFault is holdFaultFor the profile's duration. It also requires that none
// of the absent parties leads.
func (r *run) holdFault(absent protocol.PartySet) uint64 {
	index := r.holdFaultFor(absent, r.profile.faultDuration)
	r.waitForReplacement(absent)
	return index
}

func (r *run) waitForReplacement(absent protocol.PartySet) {
	cluster.WaitUntil(r.t, "the absent parties are replaced", func() error { return r.checkReplaced(absent) })
}

// holdFaultFor returns after duration, but not before requests that were sent
// during the fault have their receipts. The caller repairs the fault afterwards,
// so a fault that stops the service fails the test. The result is the index of
// one such request, which the absent parties must not have cosigned.
func (r *run) holdFaultFor(absent protocol.PartySet, duration time.Duration) uint64 {
	start := time.Now()
	time.Sleep(duration / 3)
	index := r.requireService(absent)
	cluster.WaitUntil(r.t, "the load is served during the fault", func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, sample := range slices.Backward(r.samples) {
			if sample.isSigned && sample.scheduledAt.After(start) {
				return nil
			}
		}
		return errors.New("no request that was scheduled during the fault has a receipt")
	})
	time.Sleep(duration - time.Since(start))
	return index
}

// waitForCatchUp returns once each of the parties has an entry that was logged after the call.
func (r *run) waitForCatchUp(parties protocol.PartySet) {
	index := r.requireService(0)
	r.WaitForParties(r.t, parties)
	for _, id := range parties.ListMembers() {
		r.GetCheckpoint(r.t, id, index+1)
	}
}

// requireService requires the gateway's definitive answers to a fresh request,
// and to a batch of fresh requests, a retry, a conflict and an unknown key. It
// returns the index of the first request.
func (r *run) requireService(absent protocol.PartySet) uint64 {
	first := cluster.NewRequest(0)
	signed, refusal := cluster.CallUntilDefinitive(r.t, func(ctx context.Context) (*receipt.Receipt, error) { return r.gateway.Sign(ctx, first) })
	if refusal != nil {
		// Not fatal, so that the history checker still reports a false refusal.
		r.t.Errorf("sign request %q: %v", first.RequestID, refusal)
		return 0
	}
	r.checkReceipt(first, signed, absent)

	conflict, unknown := first, cluster.NewRequest(0)
	conflict.Message, unknown.KeyID = []byte("another payout"), "no-such-key"
	batch := []client.Request{cluster.NewRequest(1), unknown, cluster.NewRequest(2), conflict, cluster.NewRequest(1)}
	expectedCodes := []client.Code{"", client.CodeUnknownKey, "", client.CodeRequestIDConflict, ""}
	var retry sync.WaitGroup
	defer retry.Wait()
	retry.Go(func() { _, _ = r.gateway.Sign(r.t.Context(), first) }) // The history checker compares the receipts.
	for position, result := range r.signBatchUntilDefinitive(batch) {
		switch expected := expectedCodes[position]; {
		case result.Err == nil && expected == "":
			r.checkReceipt(batch[position], result.Receipt, absent)
		case result.Err == nil || result.Err.Code != expected:
			r.t.Errorf("request %d of the batch got error %v, expected code %q", position, result.Err, expected)
		}
	}
	return signed.Proof.Index
}

func (r *run) signBatchUntilDefinitive(batch []client.Request) (results []client.Result) {
	cluster.WaitUntil(r.t, "definitive answers to a batch", func() (err error) {
		if results, err = r.gateway.SignBatch(r.t.Context(), batch); err != nil {
			return err
		}
		for _, result := range results {
			if result.Err != nil && result.Err.IsRetryable() {
				return result.Err
			}
		}
		return nil
	})
	return results
}

func (r *run) checkReceipt(request client.Request, signed *receipt.Receipt, absent protocol.PartySet) {
	r.CheckReceipt(r.t, request, signed)
	checkpoint, err := r.Verifier.VerifyCheckpoint(signed.Proof.Checkpoint)
	cluster.RequireNoError(r.t, err)
	for _, id := range absent.ListMembers() {
		if checkpoint.Cosigners.Contains(int(id) - 1) {
			r.t.Errorf("%s cosigned entry %d, so the fault has not cut it off", id, signed.Proof.Index)
		}
	}
}

func (r *run) requireRefusal(expected client.Code, call func(context.Context) (*receipt.Receipt, error)) {
	if _, refusal := cluster.CallUntilDefinitive(r.t, call); refusal == nil || refusal.Code != expected {
		r.t.Errorf("the call got error %v, expected code %q", refusal, expected)
	}
}
