package epochs

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

// ErrUnconfirmed means that a later epoch than the last proven one may have begun.
var ErrUnconfirmed = errors.New("a later epoch may have begun")

// FetchLatest follows the epochs from known until five parties have no later one,
// or all have answered or failed. Its result may be out of date.
func FetchLatest(ctx context.Context, known *protocol.Membership) (*protocol.Membership, error) {
	latest, err := ConfirmLatest(ctx, known, 0)
	if errors.Is(err, ErrUnconfirmed) {
		err = nil
	}
	return latest, err
}

// ConfirmLatest is FetchLatest, but returns ErrUnconfirmed with the last proven membership
// unless five of its parties know no later one. Any five include an honest party that
// would have cosigned the end of the epoch. It asks again until timeout has passed.
func ConfirmLatest(ctx context.Context, known *protocol.Membership, timeout time.Duration) (*protocol.Membership, error) {
	identity, err := NewAnonymousIdentity()
	if err != nil {
		return nil, err
	}
	for start := time.Now(); ; {
		later, confirmedBy := fetchFromAny(ctx, identity, known)
		switch {
		case later != known:
			known = later
		case ctx.Err() != nil || confirmedBy.Count() >= protocol.Quorum:
			return known, ctx.Err()
		case time.Since(start) < timeout:
			_ = wait.SleepFor(ctx, health.RetryInterval) // The next iteration reports the end of ctx.
		default:
			return known, fmt.Errorf("%w: %d parties confirm epoch %d, expected %d; no answer from the replica address of %s",
				ErrUnconfirmed, confirmedBy.Count(), known.Epoch, protocol.Quorum, protocol.AllParties&^confirmedBy)
		}
	}
}

// epochSource is an address, and the keys with which a listener there speaks for a party.
type epochSource struct {
	party   protocol.PartyID
	address string
	keys    []ed25519.PublicKey
}

// listSources allows for the time just after a switch. A party then still runs with the key
// that it has rotated, or at the address that it is leaving.
func listSources(known *protocol.Membership) (sources []epochSource) {
	for _, id := range protocol.AllParties.ListMembers() {
		party := known.GetParty(id)
		keys := []ed25519.PublicKey{party.ReplicaKey}
		if known.Previous != nil {
			previous := known.Previous.GetParty(id)
			// A membership from the log lacks the addresses of epoch 0.
			if previous.Address == party.Address || previous.Address == "" {
				keys = append(keys, previous.ReplicaKey)
			} else if previous.ReplicaKey.Equal(party.ReplicaKey) {
				sources = append(sources, epochSource{id, previous.Address, keys})
			}
		}
		sources = append(sources, epochSource{id, party.Address, keys})
	}
	return sources
}

// fetchFromAny returns the first later membership that a party proves, or else known and
// the parties that have none.
func fetchFromAny(ctx context.Context, identity *transport.Identity, known *protocol.Membership) (_ *protocol.Membership, confirmedBy protocol.PartySet) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		latest      *protocol.Membership
		confirmedBy protocol.PartySet
	}
	sources := listSources(known)
	answers := make(chan answer, len(sources))
	for _, source := range sources {
		go func() {
			latest, peerKey, err := fetchFrom(ctx, identity, source.address, known)
			result := answer{latest: latest}
			if err == nil && slices.ContainsFunc(source.keys, func(key ed25519.PublicKey) bool { return key.Equal(peerKey) }) {
				result.confirmedBy = protocol.NewPartySet(source.party)
			}
			answers <- result
		}()
	}
	for answerCount := 0; answerCount < len(sources) && confirmedBy.Count() < protocol.Quorum; answerCount++ {
		received := <-answers
		if received.latest != known {
			return received.latest, 0
		}
		confirmedBy |= received.confirmedBy
	}
	return known, confirmedBy
}
