# `--no-unknown-replacements` was recorded beside a damaged file

Status: fixed. Rank 1.

**Found by** a model that tested [the fix that added the option](bank-imported-id-hides-family.md). It was never released.

**How it showed.** A bank passed an imported replacement's receipt with the option, but the file was cut within that line, or empty. The ledger kept the statement without the family, and paid the first payout.

**Cause.** The statement depends on the receipts of its run, but was committed whatever the run had read.

**Fix.** A run that would record the statement fails if its file is empty, or has a line that is no authentic receipt. `refuse` had the empty case too. A file that is cut between two lines remains undetectable.

`refuse` could also resolve an import by mistake. It counted the receipt in a line's `replaced` as seen even if that was itself an imported replacement, whose family it does not record. It no longer does.

The same model found that the manual promised too much for a file with the receipts of all imported IDs: a header or a changed ID in `--paid` leaves the import unresolved. That fails safely, and a changed ID can match
several payouts, so the manual now states the condition, and the error names the remedy that always works.

**Cost.** That one run needs a file without invalid lines.

**Tests.** `TestStatementNeedsIntactReceipts` and `TestReceiptInReplacedDoesNotResolveAnImportedReplacement` in bank failed without the fix.
