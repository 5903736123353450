package main

import (
	"strings"
	"syscall"
	"unsafe"
)

// The runtime exits with 2, the code of a negativeResult, if it fails before abortOnCrash is
// called: under a small RLIMIT_AS, with a malformed GOMEMLIMIT, or after an early SIGQUIT.
// Its hook for output is the only code of this program that it calls before such an exit.

// runtimeWriteHook has a static initializer, so it is set before the runtime starts.
//
//go:linkname runtimeWriteHook runtime.overrideWrite
var runtimeWriteHook = writeStartupOutput

// hasStartupFailed is true once the runtime has begun the line that names a fatal error.
var hasStartupFailed bool

// writeStartupOutput writes the runtime's output, and exits with 1 after the line that names a
// fatal error. It can run before the heap exists and in a signal handler, so it must not allocate.
//
//go:nosplit
//go:norace
func writeStartupOutput(descriptor uintptr, data unsafe.Pointer, size int32) int32 {
	writtenSize, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, descriptor, uintptr(data), uintptr(size))
	text := unsafe.String((*byte)(data), size)
	for _, prefix := range [...]string{"fatal error: ", "panic: ", "SIG", "runtime: mmap: "} {
		if strings.HasPrefix(text, prefix) {
			hasStartupFailed = true
		}
	}
	if hasStartupFailed && strings.HasSuffix(text, "\n") {
		syscall.Exit(1)
	}
	if errno != 0 {
		return -int32(errno)
	}
	return int32(writtenSize)
}

// removeStartupHook gives later crashes their stack traces.
func removeStartupHook() { runtimeWriteHook = nil }
