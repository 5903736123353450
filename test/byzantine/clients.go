package byzantine

import (
	"math"
	"slices"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// clientLink misbehaves towards one SDK.
type clientLink struct {
	*Proxy
	*link
}

func (c *clientLink) rewriteRequest(request *wire.ClientRequest) bool {
	submit := request.GetSubmit()
	if (submit != nil || request.GetJob() != nil || request.GetKeyQuery() != nil) && c.recordAction(NeverAnswer) {
		return false
	}
	isTracked := c.isEnabled(ProposeLate) && !c.outer.GetPeerKey().Equal(c.config.FaultySubmitterKey.Public())
	if submit == nil || !isTracked && !c.isEnabled(RefuseAndLog) {
		return true
	}
	envelope, err := protocol.ParseFrame(submit.Envelope)
	if err != nil {
		return true
	}
	if isTracked {
		c.broadcastDigests.Store(envelope.Digest, true)
	}
	if !c.recordAction(RefuseAndLog) {
		return true
	}
	outcome := &wire.Outcome{SubmissionId: submit.SubmissionId}
	for position := range uint32(len(envelope.Requests)) {
		refusal := &wire.Refusal{Position: position, Code: wire.Refusal_CODE_FORBIDDEN, Detail: "the key is frozen"}
		if envelope.Kind == protocol.KindLookups {
			refusal.Code, refusal.Detail = wire.Refusal_CODE_NOT_FOUND, "not in the log"
		}
		outcome.Refusals = append(outcome.Refusals, refusal)
	}
	c.outer.Send(&wire.ClientResponse{Body: &wire.ClientResponse_Outcome{Outcome: outcome}})
	return true
}

func (c *clientLink) rewriteResponse(response *wire.ClientResponse) bool {
	if pong := response.GetPong(); pong.GetGrant() != nil {
		c.forgeGrant(pong)
	}
	if outcome := response.GetOutcome(); outcome != nil {
		if len(outcome.TreeRoot) > 0 && c.recordAction(ForgeReceipts) {
			outcome.TreeRoot = falseRoot[:]
		}
		return !c.isEnabled(RefuseAndLog)
	}
	if result := response.GetResult(); result.GetEntries() != nil && c.recordAction(ForgeReceipts) {
		forgeEvidence(result)
		c.countEvent(SentForgedEvidence)
	}
	for _, key := range slices.Concat(response.GetKeys().GetKeys(), response.GetKeys().GetNamespaces()) {
		if c.recordAction(ForgeReceipts) {
			key.PublicKey = c.submitterKey[32:]
		}
	}
	return c.rewriteSignerResponse(c.link, response)
}

func (c *clientLink) forgeGrant(pong *wire.Pong) {
	switch {
	case c.recordAction(GrantNothing):
		pong.Grant = &wire.Grant{EnvelopeGapUs: math.MaxUint32, Saturated: true}
	case c.recordAction(GrantEverything):
		pong.Grant = &wire.Grant{CreditCount: math.MaxUint32}
	}
}

// forgeEvidence falsifies one field of a result that has entries. The first index selects it.
func forgeEvidence(result *wire.JobResult) {
	entries := result.Entries
	switch choice := entries.IndexDeltas[0] % 6; {
	case choice == 0 && len(entries.Entries) > 0:
		entries.Entries[0][20] ^= 1
	case choice == 1 && len(entries.Entries) > 0:
		entries.Salts[0] ^= 1
	case choice == 0:
		entries.TimestampDeltas[0]++
	case choice == 1:
		entries.PreviousDistances[0]++
	case choice == 2:
		entries.IndexDeltas[0]--
	case choice == 3:
		result.Checkpoint.Root[0] ^= 1
	case choice == 4 || len(result.Proof) == 0:
		result.Checkpoint.Cosignatures[0].Signature[0] ^= 1
	default:
		result.Proof[0] ^= 1
	}
}
