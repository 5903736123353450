package coordinator

import (
	"context"
	"crypto/ed25519"

	"github.com/purlane/custody/internal/coordinator/scheduler"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// SignCheckpoint returns the log key's signature on body, the text of the
// checkpoint cosigned, which has five cosignatures. It retries until ctx ends.
func (c *Coordinator) SignCheckpoint(ctx context.Context, logKey *frost.GroupKey, body []byte, cosigned *wire.Checkpoint) ([]byte, error) {
	task := c.StartLogTask(nil, nil)
	defer task.Close()
	for {
		kind, session, err := task.WaitForEvent(ctx)
		switch {
		case err != nil:
			return nil, err
		case kind == EventStarted:
			session.SendJobs(session.BuildLogJob(cosigned))
		case kind == EventComplete:
			if signature := session.FinishLogSession(logKey, body); signature != nil {
				return signature, nil
			}
		}
	}
}

// StartLogTask starts a task for one signature of the log key.
func (c *Coordinator) StartLogTask(due <-chan struct{}, group *scheduler.Group) *Task {
	return c.StartTask(TaskOptions{Holders: protocol.AllParties, Threshold: protocol.LogThreshold, NonceCount: 1, Due: due, Group: group})
}

// BuildLogJob returns the job of a log task's session. cosigned is nil while the
// checkpoint with five cosignatures is unknown.
func (s *Session) BuildLogJob(cosigned *wire.Checkpoint) *wire.Job {
	return &wire.Job{Kind: wire.Job_KIND_CHECKPOINT, Checkpoint: cosigned, SigningPackage: frost.SumCommitments(s.commitments)}
}

// FinishLogSession reports the verdict on a log task's complete session. It returns
// the verified signature on body, or nil if the task needs another session.
func (s *Session) FinishLogSession(logKey *frost.GroupKey, body []byte) []byte {
	s.task.input = &aggregationInput{logItems: []frost.Item{{Key: logKey, Message: body}}}
	signatures, culprits, err := s.aggregateResults()
	s.ReportVerdict(culprits, err)
	if err != nil {
		return nil
	}
	return signatures[:ed25519.SignatureSize]
}
