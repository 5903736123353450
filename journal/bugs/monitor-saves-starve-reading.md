# With millions of unread receipts, the monitor did little but save its state

Status: fixed. Rank 2.

**Found by** a model that measured the [files of recent receipts](second-monitor-forgets-read-receipt.md), which had not been timed.

**How it showed.** A follower held three million receipts whose entries were unread, as in a first run with `--expected`. On a busy host, one save of `keys.json` and `outcomes.json` took 27 to 43 s.
The interval of 10 s counted from the start of a save, so each pass saved again, and a save stops the reading and the polling. With saves of 15 s in virtual time, the monitor saved for the whole run.
Each reload with one new receipt also wrote all recent ones again, here 542 MiB. No real monitor was run at that size.

**Fix.** The next save is due four times the last one's duration after its end, and at least 10 s. So saves take at most a fifth of the time.
A reload writes only its new receipts, to numbered files of at most 100,000. Writing the three million then raised the peak memory by 0.5 GiB instead of 2.0.

**Cost.** After a crash in that phase, the monitor repeats up to four times a save's duration of its reading. Each save still takes as long, and the process still needs about 5 GiB for three million unread receipts.

**Tests.** `TestSlowSavesLeaveMostOfTheTimeForReading` and `TestReloadWritesOnlyItsNewReceipts`.
