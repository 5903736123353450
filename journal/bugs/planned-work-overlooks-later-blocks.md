# After an acknowledged loss, the status overlooked a joiner's later missing blocks

Status: fixed. Rank 2.

**Found by** a model that read the gate for planned work.

**How it showed.** In a unit test, the blocks up to 65,535 and some entries were lost, and a joiner lacked ten blocks up to 65,536. The status permitted planned work, except for emptying a disk or replacing a party.

**Cause.** The gate compared the number of missing blocks with the height of the loss. That is right only if they begin at height 1, and those of a restored backup begin later.

**Fix.** A party reports `highest_missing_height`, and the gate compares that. It costs one field of the status.

**Tests.** `TestLossOfEntriesPermitsNoEmptyDisk`.
