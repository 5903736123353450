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

## A payout that expires

`pay_by` is the last day on which the bank may pay, and the guide sends a delayed booking back to `accept`. That run still listed an expired payout. Nothing was paid twice, but the bank paid after the signed day.
So expiry now stops a payout as a void does. The journal has each batch's earliest `pay_by`, and a run reads the batch only after that day, or if an earlier version wrote it.

## A return whose batch is lost

A recovered ledger can lack the unbooked batch of a returned payout.

| Option | Why not, or why |
|---|---|
| Change the guide: accept, repeat the returns, then omit | A run would list the stopped payout in between, and reject its replacement. |
| Record the return, and never accept the ID | No hash would cover it, so the next successor would depend on the return again. The ledger would also not know a stopped replacement's family, and would pay its withheld first payout. |
| Write an empty batch for each return | It follows the unbooked batch, so the payment system has its hash no earlier. |
| **Record the return, and omit the payout from the batch that gets it** | Chosen. The result equals that of an ordinary omission. |

At first the payout had to meet all rules again, so a void or expired replacement reached no batch, and the ledger [paid its first payout](bugs/money-recovery-pays-superseded-payout.md) after all.
A journal record of the family would also have stopped that, but no hash would cover it.

An omission also writes an empty batch, and the chain covers the omitted IDs. Otherwise a backup from before the omission passed the hash of the reduced batch, and exported it whole.

## A recovery that skips the returns

Before that booking, the backup, the payment system's hash and the log are the same as if the bank had never recorded the return. We first concluded that no check could notice it, and relied on the guide.
That was wrong twice: the stored hash can change before a booking, and a return that is repeated too late [pays twice](bugs/bank-late-return-pays-twice.md). These options were judged from the code, and only the last was built.

| Option | Why not, or why |
|---|---|
| A recovered ledger demands the statement that its returns are repeated | The ledger would have to recognize a restore by its inodes. That misses a snapshot and a new `init` before the first booking, and a statement proves nothing. |
| Each run takes the returns, or their count, as a new option | If it is required, every bank's job breaks. If it is optional, the job that runs after a restore lacks it. |
| The return replaces the stored hash by another of 64 digits | A new return on the restored ledger would print a hash without the lost one, and the bank would store that. |
| A mark for each payout | It is exact, but some 14,000 stopped payouts would exceed the size of one argument. |
| A mark with the number of returns at a log size, appended to the hash | Chosen at first. The bank's job already passes the hash, marks only accumulate until a booking, and the error names the `--log-size` to repeat. |

Such a mark counted returns, and did not name them. So a mistyped ID that was also logged, or a new return at the same log size, could stand in for a lost one.
At first a mark left out the returns of omissions, so that a recovery need not repeat them. [They then stood in for a lost one too](bugs/bank-omission-satisfies-mark.md).

A bank may not store the mark. So the ledger also compares a repeated return with the log's size at the payout's last listing. Refusing every earlier return would have been simpler,
but an operator may run `accept` first to test the backup, and must then still be able to stop the payout. So the return is recorded, and lapses if the batch is booked with the payout.
Equal sizes must pass unless [the run listed the batch again](bugs/bank-erased-mark-pays-twice.md): in a quiet log, a correct recovery of a booked and returned payout has the same journal. The known issues state that remainder.

## Marks that name their payouts

Three bugs came from the counts, so rejecting the exact mark for its size had been the wrong trade. Again only the last option was built.

| Option | Why not, or why |
|---|---|
| The count, with one digest of all returns at the size | The ledger may have further returns at that size, in another order, so it would have to search its subsets. |
| Each mark counts only its command's new returns, with a tag, and the counts add up | A return that two histories record in different groups gives a sum that no ledger can meet. |
| `bank return` takes the stored hash, and refuses a new return first | Every script that records a return would break. |
| **A digest of 48 bits for each stopped payout** | Chosen. It is exact and needs no state for sizes. A file takes the marks that exceed one argument. |

## How a run finds the void payouts

A batch has neither submitters nor log times. A second file for each batch could hold them, but every run would pay for it, and the batches of earlier versions would still need another way.
So a run looks up each payout in the log, and only for an unbooked batch that is older than a void. The journal records a batch that has passed.

For 100,000 void payouts, the run that stopped took 8.1 s, and the one that omitted them 9.3 s. The ledger shared 3 cores with the whole cluster, without a network delay.
