package main

import "os"

// ballastSize adds at most this much to the resident memory.
const ballastSize = 128 << 20

// benchGCPercent trades the load generator's memory for CPU time, which it shares
// with a local cluster. At high rates its stacks are far larger than a ballast.
const benchGCPercent = 400

// allocateBallast returns memory that is never touched or scanned, but that
// delays garbage collection while the caller keeps it alive. With one goroutine
// for each call, every collection scans thousands of stacks, however small the
// heap. Unlike a higher GOGC, a ballast does not multiply the peak of a large heap.
func allocateBallast() []byte {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return nil
	}
	return make([]byte, ballastSize)
}
