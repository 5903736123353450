# A party that had caught up fetched a pending envelope two grace periods late

Status: fixed. Rank 2.

**Found by** two tests of the mempool, when the [wait for resent envelopes](../returning-parties.md) was added. We first gave both tests two more grace periods. That changed the timing of a fault test, so it was undone.

**How it showed.** A party has caught up, and a submitter does not resend its pending envelope. The party used to have that envelope after one grace period, and then needed up to three.

**Cause.** The party waited for the clients' copies before it fetched, because fetching them too transfers each twice on a [slow link](slow-link-catch-up.md).

**Fix.** At the end of a catch-up, a party fetches the missing envelopes with three acknowledgements at once if they have at most 64 KiB. The wait still applies to all others.

The table has the stall of `TestPairThatReturnsOnLimitedLinksKeepsHistory`, in alternation on three cores of a busy machine.

| Option | Stall, s | Without the change, s |
|---|---|---|
| A small backlog ends the wait. | 4.1, 4.6, 4.9 | 3.7, 3.8, 4.0 |
| **Only the small backlog is fetched.** | 3.6 to 4.4 in eight runs, and 5.2 in one | 3.6 to 4.4 in nine runs |

On an idle machine the chosen rule took 3.51 to 3.61 s in six runs, against 3.56 to 3.67 s without it. The first option did not run there.

The first option was my wrong guess that a small backlog means an idle link. In a trace, a pair on a full link lacked only 72 and 80 KB when it caught up, and the copies of later envelopes were still queued.
Without the wait it would fetch those too. A rule that is evaluated during the wait would fetch the last 64 KiB of every large backlog twice, so it was not built.

**Cost.** Up to 64 KiB can arrive twice. A larger backlog that no client resends is still fetched after two grace periods, which are 160 ms at a round trip of 30 ms. Until then, a party cannot tell it from one whose copies are in transit.

**Test.** `TestCatchUpFetchesOnlyFinalizedEnvelopesAtTheHead` and `TestCatchUpFetchesOnlyFinalizedEnvelopesWithinTheLookahead` at their original limit, and `TestOnlySmallBacklogIsFetchedDuringTheWait`.
