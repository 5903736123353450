package chain

import (
	"context"

	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
)

// backlogBlockCount is the number of blocks that the serial stage takes from the queue in advance.
const backlogBlockCount = 8

// backlog is the input of the serial stage. During a catch-up, an envelope's lookup of request IDs is several
// flushes of the index old when its turn comes. So another goroutine repeats it a few blocks in advance.
type backlog struct {
	finalized <-chan completeBlock
	store     *storage.Store
	machine   *state.Machine
	// taken has the next blocks.
	taken []completeBlock
	// lookups is the input of advanceLookups.
	lookups chan staleLookups
}

// staleLookups are those of one block, with a size of the log before that block.
type staleLookups struct {
	probes []*storage.Probe
	size   uint64
}

func (c *Chain) newBacklog() *backlog {
	return &backlog{finalized: c.finalized, store: c.config.Store, machine: c.config.Machine, lookups: make(chan staleLookups, backlogBlockCount)}
}

// takeBlock returns the next block, or false once ctx has ended.
func (b *backlog) takeBlock(ctx context.Context) (next completeBlock, ok bool) {
	if len(b.taken) == 0 {
		select {
		case next = <-b.finalized:
		case <-ctx.Done():
		}
	} else {
		next, b.taken[0], b.taken = b.taken[0], completeBlock{}, b.taken[1:]
	}
	for len(b.taken) < backlogBlockCount && len(b.finalized) > 0 {
		later := <-b.finalized
		b.taken = append(b.taken, later)
		select {
		case b.lookups <- staleLookups{listProbes(b.machine, later.envelopes), b.store.GetSize()}:
		default:
		}
	}
	return next, ctx.Err() == nil
}

// advanceLookups returns once b.lookups is closed.
func (b *backlog) advanceLookups() {
	for next := range b.lookups {
		for _, probe := range next.probes {
			if probe != nil {
				b.store.AdvanceProbe(probe, next.size)
			}
		}
	}
}

// listProbes returns the probe of each envelope, or nil.
func listProbes(machine *state.Machine, envelopes []*state.Prepared) []*storage.Probe {
	probes := make([]*storage.Probe, len(envelopes))
	for position, prepared := range envelopes {
		probes[position] = machine.GetProbe(prepared)
	}
	return probes
}
