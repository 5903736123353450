# Another payment's return was recorded for a payout

Status: fixed. Rank 1.

**Found by** a model that compared the product with bug reports of other payment software.

**How it showed.** A pacs.004 transaction had the end-to-end ID and the amount of a payout, no account, other names and an earlier date. The ledger recorded it, and paid a replacement.

**Cause.** An absent account counted as a match, and no name, bank or date was read.

**Fix.** Without the exported `InstrId`, a return needs the beneficiary's account, and each name, bank, reference, purpose and date that it quotes must fit. The bank now records a return without either by its request ID.

**Test.** `TestReturnWithoutInstructionIDMustFitEachDetail` in bank.
