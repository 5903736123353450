package byzantine

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/replica/ordering/consensus"
)

// throttleInterval is shorter than the time in which a restarted party sees a stall.
const throttleInterval = 100 * time.Millisecond

// voteThrottle holds the Finalize votes of ThrottleFinalizations that are not yet sent.
type voteThrottle struct {
	mutex sync.Mutex // guards the fields below
	// subjects are in ascending order of view, up to queuedView.
	subjects   []consensus.Subject
	queuedView uint64
}

func (t *voteThrottle) addSubject(subject consensus.Subject) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if subject.View > t.queuedView {
		t.subjects, t.queuedView = append(t.subjects, subject), subject.View
	}
}

func (t *voteThrottle) removeFinalized(finalizedView uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.subjects = slices.DeleteFunc(t.subjects, func(subject consensus.Subject) bool { return subject.View <= finalizedView })
}

func (t *voteThrottle) takeSubject() (subject consensus.Subject, ok bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.subjects) == 0 {
		return subject, false
	}
	subject, t.subjects = t.subjects[0], t.subjects[1:]
	return subject, true
}

// throttleOutbound returns the frame that ThrottleFinalizations sends in place of message.
func (p *Proxy) throttleOutbound(message consensus.Message, frame []byte) []byte {
	switch message := message.(type) {
	case *consensus.Report:
		p.countEvent(WithheldReport)
		return nil
	case *consensus.Probe:
		message.TargetTerm = 0
		return message.Marshal()
	case *consensus.Certificate:
		if message.Kind == consensus.Finalize {
			return nil
		}
	case *consensus.Vote:
		if message.Kind != consensus.Notarize {
			return nil
		}
		p.throttle.addSubject(message.Subject)
	}
	return frame
}

// throttleInbound hides the peer's suspicion, which the replica would echo and act on.
func (p *Proxy) throttleInbound(probe *consensus.Probe) []byte {
	p.throttle.removeFinalized(probe.FinalizedView)
	probe.TargetTerm = 0
	return probe.Marshal()
}

func (p *Proxy) sendThrottledVotes(ctx context.Context) {
	for wait.SleepFor(ctx, throttleInterval) == nil {
		subject, ok := p.throttle.takeSubject()
		if !ok || !p.recordAction(ThrottleFinalizations) {
			continue
		}
		frame := p.signVote(consensus.Finalize, subject.View, subject.Digest).Marshal()
		for _, l := range p.listPeerLinks(transport.LaneConsensus) {
			l.outer.SendFrame(frame)
		}
	}
}
