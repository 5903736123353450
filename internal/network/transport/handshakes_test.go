package transport

import (
	"net/netip"
	"syscall"
	"testing"

	"github.com/purlane/custody/internal/platform/descriptors"
	"github.com/purlane/custody/test/assert"
)

func TestClientsWithinTheSocketBudgetCanRedialTogether(t *testing.T) {
	var original syscall.Rlimit
	assert.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	defer func() { assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptors.MinReplicaLimit, Max: original.Max}))
	table, clientCount := handshakeTable{counts: make(map[netip.Prefix]int)}, descriptors.GetReplicaConnectionLimit()
	for range clientCount {
		table.addConnection(&remoteConn{address: netip.MustParseAddr("192.0.2.1")})
	}
	if len(table.pending) < clientCount {
		t.Errorf("%d of %d simultaneous handshakes were evicted, expected none", clientCount-len(table.pending), clientCount)
	}
}
