package coordinator

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/coordinator/scheduler"
	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

// Compression halves a signing package and costs the party three square roots an item, so it pays only while
// the link is the bottleneck. journal/compact-results.md has the figures.
const (
	compressionQueueSize = 96 << 10
	// The writer takes far less than compressionBacklogDuration to pass a burst to a link that has room.
	compressionBacklogDuration = 8 * time.Millisecond
)

func isLinkFull(conn *transport.Conn) bool {
	return conn.IsCongested() || conn.GetBacklogDuration() > compressionBacklogDuration && conn.GetQueuedBytes() > compressionQueueSize
}

// Session is one attempt at a task, with one job for each signer.
type Session struct {
	Signers protocol.PartySet
	// Conns holds the connection that has each signer's nonces, and nil for the other parties.
	Conns [protocol.PartyCount]*transport.Conn
	// Results ascends by party, and may be read after EventComplete.
	Results []*wire.JobResult

	task        *Task
	scheduled   *scheduler.Session
	startedAt   time.Time
	commitments [][]frost.Commitment
	// signing is set by BuildPackage.
	signing *frost.Session
}

// BuildPackage returns the signing package for items, one for each nonce.
func (s *Session) BuildPackage(items []frost.Item) (signingPackage []byte, err error) {
	slots := s.task.coordinator.arithmeticSlots
	slots <- struct{}{}
	defer func() { <-slots }()
	if s.signing, err = frost.NewSession(s.Signers, items, s.commitments); err != nil {
		return nil, err
	}
	return s.signing.GetPackage(), nil
}

// SendJobs sends job to each signer, with that signer's nonces. It returns the size
// of the frames in bytes.
func (s *Session) SendJobs(job *wire.Job) (byteCount int) {
	c := s.task.coordinator
	c.metrics.countSession(s.scheduled)
	job.SessionId, job.Signers, job.IsRepeat = s.scheduled.ID, uint32(s.Signers), s.scheduled.Cause != scheduler.CauseFirst
	signingPackage := job.SigningPackage
	for _, member := range s.scheduled.Jobs {
		conn := s.Conns[member.Party-1]
		job.SigningPackage = signingPackage
		if job.Kind == wire.Job_KIND_PAYOUTS && isLinkFull(conn) {
			job.SigningPackage = curve.CompressEncodings(signingPackage)
		}
		job.PoolId, job.FirstSequence = member.PoolID, member.FirstSequence
		frame := transport.Marshal(&wire.ClientRequest{Body: &wire.ClientRequest_Job{Job: job}})
		conn.SendDependentFrame(job.SubmissionId, frame, 0, removeJobContent)
		byteCount += len(frame)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scheduler.MarkSent(time.Now(), s.scheduled)
	return byteCount
}

// removeJobContent shortens the frame of a job whose envelope was dropped. The party
// refuses that job in any case, but needs its positions to erase the nonces.
func removeJobContent(frame []byte) []byte {
	var request wire.ClientRequest
	if err := transport.Unmarshal(frame, &request); err != nil {
		return frame
	}
	request.GetJob().SigningPackage, request.GetJob().Messages = nil, nil
	return transport.Marshal(&request)
}

// AggregateShares returns the verified signatures of the items of BuildPackage that
// are not omitted. isOmitted is nil or has one element for each item.
func (s *Session) AggregateShares(isOmitted []bool) (signatures []byte, culprits protocol.PartySet, err error) {
	s.task.input = &aggregationInput{isOmitted: isOmitted}
	return s.aggregateResults()
}

func (s *Session) aggregateResults() (signatures []byte, culprits protocol.PartySet, err error) {
	signing, isOmitted := s.signing, s.task.input.isOmitted
	if items := s.task.input.logItems; items != nil {
		if signing, err = frost.NewSession(s.Signers, items, s.commitments); err != nil {
			return nil, 0, err
		}
	}
	if slices.Contains(isOmitted, true) {
		signing = signing.SelectItems(func(i int) bool { return !isOmitted[i] })
	}
	shares := make([][]byte, len(s.Results))
	for i, result := range s.Results {
		shares[i] = result.Shares
	}
	return signing.Aggregate(s.task.coordinator.verifier, shares)
}

// ReportVerdict penalizes the culprits of a complete session. Unless err is nil, the
// task gets another session. An err without culprits counts as a refusal of each signer.
func (s *Session) ReportVerdict(culprits protocol.PartySet, err error) {
	c := s.task.coordinator
	if err == nil {
		c.metrics.observeSuccess(s)
		if culprits == 0 {
			return
		}
	}
	c.stepScheduler(func(now time.Time) {
		for _, id := range culprits.ListMembers() {
			if state, _ := c.scheduler.GetHealth(now, id); state != scheduler.Excluded {
				c.logger.Warn("party sent invalid data", "party", id.String(), "fault", scheduler.FaultInvalidShare, "error", err)
			}
			c.links[id-1].invalidResultCount++
			c.scheduler.ReportFault(now, id, scheduler.FaultInvalidShare)
		}
		if culprits == 0 {
			culprits = s.Signers
			for _, id := range culprits.ListMembers() {
				if state, _ := c.scheduler.GetHealth(now, id); state == scheduler.Healthy {
					c.logger.Error("session failed without a culprit", "party", id.String(), "error", err)
				}
				c.scheduler.ReportFault(now, id, scheduler.FaultRefusal)
			}
		}
		if err != nil {
			c.scheduler.RejectSession(now, s.scheduled, culprits)
		}
	})
}

func (c *Coordinator) handleResult(id protocol.PartyID, result *wire.JobResult) {
	if result.Refusal != "" {
		c.logger.Debug("party refused a job", "party", id.String(), "session", result.SessionId, "refusal", result.Refusal[:min(len(result.Refusal), 200)])
		defer wait.SendSignal(c.wake)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	scheduled, isComplete := c.scheduler.HandleResult(time.Now(), id, result.SessionId, result.Refusal != "")
	if scheduled == nil {
		c.addSupersededResult(id, result)
		return
	}
	task := c.tasks[scheduled.Task]
	session := task.sessions[scheduled.ID]
	session.setResult(id, result)
	if isComplete {
		task.complete = append(task.complete, session)
		wait.SendSignal(task.signal)
	}
}

func (s *Session) setResult(id protocol.PartyID, result *wire.JobResult) {
	s.Results[slices.IndexFunc(s.scheduled.Jobs, func(job scheduler.Job) bool { return job.Party == id })] = result
}
