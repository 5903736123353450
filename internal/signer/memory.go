package signer

import (
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// errLockMemory stops the signer, which never falls back to swappable memory.
var errLockMemory = errors.New("cannot lock memory (RLIMIT_MEMLOCK must be at least 8 MiB)")

// locked is an array outside the Go heap, so that the runtime never copies it.
// It is locked against swap and excluded from core dumps.
type locked[T any] struct {
	values  []T
	mapping []byte
}

// allocateLocked returns count zero values. T must contain no pointers.
func allocateLocked[T any](count int) (*locked[T], error) {
	size := count * int(unsafe.Sizeof(*new(T)))
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("%w: map %d bytes: %w", errLockMemory, size, err)
	}
	if err := errors.Join(unix.Mlock(mapping), excludeFromDumps(mapping)); err != nil {
		_ = unix.Munmap(mapping)
		return nil, fmt.Errorf("%w: lock %d bytes: %w", errLockMemory, size, err)
	}
	return &locked[T]{unsafe.Slice((*T)(unsafe.Pointer(&mapping[0])), count), mapping}, nil
}

// release zeroes and unmaps the array.
func (l *locked[T]) release() {
	clear(l.mapping)
	_ = unix.Munmap(l.mapping) // It fails only for a range that is not mapped.
	*l = locked[T]{}
}

func disableCoreDumps() error {
	return errors.Join(unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}), clearDumpableFlag())
}
