# Invented acknowledgements still took a tenth of a core

Status: fixed. Rank 2.

**Found by** a model that reran the case of [the earlier bug](protocol-acknowledgement-scan.md) on a busy machine.

**How it showed.** With two faulty parties, p99 at 500 payouts/s was 2.3 to 4.2 s on two cores, and 1.7 to 2.3 s on four. No payout failed. The scans took 39% of a replica's CPU time.

**Cause.** The budget assumed 100 ns for a visit. A list of 32,768 placeholders exceeds the processor's cache, and the profile shows the time in the first read of each entry.

**Fix.** Each placeholder after the first 4,096 of a scan is charged nine times as much. In four alternating runs on four busy cores, p99 was 139 to 558 ms, against 564 to 1,823 ms before and 364 to 490 ms without the attack.

**Cost.** The fetch of an envelope can start up to 0.53 s later instead of 66 ms, if each of its one or two holders has 32,768 placeholders that are not due.

**Test.** `TestLongListOfPlaceholdersIsScannedTwiceASecond` counted 491,520 visits without the fix.
