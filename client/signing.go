package client

import (
	"crypto/ed25519"
	"iter"
	"slices"
	"time"

	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// maxBatchItems divides an envelope into sessions, which run on different cores.
const maxBatchItems = 128

// splitEvenly divides positions into the fewest parts of at most maxSize.
func splitEvenly(positions []uint32, maxSize int) iter.Seq[[]uint32] {
	partCount := max(1, (len(positions)+maxSize-1)/maxSize)
	return slices.Chunk(positions, max(1, (len(positions)+partCount-1)/partCount))
}

// signTreeHead gets the log key's signature on the tree head of the outcome.
func (e *exchange) signTreeHead() {
	logKey, err := e.epoch.keys.waitForLogKey(e.ctx)
	if err != nil {
		return
	}
	signature, err := e.epoch.coordinator.SignTreeHead(e.ctx, &e.call, logKey, func() []byte { return e.head.Body() }, func() *wire.Checkpoint {
		if !e.isOrdered() {
			return nil
		}
		return e.head.getCosigned()
	})
	if err == nil {
		e.head.setLogSignature(signature)
	}
}

// waitForNote returns the signed note of a head that has its cosignatures.
func (e *exchange) waitForNote(head *treeHead) ([]byte, error) {
	if head != e.head {
		// The outcome's head got no quorum, so no early session covers this one.
		e.workers.Go(func() {
			logKey, err := e.epoch.keys.waitForLogKey(e.ctx)
			if err != nil {
				return
			}
			if signature, err := e.epoch.coordinator.SignCheckpoint(e.ctx, logKey, head.Body(), head.getCosigned()); err == nil {
				head.setLogSignature(signature)
			}
		})
	}
	select {
	case <-head.signed:
		return head.buildNote()
	case <-e.ctx.Done():
		return nil, e.ctx.Err()
	}
}

// signPositions starts to sign each position as soon as its key is known. The
// outcome may still be open; an unknown key ends as a refusal.
func (e *exchange) signPositions(positions []uint32) {
	for {
		keyIDs := make([]string, len(positions))
		for i, position := range positions {
			keyIDs[i] = e.requests[position].KeyID
		}
		keys, changed := e.epoch.keys.findKeys(time.Now(), keyIDs)
		var missing []uint32
		positionsByHolders := make(map[protocol.PartySet][]uint32)
		for i, position := range positions {
			if e.keys[position] = keys[i]; keys[i] == nil {
				missing = append(missing, position)
			} else {
				positionsByHolders[keys[i].holders] = append(positionsByHolders[keys[i].holders], position)
			}
		}
		for holders, known := range positionsByHolders {
			for batch := range splitEvenly(known, maxBatchItems) {
				e.workers.Go(func() { e.signBatch(batch, holders) })
			}
		}
		if positions = missing; len(missing) == 0 || waitForKeys(e.ctx, changed) != nil {
			return
		}
	}
}

// signBatch resolves those of positions that the outcome does not refuse.
func (e *exchange) signBatch(positions []uint32, holders protocol.PartySet) {
	items := make([]frost.Item, len(positions))
	for i, position := range positions {
		items[i] = frost.Item{Key: &e.keys[position].GroupKey, Message: e.requests[position].Message}
	}
	var signatures []byte
	var proven *evidence
	task := &coordinator.Task{Call: &e.call, Holders: holders, Threshold: protocol.PayoutThreshold, NonceCount: len(positions)}
	task.IsNeeded = func() bool {
		return slices.ContainsFunc(positions, func(position uint32) bool { return !e.isRefused[position] })
	}
	task.BeginSession = func(signers protocol.PartySet, commitments [][]frost.Commitment) (*wire.Job, coordinator.FinishSession) {
		job := &wire.Job{Kind: wire.Job_KIND_PAYOUTS, Positions: positions}
		session, err := frost.NewSession(signers, items, commitments)
		if err != nil {
			e.abort(err)
			return job, func([]*wire.JobResult) (protocol.PartySet, error) { return 0, err }
		}
		job.SigningPackage = session.GetPackage()
		return job, func(results []*wire.JobResult) (culprits protocol.PartySet, err error) {
			logged := session.SelectItems(func(i int) bool { return !e.isRefused[positions[i]] })
			if signatures, culprits, err = e.epoch.coordinator.AggregateShares(logged, results); err == nil {
				proven, culprits, err = e.selectEvidence(e.removeRefused(positions), signers, results)
			}
			return culprits, err
		}
	}
	if e.epoch.coordinator.RunTask(e.ctx, task) == nil && proven != nil {
		e.deliverReceipts(proven, signatures)
	}
}

// deliverReceipts resolves the positions of proven, given their verified signatures.
func (e *exchange) deliverReceipts(proven *evidence, signatures []byte) {
	receipts := make([]receipt.Receipt, len(proven.positions))
	for i, position := range proven.positions {
		request := &e.requests[position]
		receipts[i] = receipt.Receipt{
			RequestID: request.RequestID, KeyID: request.KeyID, Message: request.Message,
			Salt:      proven.getSalt(i),
			Signature: slices.Clip(signatures[i*frost.SignatureSize:][:ed25519.SignatureSize]),
			Entry:     proven.Entries[i],
			Proof:     proven.getProof(i),
		}
	}
	note, err := e.waitForNote(proven.head)
	if err != nil {
		e.abort(err)
		return
	}
	e.resolvePositions(proven.positions, func(i int) Result {
		receipts[i].Proof.Checkpoint = note
		return Result{Receipt: &receipts[i]}
	})
}
