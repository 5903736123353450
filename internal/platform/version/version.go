// Package version reports the version of the running binary.
package version

import "runtime/debug"

// release is set by scripts/release with the linker's -X flag.
var release string

// Get returns the release version or, for any other build, the module version
// that the Go toolchain derived from the Git revision.
func Get() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
