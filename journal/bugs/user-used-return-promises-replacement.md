# `bank return` promised a replacement that the ledger rejected

Status: fixed. Rank 2.

**Found by** a model that used the guides as a clerk would.

**How it showed.** A replacement came back, and the clerk recorded the first payout's ID again. The command said that the return permits a replacement, which the ledger then rejected.

**Cause.** The sentence was printed for every return.

**Fix.** The command names a replacement that has no return, or the family's refusal, and then omits the promise. That reads one line of a batch for each ID. Likewise, `accept` now names each payout that was accepted earlier but has a return. The script was adapted to pass `--no-history-hash`.

**Test.** `TestUsedOrRefusedReturnPermitsNoReplacement` and `TestStoppedPayoutOfUnbookedBatchIsOmitted` in bank.
