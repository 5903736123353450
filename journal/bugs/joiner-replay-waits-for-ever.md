# A joiner could wait for ever in its replay

Status: fixed. Rank 2.

**Found by** a model that [reviewed the joiner](../review-joiner.md), by reading. It then reproduced the first case on real processes.

**How it showed.** A crash can leave a joiner's last blocks without their resolution records, which are not synced. The next start asks the peers about those envelopes, and stayed in the phase `restoring` in these cases:

1. The joiner returned after its peers had deleted those blocks. It took no later snapshot either, because it looks for one only after the replay.
2. Only the joiner had stored the block, and two parties were down. The other four could neither finalize the block nor fetch it, since a replica serves nothing during its replay. That halts the cluster. This case was not run.
3. Fewer than three peers could answer, for example because all parties had lost their indexes. The wait continued after the joiner's own index was complete, until another restart.

**Cause.** The question named the envelope by height and digest, so a peer needed the block. And only three answers ended the wait.

**Fix.** The question on the `store` lane lists the request IDs, which a peer searches unless its own record has the answer. The digest of the lookup keys ties the answer to those IDs. The wait also ends with the backfill.

**Cost.** A replay without records sends its IDs to six peers. The limit for a request on the `store` lane rises from 16 KiB to about 1 MiB, and each requester has one connection. A faulty party can make a peer search IDs of its
choice, within its transfer budget, and could already do so for any stored envelope.

**Tests.** `TestJoinerReturnsAfterPeersDeletedItsBlocks`, `TestSearchIsAnsweredWithoutItsBlock`, `TestReplayAsksWithTheEnvelopesIDs` and `TestReplayWithoutAnswersEndsWithTheBackfill`.
