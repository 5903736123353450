// Package upgrade runs real clusters that mix one of the last two releases with this source. The
// release is built from the repository's history; see cluster.GetProgramOfCommit.
//
// TestRollingUpgrade takes a cluster under load through a whole upgrade, and
// BenchmarkRollingUpgrade measures the same steps at the peak rate.
package upgrade
