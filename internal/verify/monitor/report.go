package monitor

import (
	"fmt"
	"slices"
	"time"
)

// AlertKind classifies an Alert.
type AlertKind string

// The kinds of alert.
const (
	// AlertFork: the monitor holds signed evidence of inconsistent checkpoints.
	AlertFork AlertKind = "fork"
	// AlertUnverified: too few parties answered, a proof or an input file was
	// not available, or the state could not be saved.
	AlertUnverified AlertKind = "unverified"
	// AlertFrozen: even the newest checkpoint is older than Config.MaxAge.
	AlertFrozen AlertKind = "frozen"
	// AlertUnconfirmed: a party cosigned a size that the log has not reached.
	AlertUnconfirmed AlertKind = "unconfirmed"
	// AlertOmittedEntry: a party's answer, or the key's chain, omits an entry.
	AlertOmittedEntry AlertKind = "omitted_entry"
	// AlertUnknownPayout: the key has an entry that the merchant does not expect.
	AlertUnknownPayout AlertKind = "unknown_payout"
	// AlertKeyLagging: the monitor has not read a key up to a recent checkpoint.
	AlertKeyLagging AlertKind = "key_lagging"
)

var alertKinds = []AlertKind{AlertFork, AlertUnverified, AlertFrozen, AlertUnconfirmed, AlertOmittedEntry, AlertUnknownPayout, AlertKeyLagging}

// Alert is a finding that needs an operator's attention.
type Alert struct {
	Kind   AlertKind `json:"kind"`
	Detail string    `json:"detail"`
	// Parties names the provably faulty parties of an AlertFork.
	Parties []string `json:"parties,omitempty"`
	// RetiredParties are those of Parties whose key has since been replaced.
	RetiredParties []string `json:"retired_parties,omitempty"`
	// EvidenceFile is set for an AlertFork if the monitor has a state directory.
	EvidenceFile string `json:"evidence_file,omitempty"`
	// Evidence replaces EvidenceFile while that cannot be written.
	Evidence *Evidence `json:"evidence,omitempty"`
	// Checkpoint is a signed note that is not confirmed, while the state cannot be written.
	Checkpoint string `json:"checkpoint,omitempty"`
}

// PartyState describes what a party's URL served. It is no proof against the
// party, since a network or a cache can cause every state.
type PartyState string

// The states of a party.
const (
	// PartyCurrent served a valid checkpoint of the accepted history.
	PartyCurrent PartyState = "current"
	// PartyLagging did too, but one that is older than the newest.
	PartyLagging PartyState = "lagging"
	// PartyUnreachable timed out or answered with an error status.
	PartyUnreachable PartyState = "unreachable"
	// PartyInvalid served something that does not satisfy the policy.
	PartyInvalid PartyState = "invalid"
	// PartyUnproven served a valid checkpoint for which no proof was available.
	PartyUnproven PartyState = "unproven"
	// PartyForked served a signed checkpoint of another history.
	PartyForked PartyState = "forked"
)

var partyStates = []PartyState{PartyCurrent, PartyLagging, PartyUnreachable, PartyInvalid, PartyUnproven, PartyForked}

// PartyReport is the result of polling one party.
type PartyReport struct {
	Name   string     `json:"name"`
	State  PartyState `json:"state"`
	Size   uint64     `json:"size,omitempty"`
	Detail string     `json:"detail,omitempty"`
}

// Report is the result of one pass.
type Report struct {
	Time   time.Time `json:"time"`
	Origin string    `json:"origin"`
	Epoch  uint32    `json:"epoch"`
	// Size and Root are the accepted tree head. Root is nil until there is one.
	Size uint64 `json:"size"`
	Root []byte `json:"root"`
	// CosignedAt is the latest time since which a quorum has confirmed the log.
	CosignedAt time.Time     `json:"cosigned_at,omitzero"`
	Parties    []PartyReport `json:"parties"`
	Keys       []KeyReport   `json:"keys,omitempty"`
	// Key is set if Keys has exactly one element.
	Key    *KeyReport `json:"key,omitempty"`
	Alerts []Alert    `json:"alerts"`
}

// HasAlert reports whether r has an alert of the given kind.
func (r *Report) HasAlert(kind AlertKind) bool {
	return slices.ContainsFunc(r.Alerts, func(alert Alert) bool { return alert.Kind == kind })
}

// GetExitCode returns 3 if r has signed proof of misbehaviour, 1 if it has any
// other alert, and otherwise 0.
func (r *Report) GetExitCode() int {
	switch {
	case r.HasAlert(AlertFork):
		return 3
	case len(r.Alerts) > 0:
		return 1
	}
	return 0
}

func (r *Report) addAlert(kind AlertKind, format string, arguments ...any) {
	r.Alerts = append(r.Alerts, Alert{Kind: kind, Detail: fmt.Sprintf(format, arguments...)})
}
