//go:build !linux

package admission

import (
	"net"
	"time"
)

// getQueueTime returns 0, because only Linux reports the age of a connection.
func getQueueTime(net.Conn) time.Duration { return 0 }
