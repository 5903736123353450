package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// directConn reads and writes a nonblocking socket without telling the Go scheduler.
// Otherwise each call wakes the runtime's monitor thread, which then polls every
// 20 µs and hands the processor of any slower call to another thread.
type directConn struct {
	net.Conn
	rawConn syscall.RawConn
}

func newDirectConn(conn net.Conn, rawConn syscall.RawConn) net.Conn {
	return &directConn{conn, rawConn}
}

// transferBytes calls read(2) or write(2). size is 0 unless errno is 0.
func transferBytes(trap, descriptor uintptr, data []byte) (size int, errno syscall.Errno) {
	for {
		result, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
		if errno == 0 {
			return int(result), 0
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (c *directConn) Read(buffer []byte) (size int, err error) {
	var errno syscall.Errno
	err = c.rawConn.Read(func(descriptor uintptr) bool {
		size, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
	case errno != 0:
		err = os.NewSyscallError("read", errno)
	case size == 0 && len(buffer) > 0:
		err = io.EOF
	}
	return size, err
}

func (c *directConn) Write(data []byte) (writtenBytes int, err error) {
	var errno syscall.Errno
	err = c.rawConn.Write(func(descriptor uintptr) bool {
		for errno = 0; writtenBytes < len(data) && errno == 0; {
			var size int
			size, errno = transferBytes(syscall.SYS_WRITE, descriptor, data[writtenBytes:])
			writtenBytes += size
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return writtenBytes, err
}
