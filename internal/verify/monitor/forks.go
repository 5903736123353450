package monitor

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/purlane/custody/receipt"
)

const (
	evidencePrefix = "evidence-"
	evidenceSuffix = ".json"
)

// Fork is verified evidence that the monitor holds.
type Fork struct {
	Evidence *Evidence
	Verdict  *Verdict
	// Path is the evidence file, or empty if it is not stored.
	Path string
	// policy is the one whose witnesses Verdict refers to.
	policy *receipt.Policy
}

// addEvidence keeps evidence that is the first or names a new culprit, which
// bounds the number of files. It returns false if evidence proves no misbehaviour.
func (m *Monitor) addEvidence(evidence *Evidence) bool {
	verdict, err := evidence.Verify(m.policy)
	if err != nil {
		return false
	}
	// Evidence against a retired key does not stand for that against its successor.
	newCurrent, newRetired := verdict.Culprits&^verdict.RetiredCulprits, verdict.RetiredCulprits
	for _, fork := range m.forks {
		newCurrent &^= fork.Verdict.Culprits &^ fork.Verdict.RetiredCulprits
		newRetired &^= fork.Verdict.RetiredCulprits
	}
	if len(m.forks) == 0 || newCurrent|newRetired != 0 {
		evidence.Parties = m.policy.ListNames(verdict.Culprits)
		m.forks = append(m.forks, Fork{Evidence: evidence, Verdict: verdict, policy: m.policy})
	}
	return true
}

// dropMovedEvidence forgets the forks whose file the user has moved away.
func (m *Monitor) dropMovedEvidence() {
	m.forks = slices.DeleteFunc(m.forks, func(fork Fork) bool {
		_, err := os.Stat(fork.Path)
		return fork.Path != "" && errors.Is(err, fs.ErrNotExist)
	})
}

func (m *Monitor) addForkAlerts(report *Report) {
	for _, fork := range m.forks {
		alert := Alert{Kind: AlertFork, Detail: fork.Verdict.Describe(fork.policy), Parties: fork.policy.ListNames(fork.Verdict.Culprits), EvidenceFile: fork.Path}
		if fork.Verdict.RetiredCulprits != 0 {
			alert.RetiredParties = fork.policy.ListNames(fork.Verdict.RetiredCulprits)
		}
		if m.directory != nil && fork.Path == "" {
			alert.Evidence = fork.Evidence
		}
		report.Alerts = append(report.Alerts, alert)
	}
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
		m.forks = append(m.forks, Fork{evidence, verdict, path, m.policy})
	}
	return nil
}

func (m *Monitor) saveEvidence() error {
	for i := range m.forks {
		if fork := &m.forks[i]; fork.Path == "" {
			digest := sha256.Sum256([]byte(fork.Evidence.Smaller + fork.Evidence.Larger))
			name := fmt.Sprintf("%s%x%s", evidencePrefix, digest[:8], evidenceSuffix)
			if err := writeJSON(m.directory, name, fork.Evidence); err != nil {
				return err
			}
			fork.Path = m.directory.GetPath(name)
		}
	}
	return nil
}
