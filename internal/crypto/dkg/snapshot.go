package dkg

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// Marshal encodes the registry. Equal histories give equal bytes.
func (r *Registry) Marshal() []byte {
	data, err := json.Marshal(&r.state)
	if err != nil {
		panic(err) // registryState holds only integers, strings and their containers.
	}
	return data
}

// Capture returns a function that returns the present result of Marshal. It may run on another goroutine
// while r changes, because during a refresh the encoding has every key.
func (r *Registry) Capture() func() []byte {
	captured := &Registry{state: r.state}
	state := &captured.state
	state.Open, state.Queue, state.Incomplete = slices.Clone(state.Open), slices.Clone(state.Queue), maps.Clone(state.Incomplete)
	for i, open := range state.Open {
		state.Open[i] = new(*open)
	}
	if state.Refresh != nil {
		// No element of its lists is ever replaced.
		state.Refresh = new(*state.Refresh)
	}
	return captured.Marshal
}

// UnmarshalRegistry decodes the output of Marshal.
func UnmarshalRegistry(membership *protocol.Membership, data []byte) (*Registry, error) {
	r := &Registry{membership: membership, pendingKeyIDs: make(map[string]bool)}
	if err := json.Unmarshal(data, &r.state); err != nil {
		return nil, fmt.Errorf("decode ceremony registry: %w", err)
	}
	if r.state.Version != formatVersion {
		return nil, fmt.Errorf("ceremony registry has version %d, expected %d", r.state.Version, formatVersion)
	}
	if r.state.Incomplete == nil || len(r.state.Open) > MaxOpenCeremonies || slices.Contains(r.state.Open, nil) {
		return nil, fmt.Errorf("ceremony registry has a null field or more than %d open ceremonies", MaxOpenCeremonies)
	}
	keyIDs := slices.Clone(r.state.Queue)
	for _, t := range r.state.Open {
		if t.Resharing == nil && t.IsLogKey != (len(t.KeyIDs) == 0) || len(t.KeyIDs) > MaxCeremonyKeys {
			return nil, fmt.Errorf("ceremony %d has %d key IDs, and IsLogKey is %t", t.ID, len(t.KeyIDs), t.IsLogKey)
		}
		keyIDs = append(keyIDs, t.KeyIDs...)
	}
	for _, keyID := range keyIDs {
		if err := protocol.ValidateKeyName(keyID); err != nil {
			return nil, fmt.Errorf("ceremony registry: %w", err)
		}
		r.pendingKeyIDs[keyID] = true
	}
	return r, nil
}
