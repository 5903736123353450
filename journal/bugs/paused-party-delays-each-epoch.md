# A paused party delayed a reader of the log once for each epoch that its policy lacked

Status: fixed. Rank 2.

**Found by** a model, and reproduced on real processes by the one that fixed it.

**How it showed.** With a policy of epoch 0, a cluster in epoch 9 and one replica paused, commands took from 12 s to 2 minutes. Their answers were right.

**Cause.** A reader asks all parties for each epoch's proof, to notice conflicting ones. It waited 1 s for a party that did not answer, and 5 s for a further URL, and forgot that with each epoch's new client.
`setup check` follows the epochs twice, and asks each party in both ways.

**Fix.** A URL that timed out for one epoch gets 250 ms for the next. It has the full timeout again once it answers. If no proof arrives, the reader asks again with the full timeout, so a short timeout never
makes it stop at an earlier epoch.

| Command, in two runs on one machine | Before | After |
|---|---|---|
| `keys list` | 12.1 s | 6.3 to 6.4 s |
| `audit` | 17.6 s | 11.8 to 11.9 s |
| `monitor --once` | 16.1 s | 10.3 to 10.4 s |
| `setup check` | 120.2 s | 33.2 s |

**Cost.** A party that missed its timeout for one epoch must serve a conflicting proof of the next within 250 ms. Not asking it would save that time too, but would never notice such a proof.

**Test.** `TestPausedPartyGetsAShortTimeoutInLaterEpochs` and `TestShortTimeoutHidesNoEpoch` in `internal/verify/logclient`.
