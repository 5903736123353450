# Replacing all disks in turn destroyed acknowledged messages

Status: fixed. Rank 1.

**Found by** a model that tested the operators' procedures. It replaced the disks in groups on 100 Mbit/s links, and waited each time for seven parties that were `ready` and `rejoined`, as the runbook said.

**Symptom.** About 2,000 of 4,700 blocks were at no party afterwards, and their lookups got `archived`. The audit still passed. In two runs the last party also stayed at height 0, asking for blocks that nobody had.

**Cause.** After a snapshot sync a party signs at once and fetches the old blocks for hours or days. No signal included that fetch, so the next operator could delete the last copy.

**Fix.** A report has `complete`: ready, rejoined, no damaged range, and no missing block that is not archived. `custody status` says whether planned work may start, an alert follows `custody_storage_complete`, and
the runbook waits for it before each step that deletes a store. `ready`, `rejoined` and `can_sign` are unchanged.

Archived blocks must not hold the signal back for ever. So a replica that gets a block from no peer asks them for their archived heights, and records the third-highest, which two liars cannot raise. It passes that height on
to later newcomers. The fetch now proceeds in ranges that are aligned with segments, or it would stop up to 1,023 blocks above that height.

The same mistake was in `store archive`. It passed over unfetched blocks unconditionally, so a routine run during the fetch ended it, and would have made the party look complete. It now needs the same evidence, or `--skip-damaged`.

A replica also takes a snapshot if four peers lack a block that it needs.

**Options.** Holding back `rejoined` would count a working party as faulty for days. `missing_block_count` of 0 never comes once the others have archived. Deciding in `custody status` from the reports
needs no wire change, but leaves the alert and an offline `archive` without the answer.

**Left.** The SDK still answers `archived` whenever no party supplies a logged message. It sees only that the messages are absent, and the action is the same: send the request again.

**Cost.** Two fields on the store lane, and version 2 of `progress`. Planned work after a lost disk waits for the whole fetch.

**Tests.** `TestStoreIsCompleteOnlyWithAllBlocks`, `TestArchiveWaitsForBlocksThatPeersHaveNotArchived`, `TestTwoPeersCannotRaiseArchivedHeight`, `TestSnapshotIsTakenIfPeersLackTheBlocks`,
`TestPlannedWorkWaitsForOldMessages`, and on real processes `TestLongHistory`.

**Later.** `TestDeletionPassesOnlyBlocksThatPeersHaveArchived` has replaced the second test, which went with `store archive`.
