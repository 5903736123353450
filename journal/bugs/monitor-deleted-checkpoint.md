# A monitor without `monitor.json` silently forgot its checkpoint

Status: fixed. Rank 2.

**Found by** a model that tested the monitor.

**How it showed.** With `monitor.json` deleted and `keys.json` kept, the monitor started without an accepted checkpoint, against which a fork or rollback would have shown.

**Cause.** A missing file was always taken for a first start.

**Fix.** The monitor stops if `keys.json` has a position in the log, also without `--key`. The mere existence of that file does not show a loss, since a monitor can write it before any party has answered.

**Cost.** To start afresh, delete both files. A directory without `keys.json` still cannot be told from a new one.

**Test.** `TestMissingCheckpointBesideKeysStopsMonitor`, which failed before the fix.
