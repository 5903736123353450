// Package descriptors sizes connection limits by the process's file descriptor limit.
package descriptors

import "syscall"

// reservedCount keeps descriptors for files and for connections to the parties.
const reservedCount = 128

// GetConnectionLimit returns maxCount, or less if the descriptor limit requires it.
func GetConnectionLimit(maxCount int) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return maxCount
	}
	return max(int(min(limit.Cur, uint64(maxCount+reservedCount)))-reservedCount, 1)
}
