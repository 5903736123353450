# A rerun without new rows kept an output that did not match its input

Status: fixed. Rank 1.

Found by a model that tested payout files on real processes. After the rows were reordered, or an equal row was added or removed, the command reported
N receipts and wrote nothing. A damaged line of two equal rows stayed damaged.

**Cause.** The new output was committed only if the run had signed a row. Of several old lines for one ID, only the last was checked.

**Fix.** The new lines are compared with the old file as they are written, and replace it if any byte differs. Among the lines of one ID, a damaged
one never displaces an intact one.

**Options and wrong guesses.** Always committing is simpler, but would make a watcher upload an unchanged file again.

**Cost.** A rerun reads the old output once more.

**Test.** `TestRerunWithoutNewRowsMatchesTheInput`, `TestDamagedReceiptOfAnEqualRowIsRepairedWithoutACall`.
