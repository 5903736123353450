package descriptors

import (
	"strings"
	"syscall"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func setLimit(t *testing.T, limit int) {
	var original syscall.Rlimit
	assert.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	t.Cleanup(func() { assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) })
	assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: min(uint64(limit), original.Max), Max: original.Max}))
}

func TestSocketLimitsLeaveDescriptorsForFilesAndPeers(t *testing.T) {
	const minClientCount, minFreeCount = 400, 1536
	for _, limit := range []int{MinReplicaLimit, 4095, 16384, 65536} {
		setLimit(t, limit)
		assert.RequireNoError(t, CheckReplicaLimit())
		clientCount := GetReplicaConnectionLimit()
		if freeCount := getLimit() - 2*clientCount - HandshakeLimit; clientCount < minClientCount || freeCount < minFreeCount {
			t.Errorf("%d descriptors admit %d clients and leave %d, expected at least %d and %d", getLimit(), clientCount, freeCount, minClientCount, minFreeCount)
		}
	}
}

func TestReplicaNeedsTheMinimumLimit(t *testing.T) {
	setLimit(t, MinReplicaLimit-1)
	if err := CheckReplicaLimit(); err == nil || !strings.Contains(err.Error(), "is 3999, expected at least 4000") {
		t.Errorf("got the error %v, expected one with both limits", err)
	}
}
