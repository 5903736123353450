package storage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/matches"
	"github.com/purlane/custody/receipt"
)

// From block version 6 on, the findings of a probe with a UUID must include the old UUIDs with the same canonical form.
// They come from the complete index of the old UUIDs, or from three peers, and never from a partial index. A question
// or a resolution record that covers them has another keys digest, so no earlier answer counts for it.

var errUnindexedOldUUIDs = fmt.Errorf("%w: the UUIDs from before block version 5 are not indexed yet", ErrUnavailable)

// extendKeysDigest returns the digest of the same keys with their old UUIDs.
func extendKeysDigest(keysDigest protocol.Digest) protocol.Digest {
	return sha256.Sum256(append([]byte("custody/lookup-keys/v6"), keysDigest[:]...))
}

func (p *Probe) selectKeysDigest(includesOldUUIDs bool) protocol.Digest {
	if includesOldUUIDs {
		return extendKeysDigest(p.getKeysDigest())
	}
	return p.getKeysDigest()
}

// matchKeysDigest reports whether keysDigest is one of the probe's two, and which.
func (p *Probe) matchKeysDigest(keysDigest protocol.Digest) (includesOldUUIDs, isMatch bool) {
	if keysDigest == p.getKeysDigest() {
		return false, true
	}
	return true, keysDigest == p.selectKeysDigest(true)
}

// needsOldUUIDs reports whether a block that is applied from now on needs the old UUIDs of probe.
func (x *requestIndex) needsOldUUIDs(probe *Probe) bool {
	return x.oldUUIDs.isRequired.Load() && slices.ContainsFunc(probe.ids, receipt.IsUUID[[]byte])
}

func (x *requestIndex) lacksOldUUIDs(probe *Probe, found *findings) bool {
	return !found.includesOldUUIDs && x.needsOldUUIDs(probe)
}

// getOldUUIDKey returns the key of the entry at index in the index of the old UUIDs, or nil if its request ID, id, is none.
func (x *requestIndex) getOldUUIDKey(index uint64, id []byte) []byte {
	if x.hasCanonicalKey(index) {
		return nil
	}
	var buffer [protocol.MaxRequestIDSize]byte
	if canonical := receipt.AppendCanonicalRequestID(buffer[:0], id); !bytes.Equal(canonical, id) {
		return bytes.Clone(canonical)
	}
	return nil
}

// removeOldUUIDs returns the matches that the main index yields. An old UUID has the position of its canonical form.
func (x *requestIndex) removeOldUUIDs(probe *Probe, all []Match) []Match {
	return slices.DeleteFunc(all, func(match Match) bool {
		return match.Position < len(probe.ids) && x.getOldUUIDKey(match.Index, receipt.ParseRequestID(match.Entry)) != nil
	})
}

// searchOldUUIDs adds the candidates of the index of the old UUIDs to found, if that lacks them. It reads no entry.
func (x *requestIndex) searchOldUUIDs(probe *Probe, found findings) (findings, error) {
	if !x.lacksOldUUIDs(probe, &found) {
		return found, nil
	}
	if !x.oldUUIDs.isBuiltInBackground && !x.isOldUUIDIndexIntact() {
		if err := x.updateOldUUIDIndex(); err != nil {
			return found, err
		}
	}
	if !x.oldUUIDs.isComplete.Load() {
		return found, errUnindexedOldUUIDs
	}
	if index, end := x.oldUUIDs.index.Load(), x.canonicalKeysBegin.Load(); index.HasPairsBelow(end) {
		x.metrics.searchedKeys.Add(float64(len(probe.keys)))
		candidates, err := index.SearchSince(index.ComputeFingerprints(len(probe.keys), func(input []byte, i int) []byte { return append(input, probe.keys[i]...) }), 0)
		if err != nil {
			return found, fmt.Errorf("%w: %v", errUnindexedOldUUIDs, err) //nolint:errorlint // The callers would wait for a repair of the main index.
		}
		found.candidates = append(x.selectCandidates(probe, candidates, 0, end), found.candidates...)
	}
	found.includesOldUUIDs = true
	return found, nil
}

// findOldUUIDs is searchOldUUIDs that asks the peers while the own index cannot answer.
func (x *requestIndex) findOldUUIDs(ctx context.Context, probe *Probe, found findings) (findings, error) {
	extended, err := x.searchOldUUIDs(probe, found)
	if !errors.Is(err, errUnindexedOldUUIDs) || !x.oldUUIDs.isBuiltInBackground {
		return extended, err
	}
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = x.waitForOldUUIDIndex(waitCtx)
		cancel()
	}()
	if x.fetchAnswer != nil {
		question := matches.Question{Prefix: matches.Prefix(x.getIndexTreeHead()), KeysDigest: probe.selectKeysDigest(true)}
		answer, err := x.fetchAnswer(waitCtx, matches.Search{Query: matches.Query{Question: question}, IDs: probe.ids, IncludesAllSpellings: probe.includesAllSpellings})
		if err == nil {
			found.stated, found.restsOnAnswers, found.includesOldUUIDs = slices.Concat(found.stated, answer.Indexes), true, true
			return found, nil
		}
	}
	<-waitCtx.Done()
	return x.searchOldUUIDs(probe, found)
}

// resolveAfterActivation resolves probe again if that was done before the rules entry of block version 6. So it
// makes the writer wait for the archive or the peers only for the envelopes that were pending at the activation.
func (x *requestIndex) resolveAfterActivation(probe *Probe) error {
	probe.running.Wait()
	if found := probe.findings.Load(); found != nil && found.includesOldUUIDs || !x.needsOldUUIDs(probe) {
		return nil
	}
	ctx, cancel := context.WithCancel(x.ctx)
	defer cancel()
	if bound := x.repairer.repairWaitCtx.Load(); bound != nil {
		defer context.AfterFunc(*bound, cancel)()
	}
	for backoff := (wait.Backoff{Min: health.MinRetryDelay, Max: time.Second}); ; {
		err := x.CompleteProbe(ctx, probe, uint64(time.Now().Add(maxPinDuration).UnixMilli()), ReachIntake)
		if err == nil || x.peers == nil || x.ctx.Err() != nil {
			return err
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%w: %w", ErrRepairInterrupted, err)
		}
		x.logger.Warn("cannot find the old spellings of an envelope's UUIDs yet", "error", err)
		_ = backoff.Sleep(ctx) // The next attempt reports the end of ctx.
	}
}
