// Package descriptors sizes connection limits by the process's file descriptor limit.
// The Go runtime raises the soft limit at the start, so the hard limit is the one that matters.
package descriptors

import (
	"fmt"
	"math"
	"syscall"
)

const (
	// reservedCount keeps descriptors for files and for connections to the parties.
	reservedCount = 128

	// MinReplicaLimit is the limit below which a replica does not start. The lowest hard
	// limit that Linux has by default, 4,096, suffices.
	MinReplicaLimit = 4000
	// HandshakeLimit bounds the sockets, and so the memory, that a replica holds for unauthenticated peers.
	HandshakeLimit = 1024
	// replicaReservedCount adds 1,024 files, and 512 sockets of peers, signers and operators.
	// A replica stops if it cannot open a file, so no client may take these.
	replicaReservedCount = HandshakeLimit + 1024 + 512
)

func getLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// GetConnectionLimit returns maxCount, or less if the descriptor limit requires it.
func GetConnectionLimit(maxCount int) int { return max(min(getLimit()-reservedCount, maxCount), 1) }

// CheckReplicaLimit fails if the descriptor limit is below MinReplicaLimit.
func CheckReplicaLimit() error {
	if limit := getLimit(); limit < MinReplicaLimit {
		return fmt.Errorf("the file descriptor limit is %d, expected at least %d; raise the hard limit, with LimitNOFILE in the systemd unit or with ulimit -Hn", limit, MinReplicaLimit)
	}
	return nil
}

// GetReplicaConnectionLimit returns the number of sockets that a replica may hold for all
// submitters. It may hold as many again for the readers of its public log.
func GetReplicaConnectionLimit() int { return max((getLimit()-replicaReservedCount)/2, 1) }
