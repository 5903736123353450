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
	parts, deferred := splitPositions(requests, positions, requests[0].getLoad())
	if actual := fmt.Sprint(parts, deferred); actual != "[[0 2] [1]] []" {
		t.Errorf("parts and deferred positions are %s, expected [[0 2] [1]] []", actual)
	}
}
