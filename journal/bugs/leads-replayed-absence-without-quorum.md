# A replayed absence made a ledger call an unpaid payout accepted earlier

Status: fixed. Rank 1.

**Found by** a model that put a proxy without keys before the parties.

**How it showed.** The proxy blocked the quorum, and replayed absences of an imported ID from before it was logged. With `--allow-without-quorum`, the ledger took the ID for a recased form of an unpaid one.

**Cause.** Without a quorum the ledger asked for absences from the empty tree, which never expire.

**Fix.** A run without a quorum relies on no absence, and exits with 1 if a decision needs one. The receipt's own checkpoint would be no safe bound, since the other ID can be logged after it. During an outage, a file with such a payout now waits.

**Test.** `TestRunWithoutQuorumReliesOnNoAbsence` in bank.
