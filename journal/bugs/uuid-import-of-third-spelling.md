# The return of one spelling permitted a replacement although another was paid

Status: fixed. Rank 1.

**Found by** a model that tested the spellings of a UUID on real processes, before their release.

**How it showed.** The log had one UUID in upper and in lower case. The bank had paid the first, and its `--paid` export had put that ID in braces. The ledger rejected the second as possibly paid,
and advised a return if it was not. After that return it paid a replacement, although the upper-case payout stood.

**Cause.** An imported line that is not in the log stood for whichever spelling the ledger was asked about. Nothing asked about the other logged spellings.

**Fix.** A replacement needs a return of each logged spelling for which such a line may stand. That costs up to seven lookups, only for a replacement whose first payout matches such a line.

**Test.** `TestUnloggedImportedIDNeedsAReturnOfEachLoggedSpelling`.
