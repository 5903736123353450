# A party with an empty disk replayed up to 16 GiB before it counted

Status: fixed. Rank 2.

**Found by** a model that tested the system.

**How it showed.** With 33,000 messages of 16 KiB on 100 Mbit/s, the party did not count for 46 s, although its peers offered a recent snapshot.

**Cause.** It measured the distance to a snapshot in entries, and took none that was fewer than 2^20 ahead. Retries and lookups add bytes without any entry.

**Fix.** The replica estimates the bytes up to the snapshot from the proven headers, and from the compression of the envelopes that it has fetched. It takes the snapshot if that saves 96 MiB. The rule for ordinary payouts is unchanged, because a party that was briefly away would otherwise become a joiner: it replays up to 330 MB of them.

The blocks after the newest snapshot are still replayed. Under block version 5, whose schedule of snapshots is frozen, those can hold 32,767 messages of any size. From version 6, each 2 KiB count as a request, which bounds them to about 64 MiB.

The party of the first case now counted after 3.5 s (one run).

**Test.** `TestSnapshotIsTakenOnlyIfItIsFaster` and `TestCatchUpMeasuresTheSizeOfItsReplay`.
