# Keeping the request ID index complete

## Problem

Two flipped bits, one in the newest snapshot and one in the newest run, made a replica log 65,000 old IDs again while it reported `ready`. After the
fallback to an older snapshot the index ended beyond the log. The repair of the run scanned only as far as the log, but kept the run's range, and
`Insert` ignored the replayed pairs as already present. Separately, a snapshot that replaced a forged history kept that history's index, which
then found 3,111 of 4,430 IDs.

Both have one cause: the index assumed that "a log index always yields the same pair", and nothing tied it to a log.

## Options

| Option | Result |
|---|---|
| Drop the runs that end beyond the snapshot | Fixes the first case. But the newest pairs can be merged into the largest runs, and the start then indexes the whole log. |
| Clear the index whenever a snapshot is installed | Fixes the second. A party that was away for 90 s under load would index the whole log. |
| Compare the installed snapshot with the previous one | Fails if the previous ones are damaged too. |
| Record tree heads in the manifest, and truncate by lowering a run's end | Fixes both, and an `ids/` directory of another cluster too. A normal start reads nothing more. Chosen. |

The first three were rejected on paper. Three silent tolerances became errors: a scan that yields fewer entries than its range, an insertion below the
end, and a block in the table that does not extend the snapshot.

## What the seeded test found

`TestIndexIsCompleteAfterDamageCrashesAndSnapshots` cuts the power, installs snapshots and damages up to seven files in each round. Before it had the
power losses, at least ten of its 18 seeds failed on the old code. It also showed two faults that I had not expected from the reports:

- The backfill accepted any stored block with a valid checksum, so forged blocks stayed for ever. It now follows the digests, and continues below the skipped range if they differ.
- A start continued the chain with whatever blocks followed the snapshot's height, forged ones too.

Until the backfill reaches a forged block, a read still returns it. Every consumer checks a message against its commitment and a block against the hash
chain, so this gives no wrong answer. Refusing all blocks below a skipped range would instead withhold old messages after every ordinary snapshot sync.

A manifest of the previous version names no log, and is trusted once. An index that had already lost IDs stays incomplete; `custody store check` finds that.
