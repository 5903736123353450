# The return of one spelling permitted a replacement while another stayed paid

Status: fixed. Rank 1.

**Found by** a model that read how the index stores spellings.

**How it showed.** A ledger of `9c60989` had paid one UUID in two mixed-case spellings. After the return of the later one, it accepted a replacement.

**Cause.** The index kept only the latest line with another spelling, and guessed the spellings with one letter case.

**Fix.** The index keeps every such line, and the guess is gone. It is rebuilt once. The script was adapted to list batch 1 before the return, since a run now stops at a returned payout of a batch that it calls unbooked.

**Test.** `TestEachPaidSpellingNeedsItsOwnReturn` and `TestLedgerIndexAgreesWithModel` in bank.
