package sdk

import (
	"context"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

type prerequisiteKey struct{}

// WithPrerequisite returns a context for lookups that a payout waits for. They are admitted like writes.
// onArchiveWait is called when one of them is found to wait for an archive. It may be called repeatedly, on
// any goroutine and after the lookup has returned, and must not block.
func WithPrerequisite(ctx context.Context, onArchiveWait func()) context.Context {
	return context.WithValue(ctx, prerequisiteKey{}, onArchiveWait)
}

// GetArchiveWaitCallback returns the onArchiveWait of WithPrerequisite, or nil.
func GetArchiveWaitCallback(ctx context.Context) func() {
	onArchiveWait, _ := ctx.Value(prerequisiteKey{}).(func())
	return onArchiveWait
}

func (i *item) reportArchiveWait() {
	if i.call.onArchiveWait != nil {
		i.call.onArchiveWait()
	}
}

// watchArchiveWait reports the wait of the old positions of v once it has lasted for getShortWait while five parties
// answered pings. In a stall, the parties also hold back an envelope whose old entries they have.
func (v *envelope) watchArchiveWait(old []uint32) {
	if v.items[0].call.getClass() != classPrerequisite {
		return
	}
	callbacks := make([]func(), len(old))
	for i, position := range old {
		callbacks[i] = v.items[position].call.onArchiveWait
	}
	go func() {
		hadQuorum := true
		for since := time.Now(); wait.SleepFor(v.ctx, v.engine.getShortWait()) == nil; since = time.Now() {
			hasQuorum := v.engine.epoch.Load().connections.getResponsiveSince(since).Count() >= protocol.Quorum
			// The parties may have returned just now, so the first interval with a quorum does not count.
			if hadQuorum && hasQuorum {
				for _, onArchiveWait := range callbacks {
					onArchiveWait()
				}
				return
			}
			hadQuorum = hasQuorum
		}
	}()
}
