# A return that is repeated without its log size stops a recovered ledger

Status: open. Rank 2.

**Found by** a model that tested the marks of returns on the real programs.

**How it shows.** The stored hash has the mark `+1@50`. After a restore, the operator repeats the return without `--log-size 50`. The command records size 51, and says to append `+1@51`. `accept` then asks for the return at size 50,
and that command changes nothing. Nothing is paid.

**Cause.** A payout has one return, so no ledger has both marks. `bank return` does not get the stored hash, and so cannot notice the first mark.

**Not tried.** The command could take that hash and refuse a new size while a mark is not met.

**A related gap.** A run lists two batches, and the bank stops a payout of the second. If it then books the first with the hash that the run had printed, it erases the mark, and a restore can pay the debt twice.
The guide says to discard all listed files, but the command's message named only the second batch. The message now names all unbooked batches and their hashes. That is no guard: such a bank is then one that has stored no mark.

**Test.** `TestReturnThatIsRepeatedWithoutItsLogSizeCanBeCorrected`.
