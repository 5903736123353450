package byzantine

import (
	"strings"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// forgery is one way to ask the party's own signer for a share that the log does not authorize.
type forgery struct {
	// event is counted if the refusal contains expectedRefusal.
	event           Event
	expectedRefusal string
}

var forgeries = []forgery{
	{RefusedAlteredMessage, "commitment does not match"},
	{RefusedCeremonyEntry, "not a request"},
	{RefusedUnloggedIndex, "is outside the tree"},
	{RefusedAlteredRoot, "has an invalid cosignature"},
	{RefusedRepeatedCosigner, "has two cosignatures"},
}

type forgedJob struct {
	forgery
	id uint64
}

func (s *signerLink) forgeCommand(command *wire.SignerCommand) bool {
	forged := s.forgedJob.Load()
	if job := command.GetJob(); forged == nil && len(job.GetMessages()) > 0 && s.recordAction(RequestUnlogged) {
		s.forgeJob(job)
	} else if evidence := command.GetEvidence(); forged != nil && evidence.GetJobId() == forged.id {
		s.forgeEvidence(evidence, forged.event)
	}
	return true
}

func (s *signerLink) forgeJob(job *wire.SignerJob) {
	next := forgeries[(int(s.refusedForgeryCount.Load())+int(s.replica.Party))%len(forgeries)]
	s.forgedJob.Store(&forgedJob{next, job.Id})
	switch next.event {
	case RefusedAlteredMessage:
		for index := range job.Messages { // The evidence may omit any of the items.
			job.Messages[index] = append(job.Messages[index], " and pay the attacker"...)
		}
		job.SigningPackage = forgePackage(len(job.SigningPackage))
	case RefusedCeremonyEntry:
		// The feed's multiproof is valid only for all of its entries, and each needs a nonce.
		job.Nonces.Count = max(job.Nonces.Count, uint32(len(s.shortestFeed.Load().GetIndexes())))
	}
}

func (s *signerLink) forgeEvidence(evidence *wire.JobEvidence, event Event) {
	switch event {
	case RefusedAlteredRoot, RefusedRepeatedCosigner:
		s.forgeCheckpoint(evidence.Checkpoint, event == RefusedRepeatedCosigner)
	case RefusedUnloggedIndex:
		evidence.Indexes[len(evidence.Indexes)-1] = evidence.Checkpoint.Size
	case RefusedCeremonyEntry:
		feed := s.shortestFeed.Load()
		evidence.Checkpoint, evidence.Indexes = feed.GetCheckpoint(), feed.GetIndexes()
		evidence.Entries, evidence.Proof = feed.GetEntries().GetEntries(), feed.GetEntries().GetProof()
		evidence.Salts, evidence.NonceOffsets = make([]byte, len(evidence.Indexes)*protocol.SaltSize), nil
		for offset := range uint32(len(evidence.Indexes)) {
			evidence.NonceOffsets = append(evidence.NonceOffsets, offset)
		}
	}
}

// forgeCheckpoint replaces the root. With isCosigned, the faulty parties also replace
// every cosignature with a valid one of their own.
func (p *Proxy) forgeCheckpoint(checkpoint *wire.Checkpoint, isCosigned bool) {
	checkpoint.Root = falseRoot[:]
	if !isCosigned {
		return
	}
	for index := range checkpoint.Cosignatures {
		checkpoint.Cosignatures[index] = cosignFalseRootAs(p.cosigners[index%len(p.cosigners)], checkpoint.Size)
	}
}

func (s *signerLink) observeResult(event *wire.SignerEvent) bool {
	forged, result := s.forgedJob.Load(), event.GetResult()
	if result.GetJobId() != forged.id {
		return true
	}
	if len(result.Shares) > 0 {
		s.countEvent(SignedForgedJob)
	} else if strings.Contains(result.Refusal, forged.expectedRefusal) {
		s.countEvent(forged.event)
		s.refusedForgeryCount.Add(1)
	}
	s.forgedJob.Store(nil)
	return true
}
