# A false archive could make `store check` report a payout without approvals

Status: fixed. Rank 2.

**Found by** a model that read the check of approvals over deleted blocks. A unit test showed the false envelope, but not the command's message.

**How it showed.** For an archived block, the store returned an envelope of which it had verified only one request's salt and message. An archive that changed the approvals, and kept its checksums valid,
could thus make the check accuse the cluster of exceeding a spending limit. It could not hide an excess, because approvals are signatures.

**Cause.** The entry's commitment covers the message, and nothing else of its envelope.

**Fix.** The reader first reads the block's whole segment, whose last digest is in the catalog, and then requires the block's digest. A block that fails counts as unavailable, of which the command warns.

**Cost.** `store check` reads each archived segment with an approved payout once more, and keeps 2 MiB of digests.

**Test.** `TestFalseArchivedEnvelopeIsNotReturned`.
