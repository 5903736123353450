package heartbeat

import (
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// retainedHeadCount covers the blocks that a replica applies between a heartbeat
// and its answers. One that catches up faster is compared once it has caught up.
const retainedHeadCount = 4096

// ErrDiverged reports that three parties agree on another tree than this replica's.
var ErrDiverged = errors.New("the log has diverged")

type tree struct {
	size uint64
	root [32]byte
}

// comparedHead is this replica's tree after the block at height.
type comparedHead struct {
	height uint64
	own    tree
	// conflicts holds the tree of each party that has reported another one.
	conflicts map[protocol.PartyID]tree
}

// headHistory holds the latest heads, at their height modulo retainedHeadCount.
type headHistory struct {
	heads      [retainedHeadCount]comparedHead
	lastHeight uint64
}

func (h *headHistory) findHead(height uint64) *comparedHead {
	if head := &h.heads[height%retainedHeadCount]; height > 0 && head.height == height {
		return head
	}
	return nil
}

func (h *headHistory) clearConflicts() {
	for index := range h.heads {
		h.heads[index].conflicts = nil
	}
}

// describeHead returns nil if the head at height is not retained.
func (h *headHistory) describeHead(height uint64) *wire.TreeHead {
	head := h.findHead(height)
	if head == nil {
		return nil
	}
	return &wire.TreeHead{Height: height, Size: head.own.size, Root: head.own.root[:]}
}

// compareHead returns ErrDiverged if peer is the third party to report the same
// tree for a height at which this replica has another. One of three is honest.
func (h *headHistory) compareHead(peer protocol.PartyID, reported *wire.TreeHead) error {
	head := h.findHead(reported.GetHeight())
	if head == nil || len(reported.Root) != len(head.own.root) {
		return nil
	}
	other := tree{reported.Size, [32]byte(reported.Root)}
	if other == head.own {
		return nil
	}
	if head.conflicts == nil {
		head.conflicts = make(map[protocol.PartyID]tree)
	}
	head.conflicts[peer] = other
	var agreeing protocol.PartySet
	for party, conflict := range head.conflicts {
		if conflict == other {
			agreeing = agreeing.With(party)
		}
	}
	if agreeing.Count() < protocol.WeakQuorum {
		return nil
	}
	return fmt.Errorf("%w: after block %d this replica has size %d and root %x, but the parties %s have size %d and root %x",
		ErrDiverged, head.height, head.own.size, head.own.root, agreeing, other.size, other.root)
}

// AddHead takes the tree at the end of each applied block, in order.
func (e *Exchange) AddHead(height, size uint64, root [32]byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.heads.heads[height%retainedHeadCount] = comparedHead{height: height, own: tree{size, root}}
	e.heads.lastHeight = height
}
