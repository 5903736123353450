# A party that has caught up fetches a pending envelope two grace periods late

Status: open. Rank 2.

**Found by** two tests of the mempool, when the [wait for resent envelopes](../returning-parties.md) was added. We first gave both tests two more grace periods. That changed the timing of a fault test, so it is undone.

**How it shows.** A party has caught up, and a submitter does not resend its pending envelope. The party used to have that envelope after one grace period, and now needs up to three.

**Cause.** The party waits for the clients' copies before it fetches, because fetching them too transfers each twice on a [slow link](slow-link-catch-up.md).

**Why it is open.** Removing the wait would bring that duplicate transfer back. A fix could fetch a small number of pending bytes at once, and has not been tried.

**Test.** `TestCatchUpFetchesOnlyFinalizedEnvelopesAtTheHead` and `TestCatchUpFetchesOnlyFinalizedEnvelopesWithinTheLookahead` are expected to fail at their original limit, and require the envelope two grace periods later.
