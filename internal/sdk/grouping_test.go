package sdk

import (
	"fmt"
	"strings"
	"testing"
)

// Only one envelope can make the first of a batch's spellings win.
func TestSpellingsOfAUUIDShareAnEnvelope(t *testing.T) {
	const uuid = "0f8fad5b-d9cb-469f-a165-70867728950e"
	requests, positions := []Request{{RequestID: strings.ToUpper(uuid)}, {RequestID: "other"}, {RequestID: uuid}}, []int{0, 1, 2}
	groupByRequestID(requests, positions)
	var c call
	c.copyRequests(requests, positions, 0)
	part, _ := cutPart(c.items, requests[0].getLoad(), 0)
	if actual := fmt.Sprint(positions, len(part)); actual != "[0 2 1] 2" {
		t.Errorf("the positions and the size of the first part are %s, expected [0 2 1] 2", actual)
	}
}
