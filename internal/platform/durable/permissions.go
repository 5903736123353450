package durable

import (
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// aclAttribute holds a file's POSIX access control list on Linux.
	aclAttribute     = "system.posix_acl_access"
	maxAttributeSize = 64 << 10
)

// CopyPermissions gives file the owner, group, access control list and mode of old. Only
// root can set any owner and group, so it writes a failure to warnings and widens no access.
func CopyPermissions(file, old *os.File, warnings io.Writer) error {
	var status unix.Stat_t
	if err := unix.Fstat(int(old.Fd()), &status); err != nil {
		return err
	}
	mode := fs.FileMode(status.Mode).Perm()
	err := file.Chown(-1, int(status.Gid))
	if err == nil {
		err = copyACL(file, old)
	}
	if err != nil {
		mode &^= 0o070
		fmt.Fprintf(warnings, "Warning: group %d loses its access to %s: %v\n", status.Gid, old.Name(), err)
	}
	_ = file.Chmod(mode) // It fails on FAT media, which have no permissions.
	if err := file.Chown(int(status.Uid), -1); err != nil {
		fmt.Fprintf(warnings, "Warning: user %d no longer owns %s: %v\n", status.Uid, old.Name(), err)
	}
	return nil
}

// copyACL also removes the list that file has inherited from its directory, if old has none.
func copyACL(file, old *os.File) error {
	acl := make([]byte, maxAttributeSize)
	if size, err := unix.Fgetxattr(int(old.Fd()), aclAttribute, acl); err == nil {
		return unix.Fsetxattr(int(file.Fd()), aclAttribute, acl[:size], 0)
	}
	if _, err := unix.Fgetxattr(int(file.Fd()), aclAttribute, acl); err == nil {
		return unix.Fremovexattr(int(file.Fd()), aclAttribute)
	}
	return nil
}
