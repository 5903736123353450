# A refresh of the shares cut off every reader that used its own URLs

Status: fixed. Rank 2.

**Found by** a model that tested the monitor as an auditor.

**How it showed.** A policy named caches, and the auditor could not reach the official URLs. After a refresh that moved nobody, the monitor announced seven new URLs and reached no party, and the
audit failed. A reader that could reach them bypassed its caches silently.

**Cause.** Extending a policy always wrote the URLs of the epoch entry.

**Fix.** A URL is replaced only if its party moved. With a genesis file that is known. A reader with only a policy looks it up, and only if one of its URLs differs from the entry's. From
epoch 1 on it compares the two epoch entries. The log has no addresses of epoch 0, so there it reads `MovedParties` from the proposal of that membership. Both are verified by inclusion
under the proof's checkpoint, so one liar cannot steer the result. If no party serves them, following the epoch fails and is tried again.

**Options.** Keeping both URLs would let a departed party's server go on answering for its seat. Probing which URL works would turn a brief outage at the switch into a lasting choice.
Guessing when the lookup fails would do the same.

**Cost.** A few requests for each epoch if a URL differs, and one party must then serve the log, not only the proof. In the first epoch a new network address also resets that party's URL, and a
proposal from before block version 3 resets all. A bank's ledger whose URLs the release has already reset keeps those.

**Test.** `TestOwnURLStaysUntilItsPartyMoves` in internal/verify/logclient.
