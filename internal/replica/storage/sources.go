package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// Source supplies unverified records: the held chunks, the archive or the peers.
type Source interface {
	// FetchRecords returns a non-empty prefix of requested that verify has accepted.
	FetchRecords(ctx context.Context, requested RecordRange, verify func(records [][]byte) error) ([][]byte, error)
}

// Reach selects the sources that a read uses after the local file, and its pool of permits.
type Reach uint8

const (
	// ReachLocal uses only the held chunks, so it never waits for the network.
	ReachLocal Reach = iota
	// ReachArchive adds this party's archive. It serves a peer, whose request is never forwarded.
	ReachArchive
	// ReachHolders adds the peers, which answer from their own disks. So it never waits for a bucket.
	ReachHolders
	// ReachOwnArchive is ReachArchive for the old entries of a pending envelope. It waits for a permit.
	ReachOwnArchive
	// ReachIntake adds the archive and the peers, for the old entries and messages that an envelope needs.
	ReachIntake
	// ReachPublic adds both, for a reader of the public log. It does not wait for a permit.
	ReachPublic
	// ReachBackground adds both, for repairs, the backfill and the archiver.
	ReachBackground
	// reachBlockPipeline is ReachBackground for the small requests of a blockPipeline.
	reachBlockPipeline
	reachCount
)

// MaxPublicReadCount is the number of remote reads with ReachPublic that can run at a time.
const MaxPublicReadCount = 48

// reachRule bounds the remote reads of one Reach. Each has its own permits, so none can starve another.
type reachRule struct {
	usesArchive, usesPeers bool
	permitCount            int
	waitsForPermit         bool
	// prefetches is true for readers that mostly need the following chunks too.
	prefetches bool
	// peerDelay is how long the archive may be silent before the peers are asked too.
	peerDelay time.Duration
}

var reachRules = [reachCount]reachRule{
	ReachArchive:    {usesArchive: true, permitCount: 16, waitsForPermit: true},
	ReachHolders:    {usesPeers: true, permitCount: 64, waitsForPermit: true},
	ReachOwnArchive: {usesArchive: true, permitCount: 64, waitsForPermit: true},
	ReachIntake:     {usesArchive: true, usesPeers: true, permitCount: 64, waitsForPermit: true, peerDelay: 200 * time.Millisecond},
	ReachPublic:     {usesArchive: true, usesPeers: true, prefetches: true, permitCount: MaxPublicReadCount, peerDelay: 200 * time.Millisecond},
	// A response has up to 4 MiB, which should not load the links of the peers as well.
	ReachBackground: {usesArchive: true, usesPeers: true, prefetches: true, permitCount: 16, waitsForPermit: true, peerDelay: 5 * time.Second},
	// A request holds its permit while it waits for an earlier one, so none may wait for a permit. The backfill and one repair can run at a time.
	reachBlockPipeline: {usesArchive: true, usesPeers: true, permitCount: 2 * maxBlockRequestCount, peerDelay: 5 * time.Second},
}

func newPermitPools() (pools [reachCount]chan struct{}) {
	for reach, rule := range reachRules {
		pools[reach] = make(chan struct{}, rule.permitCount)
	}
	return pools
}

// listRemoteSources returns the sources of reach other than the held chunks, in the order in which they are asked.
func (e *environment) listRemoteSources(reach Reach) (sources []Source) {
	if e.archive != nil && reachRules[reach].usesArchive {
		sources = append(sources, e.archive)
	}
	if e.peers != nil && reachRules[reach].usesPeers {
		sources = append(sources, e.peers)
	}
	return sources
}

// fetchRecords returns a non-empty prefix of requested from the first source of reach whose response verify
// accepts. The calls of verify are serial, and the one that accepts is the last. A failure matches
// ErrUnavailable, and never ErrCorrupt, which is only about the local files.
func (e *environment) fetchRecords(ctx context.Context, reach Reach, requested RecordRange, verify func(records [][]byte) error) ([][]byte, error) {
	if e.held != nil {
		if records, err := e.held.FetchRecords(ctx, requested, verify); err == nil {
			return records, nil
		}
	}
	sources, hedgeDelay := e.listRemoteSources(reach), reachRules[reach].peerDelay
	if requested.Table == tableIDLists {
		sources = []Source{e.archive}
	}
	if e.archive != nil && e.archive.isUnreachable.Load() {
		hedgeDelay = 0
	}
	if len(sources) == 0 {
		return nil, &fetchError{requested, errors.New("it is not on this party's disk")}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.ctx, cancel)()
	if err := e.acquirePermit(ctx, reach); err != nil {
		return nil, &fetchError{requested, err}
	}
	defer func() { <-e.permits[reach] }()
	requested.IsLocalOnly, requested.IsBackground = reach == ReachHolders, reach >= ReachBackground && e.isStarted.Load()
	records, err := raceSources(ctx, sources, hedgeDelay, requested, verify)
	if err != nil {
		return nil, &fetchError{requested, err}
	}
	return records, nil
}

func (e *environment) acquirePermit(ctx context.Context, reach Reach) error {
	select {
	case e.permits[reach] <- struct{}{}:
		return nil
	default:
	}
	if !reachRules[reach].waitsForPermit {
		return fmt.Errorf("%d such reads are already running", cap(e.permits[reach]))
	}
	select {
	case e.permits[reach] <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// raceSources asks each source once the previous one has failed or has been silent for hedgeDelay.
// It does not wait for the sources that lose, which the caller cancels.
func raceSources(ctx context.Context, sources []Source, hedgeDelay time.Duration, requested RecordRange, verify func(records [][]byte) error) ([][]byte, error) {
	race := &sourceRace{verify: verify}
	results := make(chan error, len(sources))
	var failures error
	for startedCount, failedCount := 0, 0; failedCount < len(sources); {
		var hedge <-chan time.Time
		if startedCount < len(sources) {
			source := sources[startedCount]
			go func() {
				_, err := source.FetchRecords(ctx, requested, race.verifyResponse)
				results <- err
			}()
			startedCount++
			hedge = time.After(hedgeDelay)
		}
		select {
		case <-hedge:
		case <-ctx.Done():
			return race.finish(errors.Join(failures, ctx.Err()))
		case err := <-results:
			if err == nil {
				return race.finish(errors.New("the source has returned records that were not verified"))
			}
			failures = errors.Join(failures, err)
			failedCount++
		}
	}
	return race.finish(failures)
}

// sourceRace lets concurrent sources share one verify function.
type sourceRace struct {
	verify func(records [][]byte) error

	mutex      sync.Mutex
	accepted   [][]byte
	isFinished bool
}

// verifyResponse rejects a late response without blaming its sender.
func (r *sourceRace) verifyResponse(records [][]byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFinished {
		return ErrUnprovenRequest
	}
	if err := r.verify(records); err != nil {
		return err
	}
	r.accepted, r.isFinished = records, true
	return nil
}

// finish returns the accepted records, or failure if there are none.
func (r *sourceRace) finish(failure error) ([][]byte, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isFinished = true
	if r.accepted == nil {
		return nil, failure
	}
	return r.accepted, nil
}

// fetchError reports that no source has supplied the first record of requested.
type fetchError struct {
	requested RecordRange
	cause     error
}

func (e *fetchError) Error() string {
	return fmt.Sprintf("record %d of %s is unavailable: %v", e.requested.First, e.requested.Table, e.cause)
}

// Is hides ErrCorrupt in the cause: a false response is no corruption of this store.
func (e *fetchError) Is(target error) bool {
	return errors.Is(ErrUnavailable, target) || !errors.Is(ErrCorrupt, target) && errors.Is(e.cause, target)
}

func (id TableID) String() string {
	switch id {
	case TableBlocks:
		return "the chain"
	case TablePages:
		return "the pages"
	case TableScattered:
		return "a list of chunks and branches"
	case TableAttachments:
		return "the attachments"
	case tableIDLists:
		return "the ID lists"
	default:
		return fmt.Sprintf("log level %d", uint32(id))
	}
}
