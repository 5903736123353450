package admission

import (
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// getQueueTime returns the time since conn was established or last received data, or 0 if that is unknown.
// It is infinite if the caller has closed conn.
func getQueueTime(conn net.Conn) (queueTime time.Duration) {
	socket, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return 0
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			queueTime = time.Duration(info.Last_data_recv) * time.Millisecond
			if info.State != unix.BPF_TCP_ESTABLISHED {
				queueTime = math.MaxInt64
			}
		}
	})
	return queueTime
}
