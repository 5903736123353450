package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/replica/storage"
)

// CheckUser fails if this process runs as root and another user owns the store, or its nearest ancestor
// if it does not exist yet. That user's replica could not open the files that this process would create.
func CheckUser(configuration *config.Replica) error {
	directory := storage.GetDirectory(configuration.DataDirectory)
	info, err := os.Stat(directory)
	for errors.Is(err, fs.ErrNotExist) && directory != filepath.Dir(directory) {
		directory = filepath.Dir(directory)
		info, err = os.Stat(directory)
	}
	if err != nil {
		return err
	}
	if ownerID := info.Sys().(*syscall.Stat_t).Uid; os.Geteuid() == 0 && ownerID != 0 {
		return fmt.Errorf("%s belongs to user %d, who could not open files that root writes there; run this command with `sudo -u '#%[2]d'`", directory, ownerID)
	}
	return nil
}
