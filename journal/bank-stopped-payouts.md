# Stopping a payout of an unbooked batch

**Problem.** A batch is committed before it is booked. If one of its payouts was returned or became void in between, the next run listed the batch whole, and the export paid the payout.

## Who decides that the batch is unbooked

| Option | Why not, or why |
|---|---|
| Omit the payout whenever its batch is above `--last-batch` | A repeated command with an old number, or a booking in progress, would free a payout that is paid. Its replacement would then pay twice. |
| Have `bank return` take `--last-batch` | It does nothing for voids, and changes every script that records a real return. |
| Cancel the batch, and write its other payouts to a new one | Their `InstrId`s would change, and payment systems book numbers without a gap. |
| **Stop, until the bank names the batch with `--unbooked-batch`** | Chosen. The option has a number, so it cannot stay in a scheduled job. |

The journal records each run's `--last-batch`. That lets an export of a booked batch keep its bytes, and refuses an omission from a batch that an earlier run called booked.

An omitted payout gets an ordinary return, so only a later replacement is paid. Treating it as never accepted would have saved the platform a second signature. But the ledger compares a replacement only with the latest
accepted one, so a replacement from before an earlier return would have become payable.

A successor imports the omitted lines too, because the batch's hash covers them, and the bank repeats their returns. An option that marks lines as omitted was rejected: the hash could not verify it, and a mistake would free a paid payout.

The ledger cannot take back a file that it has listed. So the guide has the bank repeat the run if a booking is delayed, and `bank return` names a batch that may be unbooked.

## How a run finds the void payouts

A batch has neither submitters nor log times. A second file for each batch could hold them, but every run would pay for it, and the batches of earlier versions would still need another way.
So a run looks up each payout in the log, and only for an unbooked batch that is older than a void. The journal records a batch that has passed.

For 100,000 void payouts, the run that stopped took 8.1 s, and the one that omitted them 9.3 s. The ledger shared 3 cores with the whole cluster, without a network delay.
