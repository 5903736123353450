//go:build !linux

package locked

// Outside Linux, RLIMIT_CORE is the only protection against core dumps.

func excludeFromDumps([]byte) error { return nil }

func clearDumpableFlag() error { return nil }
