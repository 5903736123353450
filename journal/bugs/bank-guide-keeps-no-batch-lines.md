# No step told a bank to keep the lines that a successor needs

Status: fixed. Rank 2.

**Found by** a model that read the banks' guide.

**How it showed.** The recovery of a lost ledger needs the lines of all booked batches, but only the recovery's own section said so.

**Fix.** The step that books a batch tells the bank to keep a copy of its file apart from the ledger. `bank init` verifies those lines against the history hash, so it refuses an incomplete copy.

**Test.** None for the sentence itself.
