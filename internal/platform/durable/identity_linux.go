package durable

import (
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"
)

// readFileIdentity returns the inode number and creation time of file. A rename, a change of
// owner and a reboot keep both, and no copy gets both. The device number can change at a reboot.
func readFileIdentity(file *os.File) ([]byte, error) {
	var status unix.Statx_t
	err := controlFile(file, "statx", func(descriptor int) error {
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status)
	})
	identity := binary.BigEndian.AppendUint64(nil, status.Ino)
	identity = binary.BigEndian.AppendUint64(identity, uint64(status.Btime.Sec))
	return binary.BigEndian.AppendUint32(identity, status.Btime.Nsec), err
}
