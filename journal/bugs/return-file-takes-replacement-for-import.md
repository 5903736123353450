# An imported payout's return file also returned its replacement

Status: fixed. Rank 1.

**Found by** a model that tested ISO 20022 files and the clients.

**How it showed.** A payout with its own `end_to_end_id` was imported as an ID, returned and replaced. Its pacs.004 file, read afterwards, recorded a return of the replacement, which permitted a second one.

**Cause.** The import does not have that identifier, so the replacement was its only match.

**Fix.** A ledger with an import finds a replacement only by its request ID or its `InstrId`.

**Cost.** The bank records other returns of such replacements by their request IDs.

**Test.** `TestReturnOfImportedPayoutIsNotTakenForItsReplacement` in `bank`.
