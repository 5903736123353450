// Package stacktest lets tests read what a call has left on the stack.
package stacktest

import "unsafe"

// inspectedStack receives the stack below the frame of CaptureStack.
var inspectedStack [16 << 10]byte

//go:noinline
func zeroStackDeeply(depth int) byte {
	var frame [len(inspectedStack) / 2]byte
	frame[depth] = 0
	if depth > 0 {
		frame[depth] = zeroStackDeeply(depth - 1)
	}
	return frame[depth/2]
}

// CaptureStack calls runOperation, and returns a copy of the stack that it used,
// which is valid until the next call. The garbage collector must be off.
//
//go:noinline
//go:nocheckptr
//go:norace
func CaptureStack(runOperation func()) []byte {
	var marker byte
	zeroStackDeeply(4)
	runOperation()
	for i := range inspectedStack {
		inspectedStack[len(inspectedStack)-1-i] = *(*byte)(unsafe.Add(unsafe.Pointer(&marker), -i))
	}
	return inspectedStack[:]
}
