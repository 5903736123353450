# A booking erased a return's mark, and a restored ledger then paid the debt twice

Status: fixed. Rank 1.

**Found by** a model that tested the marks of returns on the real programs.

**How it showed.** A run listed two batches, and the bank stopped a payout of the second. It then booked the first with the hash that the run had printed, which erased the mark. It lost the ledger, restored the backup
from before the return, and ran `accept` before it repeated the return. That listed the stopped payout, and the bank booked it. The repeated return was accepted, and so was the replacement.

**Cause.** The ledger compares a repeated return with the log's size at the payout's last listing, and let equal sizes pass. The log had no new entry during the recovery, so the sizes were equal.
The second listing at that size was not even recorded.

**Fix.** A return at a listing's own size is known to follow that listing only if the run wrote the batch. A run that lists a batch again may be running on a backup, so a return at its size counts only if the batch omits the payout.

**Cost.** In a log without any new entry, a bank may list a batch twice, book it, get the payout back, and lose its ledger. It must then record the return as a new one, and the platform must sign another replacement.

**A regression.** A model that tested this fix found that such a return lapsed, and took its mark's count with it. Every later run then stopped, and nothing was paid. A lapsed return now still counts for its mark.

**Two more finds** came from a third model. A run recorded its listing only if the first unbooked batch needed that, so the last of three was still paid twice. It now looks at all of them.
And a backup that knew of the booking refused the repeated return, which the mark counts, so the ledger stopped. The command still exits with 1, but counts that return and records the others (`TestRefusedRepetitionOfAReturnMeetsItsMark`).

**A run without a quorum** recorded no size, so a fourth model got the debt paid twice in a busy log too. No repeated return now counts as later than such a listing (`TestListingWithoutAQuorumPaysNoDebtTwice`).
After a restore, a return from such a batch must therefore be recorded as a new one.

**What remains, and why.** The stopped payout itself is still paid, once. The restored ledger's run gets the same files, options and log as at a bank that has stopped nothing and has booked one of two batches, and must list the payout there.
The test shows those inputs. `bank export` has no input from the payment system at all, so it cannot check a mark either. These options were judged from the code:

| Option | Why not |
|---|---|
| Refuse every repeated return whose size equals a listing's. | It also covers a backup that lacks the batch. But in a quiet log, every correct recovery of a returned payout would then reject its signed replacement. |
| Refuse the return until the earlier batches are known to be booked. | The ledger learns of a booking only at its next run, so ordinary returns would be refused. |
| Demand a statement after a run's batches were booked only in part. | That is also how every crash between two bookings looks, and the released jobs would stop. |
| A second stored value for the marks, which no booking replaces. | Required, it breaks every job. Optional, the bank that ignores the guide lacks it. |

**Test.** `TestErasedMarkPaysNoDebtTwice` fails without the fix. `TestReturnAfterARepeatedListingCanBeRecordedAgain` covers the cost, and fails with the regression.
