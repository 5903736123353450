# A signed replacement was counted as refused

Status: fixed. Rank 2.

Found by a model that tested payout files on real processes. After its first payout was archived and its output was lost, a rerun reported the row as
refused and not sent.

**Cause.** Any final error in the lookup of the first payout became a refusal, without asking whether the row itself was logged.

**Fix.** Every refusal before sending now looks the row up first, as an expired row did. A logged replacement is counted as signed and gets its
receipt. The command exits with 1, since the receipt lacks `replaced`, and says how to add it; a rerun then accepts that line.

**Options and wrong guesses.** An option for a file of earlier receipts was not needed for a true count.

**Cost.** One more lookup for each such row.

**Test.** `TestLoggedReplacementOfAnArchivedPayoutCountsAsSigned`.
