# A successor with over 4 GiB of imports crashed, or called itself damaged

Status: fixed. Rank 1.

**Found by** a model that read the encoding of a location and then built such an import.

**How it showed.** After a recovery, `bank accept` panicked on a file with the replacement of an upper-case UUID from late in the import. After the first batch it called an intact batch altered.

**Cause.** A 64-bit offset of the import was stored as a location, which the reader split into a batch and a 32-bit offset.

**Fix.** A batch's location has the highest bit set, and the import has the other 63 bits. The index is rebuilt once. The script was adapted to pass `--no-history-hash` and `--no-refusals`, because its booked lines are synthetic.

**Test.** `TestLedgerIndexAgreesWithModel` in bank, whose sparse import has lines at 4 GiB and 9 GiB.
