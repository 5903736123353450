package locked

import "golang.org/x/sys/unix"

func excludeFromDumps(mapping []byte) error { return unix.Madvise(mapping, unix.MADV_DONTDUMP) }

// clearDumpableFlag also stops dumps to a pipe, which ignore RLIMIT_CORE, and
// ptrace by unprivileged processes of the same user.
func clearDumpableFlag() error { return unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) }
