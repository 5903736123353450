# Why the monitor's verdict is not a function of append-only facts

## Problem

The monitor moves a payout among `Pending`, `Unknown`, `Uncompared` and `ContradictedIDs`. Of the 30 `monitor-*` bug reports, eight concern
those moves. Most of the others concern parsing, pipes and epochs, which another store would not change. `Uncompared` also keeps only the newest 100,000 payouts.

The proposal was to store each entry, expected row and receipt in bbolt by its request ID, and never to remove one. A verdict would be a
function of those facts and the time, whatever their order. The code should get shorter. I rejected it, and the monitor is unchanged.

## The order of the facts decides the correct verdict

These two histories have the same facts:

| History | Meaning | Correct verdict |
|---|---|---|
| The ID is listed, the payout is logged, and the ID is removed. | The next export has replaced the file. | known |
| The ID is listed, the ID is removed, and the payout is logged. | The merchant withdrew the payout, and it was signed anyway. | unknown |

The same holds for a removed row, and for a row whose amount is corrected. A function of the set of facts gives both histories one verdict,
so it either misses a theft or raises an alert after each export. The present code distinguishes them.

To check this, I made `mergeRecords` keep every line that it had ever read, with the latest row of an ID taking precedence. The monitor then
accepted the payouts of a removed ID and of a removed row. **Every earlier test of the package still passed.**
`TestWithdrawnLineMakesNoLaterPayoutKnown` is new, and fails with that change.

If the files only grow, the order should not matter, and it does not. `TestVerdictOfGrowingFilesIsIndependentOfOrderAndRestarts` shuffles
the entries, IDs, rows and receipts of twelve payouts, with random passes and restarts and no grace period. It passes on the present code, and
two of its five seeds fail if a restart loses `Uncompared`.

## Cost

The runs alternated three times on two cores of a busy host, with ext4. Request IDs had 36 bytes in random order. The present code ran from
`matchNewEntries` on, with its files already parsed. The bbolt 1.4.3 case is a lower bound and not a monitor: it stored one record of 126 bytes
for each payout in transactions of 10,000, without checksums. Neither program is committed.

| Design | Payouts | Match and store | Later pass with a save; for bbolt, a scan | State on disk |
|---|--:|--:|--:|--:|
| Present, each payout has a row | 10 | 1.1, 1.3, 0.9 ms | 2.0, 2.0, 1.7 ms | 487 B |
| | 1,000,000 | 1.2, 1.1, 1.3 s | 2.8, 2.5, 2.8 ms | 487 B |
| Present, both files, each payout has only an ID | 10 | 1.4, 1.8, 1.0 ms | 2.2, 2.6, 2.0 ms | 3.3 KB |
| | 1,000,000 | 2.7, 2.6, 2.1 s | 366, 322, 325 ms | 28 MB, at the cap |
| bbolt | 10 | 1.1, 1.2, 0.8 ms | under 0.1 ms | 29 KB |
| | 1,000,000 | 21.2, 18.3, 20.1 s | 66, 72, 75 ms | 319 MB |

The facts would grow by 319 bytes a payout without a bound, which is 2.8 GB a day at 100 payouts a second. They win only in the pass of a
monitor whose `Uncompared` is full.

bbolt has no checksum over its data. After one flipped bit in a key, `Tx.Check` reported nothing and the record was not found. Today a flipped bit in the state stops the monitor.

## Other options, not built

| Option | Why not |
|---|---|
| Also store when each line appears and disappears. | This is correct, but the order is then part of the facts, and the verdict replays today's transitions. The disk cost stays. |
| Store only what the files say after an entry is read, and drop a record once its verdict is final. | This is correct, and replaces the four collections with one. Without a cap it needs an index on disk, with checksums and a buffer for a full or blocked disk. With the migration I estimate more lines than the 475 of `matching.go`, `conversion.go` and `keystore.go`. |

The second option is the one to build if the cap must go.

## What the present design still costs

Both cases need `--expected` together with `--expected-ids`, and a payout whose row appears after its ID has made it known.

- After 100,000 newer payouts of that kind, the row may not be compared. The reference documents this.
- If the receipt has left the receipts file by then, the monitor reports the payout as unknown, although it once read a matching receipt. I reproduced this. It was [fixed later](bugs/late-row-after-removed-receipt.md).
