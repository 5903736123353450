// Package locked keeps secrets out of swap and core dumps.
package locked

import (
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ErrLockMemory stops the signer, which never falls back to swappable memory.
var ErrLockMemory = errors.New("cannot lock memory (RLIMIT_MEMLOCK must be at least 8 MiB)")

// Array is outside the Go heap, so that the runtime never copies it.
// It is locked against swap and excluded from core dumps.
type Array[T any] struct {
	Values  []T
	mapping []byte
}

// Allocate returns count zero values. T must contain no pointers.
func Allocate[T any](count int) (*Array[T], error) {
	size := count * int(unsafe.Sizeof(*new(T)))
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("%w: map %d bytes: %w", ErrLockMemory, size, err)
	}
	if err := errors.Join(unix.Mlock(mapping), excludeFromDumps(mapping)); err != nil {
		_ = unix.Munmap(mapping)
		return nil, fmt.Errorf("%w: lock %d bytes: %w", ErrLockMemory, size, err)
	}
	return &Array[T]{unsafe.Slice((*T)(unsafe.Pointer(&mapping[0])), count), mapping}, nil
}

// Release zeroes and unmaps the array.
func (a *Array[T]) Release() {
	clear(a.mapping)
	_ = unix.Munmap(a.mapping) // It fails only for a range that is not mapped.
	*a = Array[T]{}
}

// DisableCoreDumps applies to the whole process.
func DisableCoreDumps() error {
	return errors.Join(unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}), clearDumpableFlag())
}
