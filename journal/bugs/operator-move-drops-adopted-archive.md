# A move dropped an adopted archive, and the party stayed complete

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** Each party had adopted the directory of an earlier release's `store archive`. `setup restore` then wrote a configuration without `[archive]`, `custody status` permitted planned work, and the old machine was wiped. After seven moves, a message had no copy.

**Cause.** Blocks that the old command had moved were exempt from completeness, and the exemption ended only when the replica deleted a segment itself.

**Fix.** [Completeness is computed from evidence](../completeness-from-evidence.md). Any block below the archived height needs a verified object, and without an archive the state is `unconfigured`. The runbook's move now takes the archive along.

A party that has used the old command is incomplete until it adopts that directory or fetches the blocks. That blocks no restart or upgrade.

**Test.** `TestBlocksMovedOfflineCountOnlyInVerifiedArchive` and `TestCompletenessMatchesModelOfCopies`.
