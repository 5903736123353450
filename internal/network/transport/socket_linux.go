package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRetransmissionTimeoutMS is the lowest value that Linux accepts.
const maxRetransmissionTimeoutMS = 1000

// accessDescriptor does nothing if the socket is closed.
func (s *socket) accessDescriptor(access func(descriptor int)) {
	if s.rawConn != nil {
		_ = s.rawConn.Control(func(descriptor uintptr) { access(int(descriptor)) })
	}
}

// congestionStateRecovery is TCP_CA_Recovery. Only TCP_CA_Loss is higher.
const congestionStateRecovery = 3

// setOptions makes TCP resume soon after a short outage, and selects BBR, which
// does not slow down on random loss. The kernel may refuse each; none is required.
func (s *socket) setOptions() {
	s.accessDescriptor(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxRetransmissionTimeoutMS)
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
}

// getSendState returns the zero value if the socket is closed. It precedes each write to a stripe, so like
// directConn it does not tell the Go scheduler of its system call, as unix.GetsockoptTCPInfo would.
func (s *socket) getSendState() (state sendState) {
	s.accessDescriptor(func(descriptor int) {
		info, size := unix.TCPInfo{}, uint32(unix.SizeofTCPInfo)
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			state = sendState{
				minRoundTrip:      time.Duration(info.Min_rtt) * time.Microsecond,
				freeWindow:        (int(info.Snd_cwnd)-int(info.Unacked))*int(info.Snd_mss) - int(info.Notsent_bytes),
				segmentSize:       int(info.Snd_mss),
				unsentBytes:       int(info.Notsent_bytes),
				acknowledgedBytes: info.Bytes_acked,
				isRetransmitting:  info.Ca_state >= congestionStateRecovery,
				isClosedByPeer:    info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE,
			}
		}
	})
	return state
}
