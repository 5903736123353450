package monitor

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/purlane/custody/internal/platform/statedir"
)

const (
	stateVersion   = 1
	stateFileName  = "monitor.json"
	evidencePrefix = "evidence-"
	evidenceSuffix = ".json"
)

// savedState holds signed notes, so that loading verifies it against the policy.
type savedState struct {
	Version    int          `json:"version"`
	Checkpoint string       `json:"checkpoint,omitempty"`
	Claims     []savedClaim `json:"unconfirmed,omitempty"`
}

type savedClaim struct {
	Source     string `json:"served_by"`
	Checkpoint string `json:"checkpoint"`
}

// loadState fails on damaged state. Starting afresh would forget the history
// against which a fork shows.
func (m *Monitor) loadState() error {
	if err := m.loadEvidence(); err != nil {
		return err
	}
	path := m.directory.GetPath(stateFileName)
	state, err := statedir.ReadJSON[savedState](path, stateVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if state.Checkpoint != "" {
		if m.accepted, err = m.policy.VerifyCheckpoint([]byte(state.Checkpoint)); err != nil {
			return fmt.Errorf("%s is damaged or belongs to another policy: %w", path, err)
		}
	}
	for _, saved := range state.Claims {
		checkpoint, err := m.policy.InspectCheckpoint([]byte(saved.Checkpoint))
		if err != nil {
			return fmt.Errorf("%s is damaged or belongs to another policy: %w", path, err)
		}
		for source, witness := range m.policy.Witnesses {
			if witness.Name == saved.Source {
				m.claims = appendClaim(m.claims, claim{source, checkpoint})
			}
		}
	}
	return nil
}

func (m *Monitor) loadEvidence() error {
	files, err := os.ReadDir(m.directory.GetPath("."))
	if err != nil {
		return err
	}
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), evidencePrefix) || !strings.HasSuffix(file.Name(), evidenceSuffix) {
			continue
		}
		path := m.directory.GetPath(file.Name())
		evidence, err := LoadEvidence(path)
		if err != nil {
			return err
		}
		verdict, err := evidence.Verify(m.policy)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		m.forks = append(m.forks, Fork{evidence, verdict, path})
	}
	return nil
}

// saveState writes evidence first: a crash in between leaves the claim that led
// to it in the old state, and loses nothing.
func (m *Monitor) saveState() error {
	if m.directory == nil {
		return nil
	}
	for i := range m.forks {
		if fork := &m.forks[i]; fork.Path == "" {
			digest := sha256.Sum256([]byte(fork.Evidence.Smaller + fork.Evidence.Larger))
			name := fmt.Sprintf("%s%x%s", evidencePrefix, digest[:8], evidenceSuffix)
			if err := statedir.WriteJSON(m.directory, name, fork.Evidence); err != nil {
				return err
			}
			fork.Path = m.directory.GetPath(name)
		}
	}
	if !m.isDirty {
		return nil
	}
	state := &savedState{Version: stateVersion}
	if m.accepted != nil {
		state.Checkpoint = string(m.accepted.Note)
	}
	for _, item := range m.claims {
		state.Claims = append(state.Claims, savedClaim{m.policy.Witnesses[item.source].Name, string(item.checkpoint.Note)})
	}
	if err := statedir.WriteJSON(m.directory, stateFileName, state); err != nil {
		return err
	}
	m.isDirty = false
	return nil
}
