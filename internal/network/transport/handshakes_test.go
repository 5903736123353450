package transport

import (
	"fmt"
	"net/netip"
	"syscall"
	"testing"

	"github.com/purlane/custody/internal/platform/descriptors"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

func TestClientsWithinTheSocketBudgetCanRedialTogether(t *testing.T) {
	var original syscall.Rlimit
	assert.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	defer func() { assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: min(1024, original.Max), Max: original.Max}))
	suite.ExpectFailure(t, suite.KnownBug{Name: "redials-exceed-handshake-table"}, func() error {
		table, clientCount := handshakeTable{counts: make(map[netip.Prefix]int)}, descriptors.GetSubmitterSocketLimit()
		for range clientCount {
			table.addConnection(&remoteConn{address: netip.MustParseAddr("192.0.2.1")})
		}
		if len(table.pending) < clientCount {
			return fmt.Errorf("%d of %d simultaneous handshakes were evicted, expected none", clientCount-len(table.pending), clientCount)
		}
		return nil
	})
}
