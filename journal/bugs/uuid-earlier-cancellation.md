# An earlier cancellation in another spelling permitted a reissue, but stopped no request

Status: fixed. Rank 1.

**Found by** a model that tested the spellings of a UUID on a log of `9c60989`, before their release.

**How it showed.** A UUID was cancelled in upper case under block version 4. After the activation, `custody cancel` of the lower-case form got a conflict, and told the user to repeat it in upper case.
That exited with 0, which permits a reissue. The lower-case request was then still signed, and no ledger can relate it to the reissue.

**Cause.** A cancellation searched for eight spellings, and a signing request for two. So the old entry kept the lower-case form from being cancelled, but not from being signed.

**Fix.** A cancellation that is not indexed under the canonical form matches only its own bytes. Cancelling another spelling logs a new entry, which every request finds.
The positions of one envelope now share only the entries that it logs, because the same conflict arose if two callers' cancellations shared an envelope.
Repeating the old cancellation still returns its proof, which covers only those bytes, as it did when it was logged. The manual says so.

**Test.** `TestCancellationFromVersion4CoversOnlyItsSpelling`, which fails without either change.
