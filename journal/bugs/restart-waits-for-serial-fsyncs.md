# A restart waited for about 30 fsyncs in series

Status: fixed. Rank 2.

**Found by** a model that restarted a party whose fsyncs took 200 ms.

**How it showed.** The party needed about 7 s until it voted.

**Cause.** A start makes durable whatever a killed process has left in the page cache. It did so one file and one directory at a time. The table has the fsyncs in series before the first query, from `strace` with three segments in the spool.

| Step | Before | Now | Why the rest stays |
|---|--:|--:|---|
| the chain | 2 | 1 | |
| the levels of the log | 2 for each of 3 | 1 | |
| the manifest of the ID index | 2 | 2 | Its content must be durable before its name, and that before unused runs are deleted. |
| the spool | 3 for each of 3, and 2 for a new segment | 2 | A new segment is an atomic replacement too. |
| the vote log | 3 | 1 | |
| the bound of the cosignatures' time | 3 | 1 | |
| the compaction of the vote log | 3 | 3 | It is the ordinary write of the first votes. |
| total | 30 | 11 | |

**Fix.** No file or name is used before its fsync, as before.

- An existing file and its directory are synced at once, and so are the levels of the log and the segments of the spool. A spool of over 32 MiB takes one more fsync for each further 32 MiB.
- A record log without a torn tail is synced once. It is read from the device after that fsync, so a second one covered nothing new.

These are milliseconds from the start of the process, at 2,000 payouts/s on five cores of a host whose load average was 120 to 145. Each cell has the three restarts of one run, and the builds alternated.

| Disks with fsyncs of 200 ms | Build | The signer is connected | The party votes |
|---|---|---|---|
| the restarted one | old | 5,348, 5,802, 6,812 | 7,047, 7,557, 8,506 |
| the restarted one | new | 2,078, 1,871, 2,274 | 3,939, 3,661, 4,349 |
| all seven | old | 5,129, 5,765, 6,890 | 8,440, 8,960, 10,162 |
| all seven | new | 1,841, 1,863, 2,289 | 5,182, 5,083, 5,557 |

The remaining 2 to 3 s are the query, the catch-up and the abstention, whose steps each wait for fsyncs of the vote log. They belong to the resume rule, which I did not change.

**Tests.** `TestOpenedRecordLogIsDurableAfterOneSyncInSeries`, `TestOpenSyncsItsSegmentsConcurrently` and `TestOpenWaitsForFourSyncsInSeries` count the fsyncs in virtual time. The first also cuts the power.
