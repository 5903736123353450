# A stopping replica could cosign a block that was not on its disk

Status: fixed. Rank 1.

**Found by** a model that read the chain's pipeline. It was never seen on real processes.

**How it showed.** A directed test stops the chain during an fsync, with block 1 stored and block 2 waiting. The chain cosigned block 2. A power loss would then leave
a cosignature for entries that the party does not have, and a receipt needs three honest parties with its request on disk.

**Cause.** `hashBlocks` passes each block on with a `select` that also waits for the end of the context. After that end Go chooses at random, so it could drop block 1 and pass block 2.
`commitBlocks` takes blocks until it reaches the durable height, and relied on getting each of them.

**Fix.** `commitBlocks` checks the context after it has taken the blocks. A block is dropped only once the context has ended, so the check sees every gap.
Letting `hashBlocks` return instead is no option: it must report every sequenced block, because the next epoch continues from the machine's state.

**The same mistake elsewhere.** I read every `select` that sends on a channel in the replica, the signer and the transport, and every empty case for the end of a context.

| Code | Verdict |
|---|---|
| the consensus loop's outputs | [the same defect](dropped-vote-output.md) |
| `sequenceBlocks` | It returns when it cannot pass a block. |
| the replay of stored blocks | It has no context, and drains its channel. |
| the vote log's and the spool's writers | They return, and release nothing afterwards. |
| the signer's ceremony feed | It has the pattern, but a replica answers one request at a time, and the signer distrusts a feed that omits entries anyway. |
| queries for envelopes | They may be lost by design. |

A stop, an epoch switch and a snapshot all end the same context, and each is followed by new channels. So one check covers the three.

**Cost.** None.

**Test.** `TestBlockAfterADiscardedOneIsNotCosigned` in `internal/replica/chain` failed in 20 of 20 runs without the check, and in 0 of 20 with it.
