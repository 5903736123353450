package relay

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/quota"
	"github.com/purlane/custody/internal/protocol"
)

const (
	maxOpenReadBytes = 64 << 20
	// maxWaitingJobBytes bounds the jobs that wait for their signer's budget.
	maxWaitingJobBytes = 48 << 20
	maxCheckpointSize  = 1 << 10
	// jobCost and minItemCost are charged against a budget, in bytes. The second
	// also bounds the nonces that open jobs hold at a signer.
	jobCost     = 4 << 10
	minItemCost = 1 << 10
)

var (
	errPoolClosed   = errors.New("the pool is closed")
	errNoSubmission = errors.New("the submission is not open")
	errOverBudget   = errors.New("the submitter has too many open jobs")
	errAllRefused   = errors.New("the outcome refuses every position")
)

// job is served by one goroutine, from its arrival until both the coordinator and
// the signer are finished with it.
type job struct {
	config      *Config
	coordinator *Coordinator
	request     *wire.Job
	submission  *Submission // nil for a job that brings its checkpoint
	nonces      *wire.NonceRange
	signer      *signerLink // nil for KIND_READ, and if the pool is closed
	// arrivedAt is zero unless the job counts as an open one of its submission.
	arrivedAt time.Time
	// ctx ends with the submission or the connection, or when the signer answers.
	ctx    context.Context
	cancel context.CancelCauseFunc

	budget        *quota.Budget
	reservedBytes int
	// hasPendingMessages is true if a message of a KIND_READ may be absent only because its source is slow.
	hasPendingMessages bool

	// id is 0 until the job is sent to the signer.
	id uint64
	// answered is closed once shares or refusal is set.
	answered chan struct{}
	shares   []byte
	refusal  error
}

// StartJob answers request in the background. submission is the open submission that it names,
// or nil. An error means that the coordinator is faulty.
func (c *Coordinator) StartJob(request *wire.Job, submission *Submission) (err error) {
	if len(request.Positions) > wire.MaxSigningItems {
		return fmt.Errorf("job has %d positions, the limit is %d", len(request.Positions), wire.MaxSigningItems)
	}
	j := &job{
		config: &c.relay.config, coordinator: c, request: request, answered: make(chan struct{}),
		nonces: &wire.NonceRange{PoolId: request.PoolId, FirstSequence: request.FirstSequence, Count: uint32(request.CountNonces())},
	}
	parent := c.conn.Context()
	if submission != nil && request.Checkpoint == nil {
		j.submission, parent = submission, submission.ctx
	}
	if j.signer, err = c.chargeNonces(j.nonces); err != nil {
		return err
	}
	if refusal := j.checkRequest(); refusal != nil {
		j.sendRefusal(refusal)
		return nil
	}
	j.budget = c.relay.readBudget
	if j.signer != nil {
		j.budget = j.signer.budget
	}
	refusal := j.reserveBytes(j.computeCost())
	isWaiting := refusal != nil && j.reserveWaitingBytes()
	if refusal != nil && !isWaiting {
		j.sendRefusal(refusal)
		return nil
	}
	if j.submission != nil && !request.IsRepeat {
		j.arrivedAt = time.Now()
		j.submission.openJob()
	}
	j.ctx, j.cancel = context.WithCancelCause(parent)
	c.jobs.Go(func() {
		defer func() { j.budget.ReleaseBytes(c.account.name, j.reservedBytes) }()
		defer j.cancel(nil)
		if isWaiting {
			if err := j.waitForBudget(); err != nil {
				j.sendRefusal(err)
				return
			}
		}
		if result, err := j.obtainResult(); err != nil {
			j.sendRefusal(err)
		} else {
			c.account.forwardedJobs.Inc()
			j.sendResult(result)
		}
	})
	return nil
}

// checkRequest bounds what the job retains. The signer decides what is signed.
func (j *job) checkRequest() error {
	request := j.request
	var packageSize, minPositions, maxPositions, checkpointLimit int
	switch request.Kind {
	case wire.Job_KIND_PAYOUTS:
		packageSize, minPositions, maxPositions = len(request.Positions)*frost.PackageItemSize, 1, wire.MaxSigningItems
	case wire.Job_KIND_CHECKPOINT:
		packageSize, checkpointLimit = frost.CommitmentSumsSize, maxCheckpointSize
	case wire.Job_KIND_READ:
		minPositions, maxPositions = 1, wire.MaxReadItems
	default:
		return fmt.Errorf("job has the unknown kind %d", request.Kind)
	}
	switch {
	case len(request.Positions) < minPositions || len(request.Positions) > maxPositions:
		return fmt.Errorf("job has %d positions, expected %d to %d", len(request.Positions), minPositions, maxPositions)
	case len(request.SigningPackage) != packageSize && !j.hasCompressedPackage():
		return fmt.Errorf("signing package has %d bytes, expected %d", len(request.SigningPackage), packageSize)
	case len(request.Checkpoint.GetCosignatures()) > protocol.PartyCount || proto.Size(request.Checkpoint) > checkpointLimit:
		return fmt.Errorf("checkpoint has more than %d cosignatures or %d bytes", protocol.PartyCount, checkpointLimit)
	case j.signer == nil && request.Kind != wire.Job_KIND_READ:
		return errPoolClosed
	case j.submission == nil && (request.Kind != wire.Job_KIND_CHECKPOINT || request.Checkpoint == nil):
		return errNoSubmission
	}
	if err := j.checkMessages(); err != nil {
		return err
	}
	for i, position := range request.Positions {
		if count := len(j.submission.envelope.Requests); int(position) >= count || i > 0 && position <= request.Positions[i-1] {
			return fmt.Errorf("position %d is not ascending or not below %d", position, count)
		}
	}
	return nil
}

func (j *job) hasCompressedPackage() bool {
	const itemSize = frost.PackageItemSize / curve.AffineSize * curve.CompressedSize
	return j.request.Kind == wire.Job_KIND_PAYOUTS && len(j.request.SigningPackage) == len(j.request.Positions)*itemSize
}

// checkMessages requires a message for each position of a job that signs without
// an envelope that has them.
func (j *job) checkMessages() error {
	expectedCount := 0
	if j.request.Kind == wire.Job_KIND_PAYOUTS && j.submission.envelope.Kind != protocol.KindRequests {
		expectedCount = len(j.request.Positions)
	}
	if count := len(j.request.Messages); count != expectedCount || count > wire.MaxJobMessages {
		return fmt.Errorf("job has %d messages, expected %d and at most %d", count, expectedCount, wire.MaxJobMessages)
	}
	for _, message := range j.request.Messages {
		if len(message) == 0 || len(message) > protocol.MaxMessageSize {
			return fmt.Errorf("message has %d bytes, expected 1 to %d", len(message), protocol.MaxMessageSize)
		}
	}
	return nil
}

// computeCost leaves out the messages that the job will read from the store.
func (j *job) computeCost() int {
	cost := jobCost
	for offset := range j.request.Positions {
		cost += computeItemCost(j.getMessage(offset))
	}
	return cost
}

// computeItemCost counts message twice, for its copy in a frame.
func computeItemCost(message []byte) int { return max(minItemCost, 2*len(message)) }

func (j *job) reserveBytes(byteCount int) error {
	if !j.budget.ReserveBytes(j.coordinator.account.name, byteCount) {
		return errOverBudget
	}
	j.reservedBytes += byteCount
	return nil
}

// computeWaitingCost counts the goroutine and the request. The messages belong to the submission.
func (j *job) computeWaitingCost() int { return 2*jobCost + len(j.request.SigningPackage) }

// reserveWaitingBytes reports whether the job may wait for its signer's budget. After a stall, that is full of sessions
// which need a failed party. A refusal of their replacements would cost the nonces of all signers, again and again.
func (j *job) reserveWaitingBytes() bool {
	return j.signer != nil && j.submission != nil && len(j.request.Messages) == 0 &&
		j.coordinator.relay.waitingBudget.ReserveBytes(j.coordinator.account.name, j.computeWaitingCost())
}

func (j *job) waitForBudget() error {
	accountName, cost := j.coordinator.account.name, j.computeCost()
	defer j.coordinator.relay.waitingBudget.ReleaseBytes(accountName, j.computeWaitingCost())
	if err := j.budget.WaitForBytes(j.ctx, accountName, cost); err != nil {
		return err
	}
	j.reservedBytes += cost
	return nil
}

// obtainResult does everything that it can before the fifth cosignature exists.
func (j *job) obtainResult() (*wire.JobResult, error) {
	if j.hasCompressedPackage() {
		j.request.SigningPackage = curve.ExpandEncodings(j.request.SigningPackage)
	}
	if early := j.buildEarlyJob(); early != nil {
		j.sendToSigner(early)
	}
	evidence := &wire.JobEvidence{Checkpoint: j.request.Checkpoint}
	var messages [][]byte
	if j.submission != nil {
		var err error
		if messages, err = j.collectEvidence(evidence); err != nil {
			return nil, err
		}
	} else if err := checkOwnTree(j.ctx, j.config, evidence.Checkpoint); err != nil {
		return nil, err
	}
	result := &wire.JobResult{Checkpoint: evidence.Checkpoint, Proof: evidence.Proof}
	if j.request.Kind == wire.Job_KIND_READ {
		result.Entries, result.Messages, result.HasPendingMessages = j.encodeEntries(evidence), messages, j.hasPendingMessages
		return result, nil
	}
	defer prometheus.NewTimer(j.config.SignSeconds).ObserveDuration()
	evidence.JobId = j.id
	j.signer.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_Evidence{Evidence: evidence}})
	result.Entries = j.encodeEntries(evidence)
	<-j.answered
	result.Shares = j.shares
	return result, j.refusal
}

// collectEvidence waits for the submission's outcome and then for its checkpoint. In
// between, it sends a job to the signer that could not be sent early.
func (j *job) collectEvidence(evidence *wire.JobEvidence) (messages [][]byte, err error) {
	select {
	case <-j.submission.decided:
	case <-j.ctx.Done():
		return nil, context.Cause(j.ctx)
	}
	switch j.request.Kind {
	case wire.Job_KIND_PAYOUTS:
		messages, err = j.readEntries(evidence)
	case wire.Job_KIND_READ:
		messages, err = j.readEntriesAtRate(evidence)
	}
	if err != nil {
		return nil, err
	}
	if j.request.Kind == wire.Job_KIND_PAYOUTS && j.id == 0 {
		late, err := j.buildLateJob(evidence, messages)
		if err != nil {
			return nil, err
		}
		j.sendToSigner(late)
	}
	timer := prometheus.NewTimer(j.config.CosignSeconds)
	if evidence.Checkpoint, err = j.config.Checkpoints.WaitForHead(j.ctx, j.submission.treeSize); err != nil {
		return nil, err
	}
	timer.ObserveDuration()
	if size := evidence.Checkpoint.Size; size != j.submission.treeSize {
		if j.request.Kind == wire.Job_KIND_CHECKPOINT {
			return nil, fmt.Errorf("the tree head of size %d has no quorum of cosignatures", j.submission.treeSize)
		}
		evidence.Proof, err = buildProof(j.config.Store, evidence.Indexes, size)
	}
	return messages, err
}

// sendToSigner fills in the fields that do not depend on the items.
func (j *job) sendToSigner(message *wire.SignerJob) {
	r := j.coordinator.relay
	r.mutex.Lock()
	r.lastJobID++
	j.id = r.lastJobID
	if j.signer.jobs == nil {
		j.recordAnswer(nil, errPoolClosed)
	} else {
		j.signer.jobs[j.id] = j
	}
	r.mutex.Unlock()
	message.Id, message.Kind, message.Nonces, message.Signers = j.id, j.request.Kind, j.nonces, j.request.Signers
	j.signer.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_Job{Job: message}})
}

// recordAnswer is called once for each job that has an ID.
func (j *job) recordAnswer(shares []byte, refusal error) {
	j.shares, j.refusal = shares, refusal
	close(j.answered)
	j.cancel(refusal)
}

// sendRefusal answers the coordinator, and has the signer erase the job's nonces.
// If the signer has the job, it returns only once the signer has freed it.
func (j *job) sendRefusal(refusal error) {
	j.coordinator.account.refusedJobs.Inc()
	j.sendResult(&wire.JobResult{Refusal: strings.ToValidUTF8(fmt.Sprintf("%.200s", refusal), "?")})
	switch {
	case j.id != 0:
		j.signer.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_AbortJob{AbortJob: j.id}})
		<-j.answered
	case j.signer != nil:
		j.signer.conn.Send(&wire.SignerCommand{Body: &wire.SignerCommand_Discard{Discard: j.nonces}})
	case j.coordinator.OnUnpaidRefusal != nil:
		j.coordinator.OnUnpaidRefusal()
	}
}

func (j *job) sendResult(result *wire.JobResult) {
	result.SessionId = j.request.SessionId
	var maxDelay time.Duration
	if !j.arrivedAt.IsZero() {
		maxDelay = j.submission.closeJob(j.arrivedAt)
	}
	j.coordinator.conn.SendDeferred(&wire.ClientResponse{Body: &wire.ClientResponse_Result{Result: result}}, maxDelay)
}
