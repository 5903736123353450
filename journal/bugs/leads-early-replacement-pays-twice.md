# A ledger paid a first payout whose imported replacement was logged before it

Status: fixed. Rank 1.

**Found by** a model that left out a manual check of the reference.

**How it showed.** Under `9c60989` a replacement was logged and paid ahead of its first payout, and the bank imported only its ID. The ledger then paid the first payout.

**Cause.** The search for imported replacements walked only the entries after the first payout, which is complete only under the rules of version 5.

**Fix.** A ledger with unresolved imported IDs reads the log up to the first request or the start of those rules. If a request comes first, it decides nothing until the import is resolved. A longer search was no option, since such a replacement can have any key, and its first payout can be logged at any later time. So a bank with imported IDs on an old log stops once, even if it has paid no replacement. A signed list from the parties would avoid that, but needs a new statement of the log API.

**Test.** `TestImportedIDMayReplaceAnyPayoutOfAnOldLog` and `TestEarlyReplacementBlocksAFirstPayoutFromAfterTheImport` in bank.
