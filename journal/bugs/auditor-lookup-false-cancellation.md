# One party made `lookup` call a signed payout cancelled

Status: fixed. Rank 1.

**Found by** a model that tested the readers of the public log beside lying parties.

**How it showed.** A UUID had been cancelled in upper case under block version 4. One party returned that authentic entry for any spelling. `lookup` printed `cancelled` for the lower-case ID, which the cluster then signed, and for a UUID whose payout six parties proved.

**Cause.** An inclusion proof shows that an entry exists, but not that it owns the ID. The reader took any proven entry over six signed absences, and preferred the exact spelling to a request. The parties rank the other way.

**Fix.** Parties and readers share one ranking function. A proof alone now suffices only where nothing can outrank the entry: for an ID that is no UUID, and for a request in exactly that spelling.
For any other entry, three parties sign its index. While fewer do, the reader checks three equal answers by a scan of the log, which ends where block version 5 starts if the entry is later.
An old cancellation that leaves the canonical spelling open gives exit code 1 and names that spelling.
A bank's ledger asks whether a request is logged in one exact spelling. Two parties could not mislead it, but a proxy in front of all could. From block version 6 on, it requires the same signatures.
Before that it accepted three proofs of another spelling, until a [later fix](proxy-hides-uuid-under-version-5.md).
Such a lookup costs each party one signature. [The decision](../signed-answers-for-readers.md) has the alternatives.

**Test.** `TestOldCancellationDoesNotStandForAnotherSpelling`, with two lying parties and with a proxy in front of all seven, and `TestLookupDoesNotCallAUUIDCancelledWhileAnotherSpellingCanBeSigned`.

The script that showed the bug waits for version 5, which `custody dev` now skips. It passed before version 6 existed, and a copy that also accepts version 6 passes.
