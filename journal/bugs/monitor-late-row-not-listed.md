# Entries that a later row contradicted were never listed as unknown

Status: fixed. Rank 2.

**Found by** a model that tested the monitor on real processes.

**How it showed.** Twenty payouts were known by their IDs, and rows with other amounts appeared later. The alert counted 20 and named 5. No output identified the rest.

**Cause.** The [later comparison](monitor-id-acceptance-final.md) had only the ID and index, so it emitted no entry.

**Fix.** The monitor keeps the whole entry, and lists it again as unknown.

**Cost.** Each of those up to 100,000 records in `keys.json` also has a time, a submitter and a commitment.

**Test.** `TestPayoutKnownByItsIDIsComparedWithALaterRow` in `internal/verify/monitor`; its new assertion failed before the fix.
