//go:build !linux

package durable

import "os"

func syncDeviceData(file *os.File) error { return file.Sync() }

// DropCache has an effect only on Linux.
func DropCache(*os.File, int64) error { return nil }

// DisableReadahead does nothing on this system.
func DisableReadahead(*os.File) error { return nil }

// Prefetch does nothing on this system.
func Prefetch(*os.File, int64, int64) error { return nil }
