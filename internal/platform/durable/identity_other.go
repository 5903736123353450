//go:build !linux

package durable

import (
	"encoding/binary"
	"os"
	"syscall"
)

// readFileIdentity returns the inode number of file.
func readFileIdentity(file *os.File) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return binary.BigEndian.AppendUint64(nil, info.Sys().(*syscall.Stat_t).Ino), nil
}
