# Three ways to lose a stored mark

Status: fixed. Rank 1.

**Found by** a model that tested [the marks that name their payouts](bank-new-return-meets-lost-mark.md) on the real programs. Its 230 random histories, with 488 stopped payouts, found nothing else. Each way also needs a recovery that skips or delays the repetition of the returns.

| How it showed | Cause | Fix |
|---|---|---|
| A successor whose last batch was written by `de5420b3` needs `--no-history-hash`. It listed the stopped payout, and in a quiet log paid the replacement too. | The command refused that option beside `--history-hash`, so no run could pass the mark, and the errors said to drop the whole value. | The statement is only about the digits. Such a successor checks the marks first, and each error that leads to the option says to keep them. |
| `set-keys` on a restored ledger printed the hash of its empty batch. Storing it erased the mark. | That command does not take the stored hash. | Only a run that has checked the marks prints a hash. |
| A repeated return of `inv-8` was taken for the imported `INV-8`, so the next hash lacked its mark. | `bank return` looked the ID up without its log time, which `accept` uses. | It uses the time of the log's entry. |

A file for `--history-hash @FILE` may now also have each mark on a line of its own.

The finder's scripts for the first and the third way pass. That for the second stops, because it finds no hash to store.

**Left.** `bank export` takes no hash, so it exports a restored ledger's batch although `accept` has just refused to list it. The guide exports only what a run has listed.

**Test.** `TestSuccessorWithoutAHashChecksTheMarks`, `TestRepeatedReturnThatResemblesTheImportKeepsItsMark` and `TestMarksStopARestoredLedgerInAQuietLog`.
