# A successor from `imported-ids` paid a replaced payout again

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the bank's ledger.

**How it showed.** A bank without its first `--paid` file passed the old ledger's `imported-ids`. The successor paid a first payout whose replacement had been imported.

**Cause.** That file had only IDs. The families were only in the journal.

**Fix.** The file keeps each replacement's message. One that `97c0637` wrote cannot gain them, since the journal has its hash and no messages. So `init` reads the journal beside an `imported-ids`, and refuses the file if it lacks one of that journal's families.

Taking the families from that journal would pass once, but leave the successor with the same incomplete file.

**Cost.** A copy of an old file, away from its journal, is a plain list of IDs, and nothing shows what it lacks. The upgrade steps say to add the messages.

**Test.** `TestImportFileKeepsFamilies` in bank, also on a ledger that `97c0637` wrote.
