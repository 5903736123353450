package consensus

import (
	"fmt"

	"github.com/purlane/custody/internal/protocol"
)

// A view is a term in its upper 32 bits and a slot in its lower 32, so views
// compare as integers. Blocks have slots from 1, and slot 0 is the start of the
// term. Term 0 has no leader: it holds the views of all version 1 blocks.
const slotBits = 32

// MakeView returns the view of slot in term.
func MakeView(term, slot uint64) uint64 { return term<<slotBits | slot }

// GetTerm returns the term of view.
func GetTerm(view uint64) uint64 { return view >> slotBits }

// GetSlot returns the slot of view.
func GetSlot(view uint64) uint64 { return view & (1<<slotBits - 1) }

// GetLeader returns the party that proposes in the term of view. Party 1 leads
// term 1. The result is zero for term 0.
func GetLeader(view uint64) protocol.PartyID { return getTermLeader(GetTerm(view)) }

func getTermLeader(term uint64) protocol.PartyID {
	if term == 0 {
		return 0
	}
	return protocol.PartyID((term-1)%protocol.PartyCount + 1)
}

// FormatView returns view as "term.slot".
func FormatView(view uint64) string { return fmt.Sprintf("%d.%d", GetTerm(view), GetSlot(view)) }
