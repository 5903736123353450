# A request ID that is itself a payout message was paid again after a recovery

Status: fixed. Rank 2.

**Found by** a model that read the bank's ledger.

**How it showed.** In a test of the package, a booked payout's request ID was a short payout message. A successor accepted that payout again, and reported the unpaid payout that the inner message named as accepted earlier.

**Cause.** `imported-ids` has IDs and the messages of replacements, and each line that parsed as a message was taken for one.

**Fix.** A stored line is a message only if it is longer than any ID, as each replacement is. `--paid` refuses a line that is both, unless `--verbatim-ids` says that it is an ID.

**Cost.** A message of at most 128 bytes must be given by its ID.

**Test.** `TestRequestIDThatIsAPayoutMessageStaysAnID` in bank failed without the fix.
