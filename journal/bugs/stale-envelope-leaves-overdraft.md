# A stale envelope that a peer had acknowledged did not count against its grant

Status: fixed. Rank 2. No release had it.

**Found by** a model that read the fix for [slow clocks](slow-clock-envelopes-never-ordered.md).

**How it showed.** In a unit test, a party had submitted 17 envelopes of over 2,000 credits each beyond a client's grant, and still took the client's next envelope to be within it. It was not run on real processes.

**Cause.** A stale envelope leaves the overdraft, because the party will not submit it. But the party does submit it once a peer has acknowledged it. A client that gave its envelopes a short lifetime was so charged at each party only for those that the party had taken first, which can be a seventh.

**Fix.** The envelope counts again when its wait ends. It then follows the client's other envelopes, so it delays none that already waits.

**Cost.** A client's later envelopes now wait for such an envelope, as for any other in the mempool.

**Test.** `TestStaleEnvelopesThatAPeerHasCountAgainstTheGrant` failed without the fix. Its first draft released the earlier envelopes, and failed once with the fix, probably because the measured throughput raised the grant. It now takes them out of the grant without a release, and requires the same.
