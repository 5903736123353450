# One party's list of proposals crashed every reader

Status: fixed. Rank 1.

**Found by** a model that tested the readers of the public log beside lying parties.

**How it showed.** After a party had moved in epoch 1, one party answered `/proposals/<size>` with the index 2^64 - 1. A reader with a policy of epoch 0 panicked whenever it asked that party first: 11 to 19 times in 90 commands, `bank accept` included.

**Cause.** The search for who has moved takes one party's unverified indexes. `fetchRun` added 1 to the index, got a count of 0, and returned an empty run without an error. Its caller read the last element.

**Fix.** `fetchRun` refuses an index outside the checkpoint as an invalid response, so the reader asks the next party. It costs nothing.
The same mistake was sought in all 21 routes that a reader requests. One other unverified number had an effect, in [the starts of a chain's pages](auditor-false-chain-starts-throttle-monitor.md).

**Test.** `TestNoExtremeNumberCrashesAReader` puts ten extreme values in place of the numbers of each route, at all seven parties, and calls each kind of read. `FuzzResponses` does the same with arbitrary bytes. Both also fail on a wrong result.
The original reproduction was rerun with `--receipts-only`, which `reconcile` now requires without `--expected`.

The script that showed the bug lacks `--receipts-only` and `--no-other-banks`, which are now required. A copy with both passes.
