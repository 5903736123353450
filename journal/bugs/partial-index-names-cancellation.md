# A party with an incomplete index named a cancellation as the owner of a signed UUID

Status: fixed. Rank 1.

**Found by** a model that read the code of block version 6.

**How it showed.** A log had a request in mixed case from version 4, and a cancellation of the canonical form from version 5. While the index of the old UUIDs was incomplete, the store's lookup returned the cancellation. The log API signs that result, and a reader trusts three signatures, of which two can be from lying parties. A payout that seems cancelled can be issued again. This was reproduced on a store, not on a cluster.

**Cause.** With an incomplete index, `findRequest` accepted any entry in the asked spelling. But a request in another spelling outranks a cancellation. A joiner's main index had the same gap.

**Fix.** Such a store returns only an entry that no other can outrank, by the rule that the readers use, `protocol.IsConclusiveOwner`. So until its indexes are complete, a party answers 503 to the public lookup of a cancelled UUID, and the reader asks another party.

**Test.** `TestIncompleteIndexNamesNoCancellationAsTheOwnerOfAUUID`.
