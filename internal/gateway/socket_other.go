//go:build !linux

package gateway

import "syscall"

func limitUnsentBytes(string, string, syscall.RawConn) error { return nil }
