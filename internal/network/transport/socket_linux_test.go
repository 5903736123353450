package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/purlane/custody/test/assert"
)

func TestSendStateMatchesTCPInfo(t *testing.T) {
	listener := assert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	// The socket is idle after its handshake, so its state is constant.
	idle := newSocket(assert.RequireValue(net.Dial("tcp", listener.Addr().String())))
	var info *unix.TCPInfo
	idle.accessDescriptor(func(descriptor int) {
		info = assert.RequireValue(unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO))
	})
	expected := sendState{
		minRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond, freeWindow: int(info.Snd_cwnd) * int(info.Snd_mss),
		segmentSize: int(info.Snd_mss), acknowledgedBytes: info.Bytes_acked,
	}
	if actual := idle.getSendState(); actual != expected || actual.segmentSize == 0 {
		t.Errorf("the send state is %+v, expected %+v with a positive segmentSize", actual, expected)
	}
	assert.RequireNoError(t, idle.Close())
	if actual := idle.getSendState(); actual != (sendState{}) {
		t.Errorf("the send state of a closed socket is %+v, expected the zero value", actual)
	}
}
