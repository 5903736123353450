package sdk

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

// splitEvenly divides positions into the fewest parts of at most maxSize.
func splitEvenly(positions []uint32, maxSize int) iter.Seq[[]uint32] {
	partCount := max(1, (len(positions)+maxSize-1)/maxSize)
	return slices.Chunk(positions, max(1, (len(positions)+partCount-1)/partCount))
}

// signTreeHead gets the log key's signature on the tree head of the outcome.
func (s *submission) signTreeHead() {
	logKey, err := s.epoch.keys.waitForLogKey(s.ctx)
	if err != nil {
		return
	}
	task := s.epoch.coordinator.StartLogTask(s.ordered, &s.group)
	defer task.Close()
	for {
		kind, session, err := task.WaitForEvent(s.ctx)
		switch {
		case err != nil:
			return
		case kind == coordinator.EventStarted:
			var cosigned *wire.Checkpoint
			if s.isOrdered() {
				cosigned = s.head.getCosigned()
			}
			s.sendJobs(session, session.BuildLogJob(cosigned))
		case kind == coordinator.EventComplete:
			if signature := session.FinishLogSession(logKey, s.head.Body()); signature != nil {
				s.head.setLogSignature(signature)
				return
			}
		}
	}
}

// waitForNote returns the signed note of a head that has its cosignatures. It returns
// nil if the submission ends first.
func (s *submission) waitForNote(head *treeHead) []byte {
	if head != s.head {
		// The outcome's head got no quorum, so no early session covers this one.
		s.workers.Go(func() {
			logKey, err := s.epoch.keys.waitForLogKey(s.ctx)
			if err != nil {
				return
			}
			if signature, err := s.epoch.coordinator.SignCheckpoint(s.ctx, logKey, head.Body(), head.getCosigned()); err == nil {
				head.setLogSignature(signature)
			}
		})
	}
	select {
	case <-head.signed:
	case <-s.ctx.Done():
		return nil
	}
	note, err := head.buildNote()
	if err != nil {
		s.abort(err)
	}
	return note
}

// getMaxTaskSize allows the larger jobs only under block version 5. Before that, a party
// can go back to an earlier program, and a task must not depend on the others.
func (s *submission) getMaxTaskSize(positions []uint32) int {
	hasLargeJobs := s.engine.readiness.hasActiveRules(protocol.BlockVersion5)
	switch {
	case s.kind == protocol.KindRequests && hasLargeJobs:
		return s.epoch.coordinator.GetMaxTaskSize()
	case s.kind == protocol.KindRequests:
		return min(wire.BaseSigningItems, s.epoch.coordinator.GetMaxTaskSize())
	case hasLargeJobs:
		maxMessageSize := 1
		for _, position := range positions {
			maxMessageSize = max(maxMessageSize, len(s.items[position].Message))
		}
		return min(wire.BaseJobMessages*protocol.MaxMessageSize/maxMessageSize, wire.MaxJobMessages, s.epoch.coordinator.GetMaxTaskSize())
	default:
		return wire.BaseJobMessages
	}
}

// signPositions starts to sign each position as soon as its key is known. The
// outcome may still be open; an unknown key ends as a refusal.
func (s *submission) signPositions(positions []uint32) {
	search := keySearch{cache: s.epoch.keys}
	defer search.closeSearch()
	for {
		keyIDs := make([]string, len(positions))
		for i, position := range positions {
			keyIDs[i] = s.items[position].KeyID
		}
		keys, changed := search.findKeys(time.Now(), keyIDs)
		var missing []uint32
		positionsByHolders := make(map[protocol.PartySet][]uint32)
		for i, position := range positions {
			s.keys[position] = keys[i]
			if keys[i] == nil {
				missing = append(missing, position)
			} else {
				positionsByHolders[keys[i].holders] = append(positionsByHolders[keys[i].holders], position)
			}
		}
		for holders, known := range positionsByHolders {
			for part := range splitEvenly(known, s.getMaxTaskSize(known)) {
				s.workers.Go(func() { s.runSigningTask(part, holders) })
			}
		}
		positions = missing
		if len(missing) == 0 || waitForKeys(s.ctx, changed) != nil {
			return
		}
	}
}

// runSigningTask resolves those of positions that the outcome does not refuse. It
// ends early if no caller waits for them.
func (s *submission) runSigningTask(positions []uint32, holders protocol.PartySet) {
	if s.kind != protocol.KindRequests {
		var byteCount int64
		for _, position := range positions {
			byteCount += int64(len(s.items[position].Message))
		}
		release := s.getMessageBudget().signing.reserveBytes(s.ctx, byteCount)
		if release == nil {
			return
		}
		defer release()
	}
	task := s.epoch.coordinator.StartTask(coordinator.TaskOptions{
		Holders: holders, Threshold: protocol.PayoutThreshold, NonceCount: len(positions), Due: s.ordered, Group: &s.group,
	})
	proven, signatures := s.obtainSignatures(task, positions)
	task.Close()
	if proven != nil {
		s.deliverReceipts(proven, signatures)
	}
}

// obtainSignatures returns nil if the submission ends, or no position is open.
func (s *submission) obtainSignatures(task *coordinator.Task, positions []uint32) (*evidence, []byte) {
	for s.hasOpenPosition(positions) {
		kind, session, err := task.WaitForEvent(s.ctx)
		switch {
		case err != nil:
			return nil, nil
		case kind == coordinator.EventStarted:
			s.sendJobs(session, s.buildSigningJob(session, positions))
		case kind == coordinator.EventComplete:
			isRefused := make([]bool, len(positions))
			for i, position := range positions {
				isRefused[i] = s.isRefused[position]
			}
			var proven *evidence
			signatures, culprits, err := session.AggregateShares(isRefused)
			if err == nil {
				proven, culprits, err = s.selectEvidence(s.removeRefused(positions), session.Signers, session.Results)
			}
			session.ReportVerdict(culprits, err)
			if err == nil {
				s.engine.messages.recordResults(session.Results, len(positions))
				return proven, signatures
			}
		}
	}
	return nil, nil
}

// buildSigningJob includes the messages that the envelope lacks, so that a signer's
// replica need not have them.
func (s *submission) buildSigningJob(session *coordinator.Session, positions []uint32) *wire.Job {
	job := &wire.Job{Kind: wire.Job_KIND_PAYOUTS, Positions: positions}
	items := make([]frost.Item, len(positions))
	for i, position := range positions {
		items[i] = frost.Item{Key: &s.keys[position].GroupKey, Message: s.items[position].Message}
		if s.kind != protocol.KindRequests {
			job.Messages = append(job.Messages, items[i].Message)
		}
	}
	var err error
	if job.SigningPackage, err = session.BuildPackage(items); err != nil {
		s.abort(err)
	}
	return job
}

// deliverReceipts resolves the positions of proven, given their verified signatures.
func (s *submission) deliverReceipts(proven *evidence, signatures []byte) {
	receipts := make([]receipt.Receipt, len(proven.positions))
	for i, position := range proven.positions {
		request := &s.items[position].Request
		receipts[i] = receipt.Receipt{
			RequestID: request.RequestID, KeyID: request.KeyID, Message: request.Message,
			Salt:      proven.GetSalt(i),
			Signature: slices.Clip(signatures[i*frost.SignatureSize:][:ed25519.SignatureSize]),
			Entry:     proven.Entries[i],
			Proof:     proven.getProof(i),
		}
	}
	note := s.waitForNote(proven.head)
	if note == nil {
		return
	}
	s.resolvePositions(proven.positions, true, func(i int) Result {
		receipts[i].Proof.Checkpoint = note
		return Result{Receipt: &receipts[i]}
	})
}
