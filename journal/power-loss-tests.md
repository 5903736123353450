# A test disk that loses unsynced writes

## Problem

A model review removed the fsync of votes, of the spool, of blocks and of snapshots, sent votes before they were written, and made the
recovery challenge constant. No test failed. The simulation models the host, and SIGKILL keeps the page cache.

## Options

| Option | For | Against |
|---|---|---|
| A file system interface with an implementation in memory | Sees every write, and is deterministic. | Every package must pass it around, and the tests no longer run the real `os` calls, locks and renames. |
| A device mapper target or FUSE | Runs whole processes. | Needs root or a kernel module in CI. |
| Real files, and a hook in the two sync functions | One hook of ten lines. Code that forgets a sync needs no cooperation to be caught. | Sees only the synced and the latest content of a file, not the versions in between. |

I built only the third. The disk keeps each inode's content and each directory's entries as of their last sync. After a power loss it takes
each sector, file length and directory entry from the synced or the current version.

A power loss could have stopped all goroutines at one instant. It is simpler to let every later sync fail: whatever the code then still writes
is just more unsynced data, and the fail-stop paths are tested too.

## What each test catches

Crashing and then looking for a contradiction rarely finds a lost vote, because recovery is designed to survive one. So the test looks at the
moment of sending: each vote's signature must already be in the synced vote log.

| Mutation | Test that fails |
|---|---|
| The vote log is not synced | all three in `ordering/durability_test.go` |
| Votes are sent before they are written | the same |
| The spool is not synced | `TestAcknowledgedEnvelopeSurvivesPowerLoss`, `TestPowerLossUnderLoad...` |
| Blocks are not synced before the cosignature | `TestCosignedBlocksSurvivePowerLoss` |
| A snapshot is written without syncing the chain, the log, or both | `TestRepeatedPowerLoss` |
| The recovery challenge is constant | `TestEachStartHasItsOwnChallenge` |

Each was applied by itself with `go test -overlay`. The unchanged code passed 20 repetitions of the ordering tests with `GOMAXPROCS=2` on a busy machine.

The earlier `TestRepeatedPowerLoss` recorded what it believed the store had synced, so it could not notice a missing sync. It now asks the disk.

## Not covered

The disk works inside one process, so the tests of separate processes still keep the page cache. It does not model a device that lies about a flush,
or a sector that is garbled rather than old or new; the tests of damaged files cover the latter.
