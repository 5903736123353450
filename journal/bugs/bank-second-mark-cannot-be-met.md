# A return that was repeated without its log size stopped a recovered ledger

Status: fixed. Rank 2.

**Found by** a model that tested the marks of returns on the real programs.

**How it showed.** The stored hash had the mark `+1@50`. After a restore, the operator repeated the return without `--log-size 50`. The command recorded size 51, and said to append `+1@51`. `accept` then asked for the return at size 50,
and that command changed nothing. Nothing was paid.

**Cause.** A payout had one return with one size, so no ledger had both marks.

**Fix.** A return that is repeated with another size counts at that size too. Its position stays, so no further replacement becomes payable. The two sizes may come in either order after a second loss.
A return that the ledger itself recorded at a smaller size gets no later one: it was never lost, and would stand in for one that was.

**Rejected.** `bank return` could take the stored hash, and refuse a new size while a mark is not met. The option could not be required without breaking every script that records a return, and the operator who omits `--log-size` omits it too.

**Test.** `TestReturnThatIsRepeatedWithoutItsLogSizeCanBeCorrected` fails without the fix. `TestEarlierReturnDoesNotSatisfyTheMarkOfALaterOne` fails without the exception.

**Later,** [marks named their payouts](bank-new-return-meets-lost-mark.md), which replaced this fix. A return now meets its marks at any size.
