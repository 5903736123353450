package monitor

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/statedir"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

const (
	// stateVersion 1 had no checksums, and kept the policy only in policyFileName.
	stateVersion  = 2
	stateFileName = "monitor.json"
	// policyFileName is a copy, for the user, of the policy that the monitor has derived.
	policyFileName = "latest-policy.txt"
)

var errChecksum = errors.New("it fails its checksum")

// savedState holds signed notes, so that loading verifies it against the policy.
type savedState struct {
	Version    int    `json:"version"`
	Checkpoint string `json:"checkpoint,omitempty"`
	// Policy is the text of the policy in use, after epoch 0 or with a Checkpoint. It was derived from
	// the configured policy whose SHA-256 is SourceDigest.
	Policy       []byte `json:"policy,omitempty"`
	SourceDigest []byte `json:"source_policy_sha256,omitempty"`
	// Checksum does not cover Unconfirmed, since the user may delete one.
	Checksum    string                       `json:"checksum,omitempty"`
	Unconfirmed []savedUnconfirmedCheckpoint `json:"unconfirmed,omitempty"`
}

type savedUnconfirmedCheckpoint struct {
	Source     string `json:"served_by"`
	Checkpoint string `json:"checkpoint"`
	Checksum   string `json:"checksum,omitempty"`
}

func (s savedState) computeChecksum() string {
	s.Checksum, s.Unconfirmed = "", nil
	return statedir.ComputeChecksum(s)
}

func (c savedUnconfirmedCheckpoint) computeChecksum() string {
	c.Checksum = ""
	return statedir.ComputeChecksum(c)
}

// isIntact accepts a missing checksum only in version 1 of a file.
func isIntact(version int, savedChecksum, actualChecksum string) bool {
	return savedChecksum == actualChecksum || version == 1 && savedChecksum == ""
}

// loadState fails on damaged state. Starting afresh would forget the history
// against which a fork shows.
func (m *Monitor) loadState() error {
	path := m.directory.GetPath(stateFileName)
	state, err := statedir.ReadStrictJSON[savedState](path, stateVersion)
	if errors.Is(err, fs.ErrNotExist) {
		state, err = &savedState{Version: 1}, m.checkKeysAreUnread()
	}
	if err != nil {
		return err
	}
	if state.Version == 1 {
		saved, err := receipt.LoadPolicy(m.directory.GetPath(policyFileName))
		if err == nil && saved.Log.PublicKey.Equal(m.policy.Log.PublicKey) {
			state.Policy = saved.Text
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("the state is damaged: %w", err)
		}
	}
	if err := m.restoreState(state); err != nil {
		return fmt.Errorf("%s is damaged or belongs to another policy: %w", path, err)
	}
	m.isDirty = m.isDirty || state.Version < stateVersion
	return m.loadEvidence()
}

// checkKeysAreUnread fails if the saved keys show that a checkpoint has been accepted.
func (m *Monitor) checkKeysAreUnread() error {
	saved, err := loadKeys(m.directory, m.policy)
	for _, key := range saved.Keys {
		if key.CompleteSize > 0 || key.ProposalsSize > 0 || key.Walk != nil {
			return fmt.Errorf("the state is damaged: %s is missing, although %s has a position in the log; restore it, or delete %[2]s too, which starts afresh and cannot detect an earlier fork or rollback",
				m.directory.GetPath(stateFileName), keysFileName)
		}
	}
	return err
}

func (m *Monitor) restoreState(state *savedState) (err error) {
	if !isIntact(state.Version, state.Checksum, state.computeChecksum()) {
		return errChecksum
	}
	if state.Policy != nil {
		if err := m.restorePolicy(state.Policy, state.SourceDigest); err != nil {
			return err
		}
	}
	if state.Checkpoint != "" {
		if m.accepted, err = logclient.OpenSavedCheckpoint(m.policy, []byte(state.Checkpoint)); err != nil {
			return err
		}
		m.isDirty = m.isDirty || state.Policy == nil
		if state.Policy == nil && m.accepted.Size < m.policy.SwitchSize {
			m.unlistedChange = DescribeMembershipChange(m.policy, m.policy)
			m.unlistedChange.IsUncompared = true
		}
	}
	for _, saved := range state.Unconfirmed {
		checkpoint, err := m.policy.InspectCheckpoint([]byte(saved.Checkpoint))
		switch {
		case err != nil:
			return err
		case !isIntact(state.Version, saved.Checksum, saved.computeChecksum()):
			return errChecksum
		case !isSigned(checkpoint):
			return fmt.Errorf("no key of the policy has signed the unconfirmed checkpoint of size %d", checkpoint.Size)
		}
		m.unconfirmed = append(m.unconfirmed, m.newUnconfirmedCheckpoint(saved.Source, checkpoint, time.Time{}))
	}
	return nil
}

// saveState writes evidence first: a crash in between leaves the unconfirmed checkpoint that led
// to it in the old state, and loses nothing. After an error, the next call tries again.
func (m *Monitor) saveState() error {
	if m.directory == nil {
		return nil
	}
	if err := m.saveEvidence(); err != nil || !m.isDirty {
		return err
	}
	state := &savedState{Version: stateVersion}
	if m.accepted != nil || m.policy.Epoch > 0 {
		state.Policy, state.SourceDigest = m.policy.Text, m.sourceDigest
	}
	if m.accepted != nil {
		state.Checkpoint = string(m.accepted.Note)
	}
	state.Checksum = state.computeChecksum()
	for _, item := range m.unconfirmed {
		saved := savedUnconfirmedCheckpoint{Source: item.source, Checkpoint: string(item.checkpoint.Note)}
		saved.Checksum = saved.computeChecksum()
		state.Unconfirmed = append(state.Unconfirmed, saved)
	}
	if err := writeJSON(m.directory, stateFileName, state); err != nil {
		return err
	}
	if m.policy != m.configuredPolicy && m.policy != m.copiedPolicy {
		text := m.policy.Text
		if err := m.directory.runWrite(policyFileName, func(path string) error { return writePolicyCopy(path, text) }); err != nil {
			return err
		}
		m.copiedPolicy = m.policy
	}
	m.isDirty = false
	return nil
}

// writePolicyCopy makes the file readable for all, like the policy that it comes from.
func writePolicyCopy(path string, text []byte) error {
	file, err := durable.NewPendingFile(path, 0o644)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := file.Write(text); err != nil {
		return err
	}
	return file.Commit()
}
