// Package audit downloads a custody log, whole or from a trusted checkpoint on, and checks
// every rule that its public entries can show, in memory that does not grow with the log.
//
// A scanner reads entry bundles concurrently, and feeds them in order to a checker, which replays
// governance and each key's chain. To find a repeated request ID, the audit spills a fingerprint of
// each ID to files on disk, and compares those one bucket at a time. With a state directory, a
// later run continues where the last one ended.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/statedir"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

const (
	// requestTimeout puts the hedging delay above a busy party's bandwidth queue.
	requestTimeout = 12 * time.Second
	// rateLimitTimeout is how long an audit waits while all parties answer 429.
	rateLimitTimeout = 10 * time.Minute
	// slowPartyTimeout is how long an audit waits for further checkpoints after those of a quorum.
	slowPartyTimeout = 5 * time.Second
)

// Options configures an audit. The zero value is usable.
type Options struct {
	// StateDirectory makes the audit resumable, and holds 16 bytes per request.
	// If it is empty, a temporary directory is used and removed.
	StateDirectory string
	// TrustedCheckpoint, if set, is a signed checkpoint whose entries need no audit.
	TrustedCheckpoint []byte
	// Progress, if set, is a terminal on which to draw a progress bar.
	Progress io.Writer
}

// Summary describes a log that passed the audit.
type Summary struct {
	Origin string `json:"origin"`
	Size   uint64 `json:"size"`
	Root   []byte `json:"root"`
	// FirstIndex is the first entry that any run has checked. RequestCount and CancellationCount start there.
	FirstIndex uint64 `json:"first_index"`
	// ResumedSize is the size up to which earlier runs had checked the log, or 0.
	ResumedSize       uint64           `json:"resumed_size"`
	RequestCount      uint64           `json:"request_count"`
	CancellationCount uint64           `json:"cancellation_count"`
	KeyCount          int              `json:"key_count"`
	ProposalCount     int              `json:"proposal_count"`
	Epoch             uint32           `json:"epoch"`
	Voids             governance.Voids `json:"voids"`
	// Warnings describes the parties that were unavailable or served bad data.
	Warnings []string `json:"warnings"`
}

// String returns the summary as one sentence, without the warnings.
func (s *Summary) String() string {
	extent := fmt.Sprint("at size ", s.Size)
	if s.FirstIndex > 0 {
		extent = fmt.Sprintf("from entry %d to size %d", s.FirstIndex, s.Size)
	}
	text := fmt.Sprintf("%s is sound %s: %d requests, %d keys, %d approved proposals, %d cancellations",
		s.Origin, extent, s.RequestCount, s.KeyCount, s.ProposalCount, s.CancellationCount)
	if s.Epoch > 0 {
		text += fmt.Sprintf(", %d changes of membership", s.Epoch)
	}
	for _, void := range s.Voids {
		text += "; " + void.String()
	}
	return text
}

// NewClient returns a log client with the timeouts for a bulk download.
func NewClient(policy *receipt.Policy) (*logclient.Client, error) {
	return logclient.New(policy, logclient.Options{Timeout: requestTimeout, RateLimitTimeout: rateLimitTimeout})
}

// Run audits the log of policy through the parties' public URLs.
func Run(ctx context.Context, policy *receipt.Policy, options Options) (*Summary, error) {
	client, err := NewClient(policy)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return RunWithClient(ctx, client, options)
}

// RunWithClient audits the log up to the largest valid checkpoint of any party.
// A party that is down or serves bad data causes only a warning, as long as
// another serves the authentic data. If Target.CheckAge fails, the summary is returned with its error.
func RunWithClient(ctx context.Context, client *logclient.Client, options Options) (summary *Summary, err error) {
	scan, err := openScanner(client.GetPolicy(), options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, scan.closeDirectory()) }()
	if client, err = scan.restoreEpoch(ctx, client); err != nil {
		return nil, err
	}
	trusted, err := scan.openTrustedCheckpoint(client.GetPolicy(), options.TrustedCheckpoint)
	if err != nil {
		return nil, err
	}
	target, err := selectTargetAmong(ctx, client, fetchAllCheckpoints(ctx, client), scan.checkpoint, trusted)
	if err != nil {
		return nil, err
	}
	tree, err := client.OpenTree(ctx, target.Checkpoint.Checkpoint, target.Sources)
	if err != nil {
		return nil, err
	}
	scan.client, scan.checkpoint = client, target.Checkpoint
	if trusted != nil && scan.nextIndex == 0 {
		if err := scan.skipPrefix(ctx, trusted.Checkpoint, tree); err != nil {
			return nil, fmt.Errorf("read the proposals and keys below size %d: %w", trusted.Size, err)
		}
	}
	if summary, err = scan.scanLog(ctx, target.Checkpoint.Checkpoint, tree.FetchBundleAndCheckTile); err != nil {
		return nil, err
	}
	summary.Warnings = append(summary.Warnings, target.Warnings...)
	for _, name := range client.GetPolicy().ListNames(client.ListInvalidResponders()) {
		summary.Warnings = append(summary.Warnings, name+" served data that does not match the checkpoint")
	}
	return summary, target.CheckAge()
}

// BundleReader returns the entries of one bundle of logclient.TileWidth entries,
// after checking them against the tree. It must be safe for concurrent use.
type BundleReader func(ctx context.Context, bundleIndex uint64) ([][]byte, error)

// CheckEntries audits the entries of the tree head, as readBundle returns them.
// It is not resumable. progress may be nil.
func CheckEntries(ctx context.Context, policy *receipt.Policy, head receipt.Checkpoint, readBundle BundleReader, progress io.Writer) (*Summary, error) {
	scan, err := openScanner(policy, Options{Progress: progress})
	if err != nil {
		return nil, err
	}
	summary, err := scan.scanLog(ctx, head, readBundle)
	return summary, errors.Join(err, scan.closeDirectory())
}

// Target is the checkpoint up to which to audit.
type Target struct {
	Checkpoint *receipt.SignedCheckpoint
	Sources    logclient.Sources
	Warnings   []string
	// Until cosignedAt, the log had no larger tree than Checkpoint.
	cosignedAt, fetchedAt time.Time
}

// CheckAge fails unless a served checkpoint was recent. A faulty party or a cache can serve
// any old one, and so hide all later entries.
func (t *Target) CheckAge() error {
	if t.fetchedAt.Sub(t.cosignedAt) <= logclient.MaxCheckpointAge {
		return nil
	}
	return fmt.Errorf("the log may have later entries than size %d: the newest checkpoint that %d parties served was cosigned at %s, more than %v ago; check the local clock and the cluster's status",
		t.Checkpoint.Size, t.Sources.Preferred.Count(), t.cosignedAt.Format(time.RFC3339), logclient.MaxCheckpointAge)
}

// SelectTarget returns the largest valid checkpoint among the parties' and
// saved, which may be nil. It fails unless all of them are of one history.
func SelectTarget(ctx context.Context, client *logclient.Client, saved *receipt.SignedCheckpoint) (*Target, error) {
	return selectTargetAmong(ctx, client, client.FetchCheckpoints(ctx), saved)
}

// fetchAllCheckpoints also waits for the parties that are slower than a quorum, since one
// of them may serve another history.
func fetchAllCheckpoints(ctx context.Context, client *logclient.Client) []logclient.Answer[*receipt.SignedCheckpoint] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	poller := client.NewPoller()
	answers := poller.PollParties(ctx)
	poller.WaitForOpenRequests(ctx, slowPartyTimeout)
	for _, late := range poller.TakeLateAnswers() {
		answers[late.Witness] = late.Answer
	}
	return answers
}

func selectTargetAmong(ctx context.Context, client *logclient.Client, answers []logclient.Answer[*receipt.SignedCheckpoint], saved ...*receipt.SignedCheckpoint) (*Target, error) {
	target := &Target{fetchedAt: time.Now()}
	var checkpoints []*receipt.SignedCheckpoint
	var failures []error
	for witness, answer := range answers {
		if answer.Err != nil {
			failure := fmt.Errorf("%s: %w", client.GetPolicy().Witnesses[witness].Name, answer.Err)
			failures, target.Warnings = append(failures, failure), append(target.Warnings, failure.Error())
			continue
		}
		checkpoints, target.Sources.Preferred = append(checkpoints, answer.Value), target.Sources.Preferred.With(witness)
		if cosignedAt := logclient.GetCosigningTime(answer.Value); cosignedAt.After(target.cosignedAt) {
			target.cosignedAt = cosignedAt
		}
	}
	if len(checkpoints) == 0 {
		return nil, fmt.Errorf("no party served a valid checkpoint:\n%w", errors.Join(failures...))
	}
	for _, checkpoint := range saved {
		if checkpoint != nil {
			checkpoints = append(checkpoints, checkpoint)
		}
	}
	target.Checkpoint = slices.MaxFunc(checkpoints, func(a, b *receipt.SignedCheckpoint) int { return cmp.Compare(a.Size, b.Size) })
	for _, other := range checkpoints {
		prefix, err := client.FetchPrefix(ctx, other.Checkpoint, target.Checkpoint.Checkpoint, target.Sources)
		if err != nil {
			return nil, fmt.Errorf("prove consistency of sizes %d and %d: %w", other.Size, target.Checkpoint.Size, err)
		}
		if prefix.Root != other.Root {
			return nil, fmt.Errorf("the log has forked: these two valid checkpoints are inconsistent:\n%s\n%s", other.Note, target.Checkpoint.Note)
		}
	}
	return target, nil
}

// openScanner resumes from the state directory, or starts in a temporary one.
func openScanner(policy *receipt.Policy, options Options) (*scanner, error) {
	scan := &scanner{checker: newChecker(policy), progress: options.Progress, isTemporary: options.StateDirectory == ""}
	path := options.StateDirectory
	var err error
	if scan.isTemporary {
		if path, err = os.MkdirTemp("", "custody-audit-"); err != nil {
			return nil, err
		}
	}
	if scan.directory, err = statedir.Open(path); err != nil {
		return nil, err
	}
	if err := scan.loadState(); err != nil {
		return nil, errors.Join(fmt.Errorf("resume the audit in %s: %w", path, err), scan.closeDirectory())
	}
	return scan, nil
}

func (s *scanner) closeDirectory() error {
	err := s.directory.Close()
	if s.isTemporary {
		err = errors.Join(err, os.RemoveAll(s.directory.GetPath(".")))
	}
	return err
}
