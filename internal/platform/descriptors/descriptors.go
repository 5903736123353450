// Package descriptors sizes connection limits by the process's file descriptor limit.
package descriptors

import "syscall"

// reservedCount keeps descriptors for files and for connections to the parties.
const reservedCount = 128

// peerSocketCount covers a replica's connections to its peers, its handshakes and its anonymous clients.
const peerSocketCount = 1024

// GetConnectionLimit returns maxCount, or less if the descriptor limit requires it.
func GetConnectionLimit(maxCount int) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return maxCount
	}
	return max(int(min(limit.Cur, uint64(maxCount+reservedCount)))-reservedCount, 1)
}

// GetPublicConnectionLimit is GetConnectionLimit for anonymous readers. They get
// a quarter of the descriptors, because a replica stops if it cannot open a file.
func GetPublicConnectionLimit(maxCount int) int { return max(GetConnectionLimit(4*maxCount)/4, 1) }

// GetSubmitterSocketLimit returns the number of sockets that a replica may hold for all submitters.
// With the readers' quarter and peerSocketCount, that leaves a quarter of the descriptors for files.
func GetSubmitterSocketLimit() int {
	count := GetConnectionLimit(1 << 20)
	return max(count/2-peerSocketCount, count/4, 1)
}

// GetHandshakeLimit is GetConnectionLimit for handshakes in progress, which get an eighth of the descriptors.
func GetHandshakeLimit(maxCount int) int { return max(GetConnectionLimit(8*maxCount)/8, 1) }
