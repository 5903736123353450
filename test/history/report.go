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

// The checks. docs/design/history-checker.md gives the claim behind each.
const (
	InvalidReceipt      Check = "invalid-receipt"
	MismatchedReceipt   Check = "mismatched-receipt"
	DuplicateID         Check = "duplicate-id"
	RepeatedNoncePoint  Check = "repeated-nonce-point"
	RepeatedCommitment  Check = "repeated-commitment"
	ReusedNonce         Check = "reused-nonce"
	UngatedShare        Check = "ungated-share"
	ForkedLog           Check = "forked-log"
	InvalidResponse     Check = "invalid-response"
	RegressedLog        Check = "regressed-log"
	MisdatedCosignature Check = "misdated-cosignature"
	LostRequest         Check = "lost-request"
	InvalidEntry        Check = "invalid-entry"
	ReorderedRequest    Check = "reordered-request"
	UnsentRequest       Check = "unsent-request"
	FalseRefusal        Check = "false-refusal"
	ExceededLimit       Check = "exceeded-limit"
	SignedWithNoQuorum  Check = "signed-with-no-quorum"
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
