package byzantine

import (
	"sync"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// clientLink acts as a lying coordinator towards one client.
type clientLink struct {
	*Proxy
	*link
	// envelopes maps the ID of each unanswered Submit to its envelope.
	envelopes sync.Map
}

func (c *clientLink) rewriteRequest(request *wire.ClientRequest) bool {
	if request.GetOrder() != nil {
		return !c.isEnabled(NeverAnswer)
	}
	submit := request.GetSubmit()
	if submit == nil {
		c.envelopes.Delete(request.Id)
		return true
	}
	if c.act(NeverAnswer) {
		return false
	}
	refusals := []*wire.Refusal{{Code: wire.Refusal_CODE_NOT_FOUND, Detail: "not in the log"}}
	if envelope, err := protocol.ParseEnvelope(submit.GetEnvelope()); err == nil {
		c.envelopes.Store(request.Id, &envelope.Bytes)
		if c.isEnabled(WithholdEnvelopes) {
			c.withheld.Store(envelope)
		}
		if envelope.Kind != protocol.KindLookups {
			refusals = listRefusals(submit.Positions, len(envelope.Requests))
		}
	}
	if c.act(RefuseAndLog) {
		c.outer.Send(&wire.ClientResponse{Id: request.Id, Body: &wire.ClientResponse_Results{Results: &wire.Results{Refusals: refusals}}})
	}
	return true
}

func listRefusals(positions []uint32, requestCount int) []*wire.Refusal {
	if len(positions) == 0 {
		for position := range uint32(requestCount) {
			positions = append(positions, position)
		}
	}
	var refusals []*wire.Refusal
	for _, position := range positions {
		refusals = append(refusals, &wire.Refusal{Position: position, Code: wire.Refusal_CODE_FORBIDDEN, Detail: "the key is frozen"})
	}
	return refusals
}

func (c *clientLink) rewriteResponse(response *wire.ClientResponse) bool {
	envelope, isSubmit := c.envelopes.LoadAndDelete(response.Id)
	results := response.GetResults()
	if results != nil && c.isEnabled(RefuseAndLog) {
		return false
	}
	if len(results.GetSignatures()) == 0 {
		return true
	}
	if isSubmit {
		c.lastSubmit.Store(envelope.(*[]byte))
	}
	if c.act(ForgeReceipts) {
		fields := [][]byte{results.Signatures[32:], results.Entries[0][20:], results.Salts, results.Checkpoint.Root, results.Proof}
		if field := fields[results.Indexes[0]%uint64(len(fields))]; len(field) > 0 {
			field[0] ^= 1
		}
	}
	return true
}
