# An overload of writes delayed the same client's lookups by 7 s, and then refused them

Status: fixed. Rank 2.

**Found by** a model that tested the gateway's limits on real processes.

**How it showed.** One gateway got 16,000 messages of 1 KiB and 300 lookups a second, at 30 ms and 100 Mbit/s. Of 8,700 lookups, 5,417 to 6,166 were refused or took over 3 s in three runs. Through a second gateway none was.

**Cause.** Beside writes that fill the grant, reads had [1/128 of it](payouts-starve-lookups.md), under 100 lookups a second. An overload needs a queue that has grown by the whole grant, so the reads expired first.

**Fix.** Reads get an eighth of the grant while those of one second cost no more than that. A flood keeps 1/128, so it displaces no more payouts than before.
The rate decides, and not the state of the queue: a share that shrank with each refusal would keep a moderate load overloaded for ever.
A flood that writes confine is overloaded once a read has waited for 1.2 s at saturated parties, or else for 2 s.

**What lost.** A fixed share of 1/16 was not tried, because `TestWritesThatFillTheGrantDoNotStarveReads` forbids a flood that much, and it cost payouts on slow links before.
The first version of that rule refused 108 calls of a stall's backlog, which `TestStallCausesNoRefusalOfReads` now shows.

**Results.** No lookup was refused or took over 3 s in three runs. The worst p99 of 6 s was 1.9, 2.3 and 2.5 s, which is above the 0.43 s of a second gateway, and was not traced.
The batches got 169,000 to 186,000 receipts, against 174,000 to 221,000, on a busy machine.

**A regression.** A tester then stalled the cluster twice for 2 s at 10,000 payouts and 1,200 lookups a second, and over 5,000 lookups were refused. The stall's backlog had counted as a flood beside confining writes.
The early refusal now needs an overload of the writes, and that case has no refusal (`TestShortStallCausesNoRefusalOfManyReads`). Writers in a closed loop have no overload, so [excess lookups beside them still wait](lookups-wait-beside-steady-writes.md).
Nearer to the capacity, [lookups are still refused after a stall](stall-near-capacity-refuses-lookups.md).

**Cost.** Just above the limit of the rate, fewer lookups are answered than just below it.

**Tests.** `TestOverloadOfWritesNeitherRefusesNorDelaysModerateReads`, `TestExcessReadsBesideAnOverloadOfWritesAreRefusedInTime` and `TestModerateReadsAreServedAfterTheirOwnOverload` failed without the fix.
