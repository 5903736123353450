package monitor

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/purlane/custody/internal/platform/statedir"
)

const (
	keysVersion  = 1
	keysFileName = "keys.json"
	// keysSaveInterval bounds the work that a crash repeats.
	keysSaveInterval = 10 * time.Second
)

// savedKeys also keeps the keys that the current run does not follow.
type savedKeys struct {
	Version int `json:"version"`
	// IsMatched is true if all entries so far were compared with a merchant's files.
	IsMatched bool                 `json:"matched"`
	Keys      map[string]*keyState `json:"keys"`
	Pending   []pendingEntry       `json:"pending,omitempty"`
	Unknown   []unknownPayout      `json:"unknown,omitempty"`
}

// loadKeys starts afresh if directory is nil or has no saved keys, or if entries
// that were read without the merchant's files must now be compared with them.
func loadKeys(directory *statedir.Directory, config *KeyConfig) (savedKeys, error) {
	fresh := savedKeys{Version: keysVersion, IsMatched: config.hasFiles(), Keys: map[string]*keyState{}}
	if directory == nil {
		return fresh, nil
	}
	path := directory.GetPath(keysFileName)
	saved, err := statedir.ReadJSON[savedKeys](path, keysVersion)
	switch {
	case errors.Is(err, fs.ErrNotExist), err == nil && config.hasFiles() && !saved.IsMatched:
		return fresh, nil
	case err != nil:
		return fresh, err
	case saved.Keys == nil:
		return fresh, fmt.Errorf("%s is damaged: it has no keys", path)
	}
	saved.IsMatched = config.hasFiles()
	return *saved, nil
}

// saveKeys writes nothing after a failure to emit entries, so that the next run
// emits them.
func (f *keyFollower) saveKeys(directory *statedir.Directory) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.savedAt = time.Now()
	if directory == nil || f.emitErr != nil {
		return f.emitErr
	}
	return statedir.WriteJSON(directory, keysFileName, &f.state)
}
