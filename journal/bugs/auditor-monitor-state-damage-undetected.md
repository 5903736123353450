# One flipped bit in the monitor's state removed an alert or its history

Status: fixed. Rank 1.

**Found by** a model that tested the monitor as an auditor.

**How it showed.** With `unknown_count` changed from 1 to 0, a stolen payout raised no alert. With one letter of the name `checkpoint` changed, the monitor started afresh and accepted a smaller log.

**Cause.** The files had no checksum, unknown names were ignored, and `keys.json` named no log. A damaged `latest-policy.txt` was silently skipped as well.

**Fix.** Version 2 of both files has a checksum of the decoded content, and `keys.json` has the log key. The derived policy is now in `monitor.json`, under its checksum. Unknown names are
refused. Version 1 is read with those checks, its counters must match its lists, and each of its claims must have a valid signature.

**Options.** One checksum over the file's bytes would break the documented way to clear an `unconfirmed` alert, which is to delete it in an editor. So each claim has its own, and the layout does not count.
The first test of every bit failed in one of three runs: it had flipped an unused bit before the padding of base64, which changes no content. It now skips that character.

**Cost.** An older monitor cannot read the new files. Each save encodes the state twice. Damage that version 1 already has in a position or an ID stays undetected.

**Test.** `TestEveryFlippedBitInStateStopsMonitor`, `TestDamagedOrForeignReleasedStateStopsMonitor`, `TestUserMayDeleteUnconfirmedCheckpointFromState` and `TestReleasedStateLoadsWhole` in
internal/verify/monitor. The last reads files that 97c0637 wrote on a real cluster.
