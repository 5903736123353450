# The gateway's tests failed under the race detector

Status: fixed. Rank 2.

**Found by** a model that ran the package with `-race`, where 2 of 5 runs failed.

**How it showed.** `TestLargeHeadersCountTowardsTheMemoryLimit` reported a race in 1 of 50 runs beside a load average of about 200. Five whole runs of the package on two CPUs showed none.

**Cause.** `reserveBytes` read the budget's limit before it took the mutex, under which the tests lower it. A gateway never changes that limit.

**Fix.** It reads the limit under the mutex. That test then passed 50 of 50 runs, and the whole package 8 of 8. We found no other cause.

**Cost.** CI runs the package with the race detector, without four tests of sizes. That took 52 s beside the same load, of which 40 s were CPU time. The whole package took 117 s.

**Test.** The package's tests, with `-race`.
