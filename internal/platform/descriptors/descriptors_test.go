package descriptors

import (
	"syscall"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestSocketLimitsLeaveDescriptorsForFilesAndPeers(t *testing.T) {
	var original syscall.Rlimit
	assert.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	defer func() { assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	for _, limit := range []uint64{1024, 4096, 16384, 65536} {
		limit = min(limit, original.Max)
		assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: original.Max}))
		socketCount := GetSubmitterSocketLimit() + GetPublicConnectionLimit(1<<20) + GetHandshakeLimit(512)
		if socketCount < int(limit)/2 || socketCount > int(limit)*3/4 {
			t.Errorf("sockets may take %d of %d descriptors, expected a half to three quarters", socketCount, limit)
		}
	}
}
