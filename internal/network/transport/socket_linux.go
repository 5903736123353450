package transport

import (
	"time"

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

// limitRetransmissionBackoff makes TCP resume soon after a short outage. On a
// kernel without these options, idleTimeout bounds the delay.
func (s *socket) limitRetransmissionBackoff() {
	s.accessDescriptor(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxRetransmissionTimeoutMS)
		if Experiment.UsesBBR {
			_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		}
	})
}

// getSendState returns the zero value if the socket is closed.
func (s *socket) getSendState() (state sendState) {
	s.accessDescriptor(func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			window := int(info.Snd_cwnd)
			if Experiment.Restart && int64(info.Last_data_sent)*1000 > int64(info.Rto) {
				window = min(window, 10)
			}
			if Experiment.Cap > 0 {
				window = min(window, Experiment.Cap)
			}
			window *= int(info.Snd_mss)
			if Experiment.Rwnd {
				window = min(window, int(info.Snd_wnd))
			}
			state = sendState{
				minRoundTrip:      time.Duration(info.Min_rtt) * time.Microsecond,
				freeWindow:        window - int(info.Unacked)*int(info.Snd_mss) - int(info.Notsent_bytes),
				unsentBytes:       int(info.Notsent_bytes),
				acknowledgedBytes: info.Bytes_acked,
			}
		}
	})
	return state
}
