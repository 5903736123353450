package dkg

import (
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
)

const (
	// maxResharingKeys keeps the dealings of one ceremony from delaying payouts on a
	// slow link. A refresh runs one ceremony at a time.
	maxResharingKeys = 250
	// switchDelay lets the new signers store the last shares while the old ones still sign.
	switchDelay = 400 * time.Millisecond
)

// refresh is the Registry's state of the resharing of all keys.
type refresh struct {
	// Queue holds the ceremonies that have not started, without ID and Context.
	Queue []Ceremony
	// Keys holds the results, which are unused until the switch.
	Keys []frost.GroupKey
	// Absent holds the dealers that the last ceremony went without.
	Absent protocol.PartySet
	// SwitchTimeMS is switchDelay after the last activation.
	SwitchTimeMS uint64
}

// StartRefresh reshares the log key and the payout and root keys, which are grouped by their
// holders, to next. rootPrefixes has the prefix of each root, by public key. It aborts all open
// ceremonies; key generation waits in its queue.
func (r *Registry) StartRefresh(timestampMS uint64, next *protocol.Membership, logKey frost.GroupKey,
	payoutKeys map[protocol.PartySet][]frost.GroupKey, rootPrefixes map[[32]byte]string,
) (effects Effects) {
	r.abortAllCeremonies(timestampMS, &effects)
	header := ResharingHeader{DealersDigest: r.membership.ComputeKeysDigest(), TotalKeyCount: 1}
	for _, keys := range payoutKeys {
		header.TotalKeyCount += uint32(len(keys))
	}
	r.state.Refresh = new(refresh)
	queueKeys := func(keys []frost.GroupKey, holders protocol.PartySet, isLogKey bool) {
		publicKeys, commitments := splitResult(encodeResult(keys))
		header.CommitmentsDigest, header.Holders = sha256.Sum256(commitments), holders
		resharing := &Resharing{header, next.MarshalIdentity(), slices.Clone(publicKeys), listRootPrefixes(keys, rootPrefixes)}
		r.state.Refresh.Queue = append(r.state.Refresh.Queue, Ceremony{Epoch: next.Epoch, IsLogKey: isLogKey, Resharing: resharing})
	}
	queueKeys([]frost.GroupKey{logKey}, protocol.AllParties, true)
	for _, holders := range slices.Sorted(maps.Keys(payoutKeys)) {
		for keys := range slices.Chunk(payoutKeys[holders], maxResharingKeys) {
			queueKeys(keys, holders, false)
		}
	}
	r.startQueuedCeremonies(timestampMS, &effects)
	return effects
}

func listRootPrefixes(keys []frost.GroupKey, rootPrefixes map[[32]byte]string) []string {
	prefixes := make([]string, len(keys))
	for i := range keys {
		prefixes[i] = rootPrefixes[keys[i].PublicKey]
	}
	if slices.Max(prefixes) == "" {
		return nil
	}
	return prefixes
}

// CancelRefresh abandons the refresh, if there is one.
func (r *Registry) CancelRefresh(timestampMS uint64) (effects Effects) {
	if r.state.Refresh != nil {
		r.abortAllCeremonies(timestampMS, &effects)
		r.state.Refresh = nil
	}
	return effects
}

// RecordAbandonment tells the signers of recipients that their refresh has been
// cancelled or replaced. The entry belongs to no ceremony.
func RecordAbandonment(timestampMS uint64, recipients *protocol.Membership) (effects Effects) {
	effects.addEntry(encodeDecision(TypeAbandonment, timestampMS, 0, Abandonment{recipients.ComputeKeysDigest()}))
	return effects
}

func (r *Registry) abortAllCeremonies(timestampMS uint64, effects *Effects) {
	for _, t := range slices.Backward(slices.Clone(r.state.Open)) {
		r.abortCeremony(timestampMS, t, effects)
		r.state.Queue = slices.Insert(r.state.Queue, 0, t.KeyIDs...)
	}
}

// IsRefreshing reports whether a refresh lacks an acknowledgement, or is within its switchDelay.
func (r *Registry) IsRefreshing(timestampMS uint64) bool {
	return r.state.Refresh != nil && (len(r.state.Open) > 0 || timestampMS < r.state.Refresh.SwitchTimeMS)
}

// SwitchEpoch makes next the current membership, and returns the refreshed keys, if
// any. All seven parties hold them. IsRefreshing must be false.
func (r *Registry) SwitchEpoch(next *protocol.Membership) (keys []frost.GroupKey) {
	r.membership = next
	if r.state.Refresh != nil {
		keys, r.state.Refresh = r.state.Refresh.Keys, nil
		clear(r.state.Incomplete)
	}
	return keys
}
