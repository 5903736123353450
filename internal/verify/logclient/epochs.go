package logclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/receipt"
)

// ErrConflictingEpochs means that two valid proofs name different successors of one
// epoch. Its retired keys have then been misused.
var ErrConflictingEpochs = errors.New("parties prove different memberships; get a current policy from a source that you trust")

// ErrUnusableEpoch means that a later epoch has begun, but that no policy can be derived for it.
var ErrUnusableEpoch = errors.New("the policy is outdated")

const (
	// EpochProofTimeout is how long after a checkpoint with an epoch's entry the parties may lack that epoch's proof.
	EpochProofTimeout = 3 * time.Second
	// EpochProofRetryDelay separates the requests for the proof meanwhile.
	EpochProofRetryDelay = 500 * time.Millisecond
)

var errRejectedProof = errors.New("the policy rejects the epoch's proof")

// nextEpoch is a verified proof, with the policy that it leads to.
type nextEpoch struct {
	proof  epochs.Proof
	policy *receipt.Policy
}

// FetchNextPolicy asks every party for the proof of the next epoch, and returns the
// policy of that epoch, or nil if there is none. It fails if no party answers. A party
// that has not moved keeps the URL that it has in the client's policy.
func (c *Client) FetchNextPolicy(ctx context.Context) (*receipt.Policy, error) {
	next, err := c.fetchNextEpochWithOwnURLs(ctx)
	return next.policy, err
}

// fetchNextEpoch returns the zero value if there is no next epoch. Its policy has the URLs
// that the proof names.
//
// A URL that timed out for the previous epoch gets a twentieth of the timeout, or it would delay
// every epoch. If no proof arrives, the request is repeated with the full timeout for all URLs.
func (c *Client) fetchNextEpoch(ctx context.Context) (nextEpoch, error) {
	if silentURLs := c.options.silentURLs.Swap(nil); silentURLs != nil {
		if next, err := c.pollNextEpoch(ctx, *silentURLs); next.policy != nil || errors.Is(err, ErrConflictingEpochs) {
			return next, err
		}
	}
	return c.pollNextEpoch(ctx, nil)
}

// pollNextEpoch asks each URL once, and gives silentURLs a twentieth of the timeout.
func (c *Client) pollNextEpoch(ctx context.Context, silentURLs []string) (next nextEpoch, err error) {
	fetch := func(ctx context.Context, source *party) (nextEpoch, error) {
		if slices.Contains(silentURLs, source.baseURL) {
			source.recordFailure()
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, c.timeout/20)
			defer cancel()
		}
		return c.fetchNextEpochFrom(ctx, source)
	}
	answers := append(fetchFromAll(ctx, c, fetch), c.queryEpochSources(ctx, fetch)...)
	var failures []error
	var rejection error
	var rejected receipt.WitnessSet
	for position, answer := range answers {
		switch {
		case answer.Err != nil:
			failures = append(failures, answer.Err)
			// An epoch source can be the URL of a party that is counted already, or of none.
			if position < len(c.policy.Witnesses) && errors.Is(answer.Err, errRejectedProof) {
				rejection, rejected = answer.Err, rejected.With(position)
			}
		case answer.Value.policy == nil:
		case next.policy != nil && !bytes.Equal(next.proof.Entry, answer.Value.proof.Entry):
			return nextEpoch{}, fmt.Errorf("epoch %d: %w", next.policy.Epoch, ErrConflictingEpochs)
		default:
			next = answer.Value
		}
	}
	if next.policy == nil && rejected.Count() >= protocol.WeakQuorum {
		return next, fmt.Errorf("%w: %v report epoch %d; if you have edited the policy's quorum, update the unedited policy with `custody setup update` and repeat the edit: %w",
			ErrUnusableEpoch, c.policy.ListNames(rejected), c.policy.Epoch+1, rejection)
	}
	if len(failures) == len(answers) {
		return next, fmt.Errorf("no party of epoch %d answered; if all have left, run `custody setup update --from URL` with the public URL of a current party:\n%w",
			c.policy.Epoch, errors.Join(failures...))
	}
	if timedOut := c.listTimedOutURLs(answers); next.policy != nil && len(timedOut) > 0 {
		c.options.silentURLs.Store(&timedOut)
	}
	return next, nil
}

// listTimedOutURLs takes the answers of the witnesses, followed by those of the epoch sources.
func (c *Client) listTimedOutURLs(answers []Answer[nextEpoch]) (urls []string) {
	addIfTimedOut := func(source *party, err error) {
		if errors.Is(err, errStraggler) || errors.Is(err, context.DeadlineExceeded) {
			urls = append(urls, source.baseURL)
		}
	}
	for _, source := range c.parties {
		addIfTimedOut(source, answers[source.witness].Err)
	}
	for i, source := range c.epochSources {
		addIfTimedOut(source, answers[len(c.policy.Witnesses)+i].Err)
	}
	return urls
}

// queryEpochSources takes at most one timeout, whatever Retry-After a source demands.
func (c *Client) queryEpochSources(ctx context.Context, fetch func(context.Context, *party) (nextEpoch, error)) []Answer[nextEpoch] {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	answers := make([]Answer[nextEpoch], len(c.epochSources))
	var requests sync.WaitGroup
	for i, source := range c.epochSources {
		requests.Go(func() { answers[i].Value, answers[i].Err = fetch(ctx, source) })
	}
	requests.Wait()
	return answers
}

func (c *Client) fetchNextEpochFrom(ctx context.Context, source *party) (next nextEpoch, err error) {
	body, err := c.fetchPath(ctx, source, fmt.Sprintf("/epochs/%d", c.policy.Epoch+1), epochs.MaxProofSize)
	if errors.Is(err, ErrNotFound) {
		return next, nil
	} else if err != nil {
		return next, err
	}
	if err := json.Unmarshal(body, &next.proof); err != nil {
		return next, markInvalid(err)
	}
	if next.policy, err = epochs.ExtendPolicy(c.policy, next.proof, protocol.AllParties); err != nil {
		return next, markInvalid(fmt.Errorf("%w: %w", errRejectedProof, err))
	}
	return next, nil
}

// followEpochs returns the last proven policy and the proofs that lead to it, also with an error.
func followEpochs(ctx context.Context, policy *receipt.Policy, options Options,
	fetchNext func(*Client, context.Context) (nextEpoch, error),
) (latest *receipt.Policy, proofs []epochs.Proof, err error) {
	for {
		client, err := New(policy, options)
		if err != nil {
			return policy, proofs, err
		}
		next, err := fetchNext(client, ctx)
		client.Close()
		options.silentURLs = client.options.silentURLs
		if next.policy == nil {
			return policy, proofs, err
		}
		policy, proofs = next.policy, append(proofs, next.proof)
	}
}

// FetchLatestPolicy follows the epochs from policy. With an error it returns the last proven policy.
func FetchLatestPolicy(ctx context.Context, policy *receipt.Policy, options Options) (*receipt.Policy, error) {
	latest, _, err := followEpochs(ctx, policy, options, (*Client).fetchNextEpochWithOwnURLs)
	return latest, err
}

// ConfirmLatestPolicy is FetchLatestPolicy, but fails unless five parties of the last epoch
// answer that no later one has begun. It tries for twice options.Timeout.
func ConfirmLatestPolicy(ctx context.Context, policy *receipt.Policy, options Options) (*receipt.Policy, error) {
	timeout := cmp.Or(options.Timeout, defaultTimeout)
	for start := time.Now(); ; {
		var err error
		if policy, err = FetchLatestPolicy(ctx, policy, options); err == nil {
			err = ConfirmEpoch(ctx, policy, options)
		}
		if err == nil || errors.Is(err, ErrConflictingEpochs) || time.Since(start) > 2*timeout || wait.SleepFor(ctx, timeout/20) != nil {
			return policy, err
		}
	}
}

// ConfirmEpoch fails unless five parties of the epoch of policy sign that no later one has begun.
func ConfirmEpoch(ctx context.Context, policy *receipt.Policy, options Options) error {
	client, err := New(policy, options)
	if err != nil {
		return err
	}
	defer client.Close()
	return client.challengeEpoch(ctx)
}

// challengeEpoch fails unless five parties sign, with a new challenge, that they are in no later epoch.
func (c *Client) challengeEpoch(ctx context.Context) error {
	policy := c.policy
	var challenge cosign.Challenge
	rand.Read(challenge[:])
	answers := fetchFromAll(ctx, c, func(ctx context.Context, source *party) (cosign.SizeStatement, error) {
		statement, err := c.fetchSizeStatement(ctx, source, challenge)
		if err == nil && statement.Epoch > policy.Epoch {
			err = fmt.Errorf("the party is in epoch %d, but no URL has served /epochs/%d", statement.Epoch, policy.Epoch+1)
		}
		return statement, err
	})
	var failures []error
	for witness, answer := range answers {
		if answer.Err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", policy.Witnesses[witness].Name, answer.Err))
		}
	}
	if count := len(answers) - len(failures); count < protocol.Quorum {
		return fmt.Errorf("%d parties have confirmed that epoch %d is the latest, expected at least %d; if they have left or moved, `custody setup update` and `custody bank` take a current party's public URL as --from:\n%w",
			count, policy.Epoch, protocol.Quorum, errors.Join(failures...))
	}
	return nil
}

// CheckEpoch fails unless the parties sign that the epoch of the client's policy has not ended under
// checkpoint, which status 404 for the next proof does not show. checkedSize is a size below which
// no entry starts a later epoch, and the result is the largest such size that is now known.
func (c *Client) CheckEpoch(ctx context.Context, checkpoint receipt.Checkpoint, checkedSize uint64) (uint64, error) {
	checkedSize = max(checkedSize, c.policy.SwitchSize)
	// The challenge does not advance checkedSize, since the parties publish an epoch's entry before they switch.
	if checkpoint.Size <= checkedSize || c.challengeEpoch(ctx) == nil {
		return checkedSize, nil
	}
	// Parties of protocol version 3 answer no challenge, but their signed lists have each epoch entry.
	if err := c.checkNoEpochEntry(ctx, checkpoint, checkedSize); err != nil {
		return checkedSize, err
	}
	return checkpoint.Size, nil
}

// checkNoEpochEntry fails if an entry from firstIndex on starts an epoch.
func (c *Client) checkNoEpochEntry(ctx context.Context, checkpoint receipt.Checkpoint, firstIndex uint64) error {
	indexes, err := c.fetchAgreedProposalList(ctx, checkpoint.Size)
	if err != nil {
		return err
	}
	skippedCount, _ := slices.BinarySearch(indexes, firstIndex)
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(concurrentRunCount)
	for _, index := range indexes[skippedCount:] {
		fetches.Go(func() error {
			entry, err := c.fetchEntry(ctx, checkpoint, index)
			if err == nil && bytes.HasPrefix(entry, []byte{receipt.TypeEpoch}) {
				return fmt.Errorf("entry %d starts a later epoch, but no URL has served /epochs/%d", index, c.policy.Epoch+1)
			}
			return err
		})
	}
	return fetches.Wait()
}

// FetchPolicyOfEpoch follows the epochs at least up to epoch, whose entry the caller has found in the log.
func (c *Client) FetchPolicyOfEpoch(ctx context.Context, epoch uint32) (*receipt.Policy, error) {
	for start := time.Now(); ; {
		policy, err := FetchLatestPolicy(ctx, c.policy, c.options)
		switch {
		case errors.Is(err, ErrConflictingEpochs):
			return nil, err
		case policy.Epoch >= epoch:
			return policy, nil
		case time.Since(start) > EpochProofTimeout || wait.SleepFor(ctx, EpochProofRetryDelay) != nil:
			return nil, errors.Join(fmt.Errorf("the log is in epoch %d, but no URL has served a usable /epochs/%d", epoch, policy.Epoch+1), err)
		}
	}
}

// FetchLatestMembership follows the epochs from known through the public URLs.
func FetchLatestMembership(ctx context.Context, known *protocol.Membership, options Options) (*protocol.Membership, error) {
	policy, err := cosign.BuildCosignerPolicy(known)
	if err != nil {
		return nil, err
	}
	_, proofs, err := followEpochs(ctx, policy, options, (*Client).fetchNextEpoch)
	if err != nil {
		return nil, err
	}
	return epochs.ExtendMembership(known, proofs...)
}
