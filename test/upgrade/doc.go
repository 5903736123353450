// Package upgrade runs real clusters that mix the last release with this source. The
// release is built from the repository's history; see cluster.GetReleaseProgram.
//
// TestRollingUpgrade takes a cluster under load through a whole upgrade, and
// BenchmarkRollingUpgrade measures the same steps at the peak rate.
package upgrade
