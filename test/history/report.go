package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/purlane/custody/internal/dev/loadgen"
)

// Check names one class of violation.
type Check string

// The checks.
const (
	// InvalidReceipt is a receipt, or a proof of a cancellation or key, that does not verify. It also
	// covers an answer that is both a receipt and an error, or neither.
	InvalidReceipt Check = "invalid-receipt"
	// MismatchedReceipt is a receipt for another ID, key or message than the client sent.
	MismatchedReceipt Check = "mismatched-receipt"
	// DuplicateID is a request ID with two entries or two messages, in receipts, shares or the log.
	// Under block version 5, all spellings of a UUID are one ID.
	DuplicateID Check = "duplicate-id"
	// RepeatedNoncePoint is one R in two different signatures, under any keys.
	RepeatedNoncePoint Check = "repeated-nonce-point"
	// RepeatedCommitment is a nonce commitment that any signer has announced before.
	RepeatedCommitment Check = "repeated-commitment"
	// ReusedNonce is a second share for one commitment, or a share on another connection than the one
	// that announced the commitment.
	ReusedNonce Check = "reused-nonce"
	// UngatedShare is a share whose evidence should not have passed the signer's gate.
	UngatedShare Check = "ungated-share"
	// ForkedLog is a tree head with an honest cosignature that is no prefix of an honest party's final
	// log.
	ForkedLog Check = "forked-log"
	// InvalidResponse is an honest party's invalid checkpoint or consistency proof, a response without
	// Cache-Control, or a gap in a nonce pool.
	InvalidResponse Check = "invalid-response"
	// RegressedLog is a party's checkpoint that is smaller than one that it served before.
	RegressedLog Check = "regressed-log"
	// MisdatedCosignature is an honest party's cosignature of a smaller tree with a later timestamp.
	MisdatedCosignature Check = "misdated-cosignature"
	// LostRequest is an acknowledged request or key that an honest party's final log lacks.
	LostRequest Check = "lost-request"
	// InvalidEntry is an entry that violates its format, the order of timestamps, or its key's
	// activation, derivation or chain of previous_index.
	InvalidEntry Check = "invalid-entry"
	// ReorderedRequest is a request with a lower index than one that was acknowledged before it was
	// first sent.
	ReorderedRequest Check = "reordered-request"
	// UnsentRequest is a logged request, cancellation or derived key that no client asked for.
	UnsentRequest Check = "unsent-request"
	// FalseRefusal is a refusal that the log or an earlier answer contradicts, such as a logged request
	// whose calls were all refused.
	FalseRefusal Check = "false-refusal"
	// ExceededLimit is a log that exceeds Config.MaxKeys, or Config.Limits without the approvals that
	// RecordApproval has recorded.
	ExceededLimit Check = "exceeded-limit"
	// SignedWithNoQuorum is a share or receipt for a request that was first sent without a quorum,
	// before the quorum was back.
	SignedWithNoQuorum Check = "signed-with-no-quorum"
)

// Counter names one kind of observation. Counts show which checks had input.
type Counter string

// The counters.
const (
	Receipts        Counter = "receipts"
	FetchedReceipts Counter = "fetched-receipts"
	Cancellations   Counter = "cancellations"
	// CreatedKeys counts the answers with a key, and DerivedKeys the keys in the final log.
	CreatedKeys        Counter = "created-keys"
	DerivedKeys        Counter = "derived-keys"
	KeyRefusals        Counter = "key-refusals"
	Refusals           Counter = "refusals"
	LimitRefusals      Counter = "limit-refusals"
	ApprovedPayouts    Counter = "approved-payouts"
	UnknownOutcomes    Counter = "unknown-outcomes"
	ServedCheckpoints  Counter = "served-checkpoints"
	InvalidCheckpoints Counter = "invalid-checkpoints"
	ConsistencyProofs  Counter = "consistency-proofs"
	TreeHeads          Counter = "tree-heads"
	Commitments        Counter = "commitments"
	Shares             Counter = "shares"
	RefusedJobs        Counter = "refused-jobs"
	LoggedRequests     Counter = "logged-requests"
	// UnacknowledgedRequests are in the log, and no client has their receipt.
	UnacknowledgedRequests Counter = "unacknowledged-requests"
	// CallsWithNoQuorum were sent inside a declared interval.
	CallsWithNoQuorum Counter = "calls-with-no-quorum"
	// BlockedRecords found the queue full: the workers did not keep up.
	BlockedRecords Counter = "blocked-records"
)

// maxExampleCount is the number of violations of each check that keep their detail.
const maxExampleCount = 5

// Violation is the evidence of one failed check.
type Violation struct {
	Check  Check
	Detail string
}

// Report is the result of the checks so far.
type Report struct {
	ViolationCounts map[Check]int
	Examples        []Violation
	Counts          map[Counter]int
	// WorstWindowP99 is the highest p99 of the load in any 10 seconds of scheduled
	// time, rounded up by at most 2%. A miss has infinite latency. It is not checked.
	WorstWindowP99 loadgen.Latency
}

// GetError returns the examples as one error, or nil without a violation.
func (r *Report) GetError() error {
	var violations []error
	for _, example := range r.Examples {
		violations = append(violations, fmt.Errorf("history violation %s (1 of %d): %s", example.Check, r.ViolationCounts[example.Check], example.Detail))
	}
	return errors.Join(violations...)
}

// CheckCounters returns an error for each of required that is 0, since its checks had no input.
func (r *Report) CheckCounters(required ...Counter) (err error) {
	for _, counter := range required {
		if r.Counts[counter] == 0 {
			err = errors.Join(err, fmt.Errorf("the history has no %s", counter))
		}
	}
	return err
}

func (r *Report) String() string {
	return fmt.Sprintf("violations %v, worst-window p99 %s, counts %v", r.ViolationCounts, r.WorstWindowP99, r.Counts)
}

// GetReport returns a copy of the report. Before Finish it lacks the checks that need the final log.
func (c *Checker) GetReport() *Report {
	c.mutex.Lock()
	worstWindowP99 := c.latencies.computeWorstWindowP99()
	c.mutex.Unlock()
	c.reportMutex.Lock()
	defer c.reportMutex.Unlock()
	return &Report{maps.Clone(c.report.ViolationCounts), slices.Clone(c.report.Examples), maps.Clone(c.report.Counts), worstWindowP99}
}

func (c *Checker) addViolation(check Check, format string, operands ...any) {
	c.reportMutex.Lock()
	defer c.reportMutex.Unlock()
	c.report.ViolationCounts[check]++
	if c.report.ViolationCounts[check] <= maxExampleCount {
		c.report.Examples = append(c.report.Examples, Violation{check, fmt.Sprintf(format, operands...)})
	}
}

func (c *Checker) addCount(counter Counter, count int) {
	c.reportMutex.Lock()
	defer c.reportMutex.Unlock()
	c.report.Counts[counter] += count
}
