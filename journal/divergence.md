# Stopping a diverged replica

## Problem

Two flipped bits made a replica log 65,000 request IDs a second time. It stayed `ready`, because consensus agrees on blocks and nothing compared the
trees that the blocks yield. Its cosignatures were invalid for its peers and theirs for it, and both sides ignore invalid cosignatures. Separately,
the relay passed any checkpoint with five cosignatures to its signers, so five stolen `replica.key` files got the log key's signature on another tree.

## Options for detection

| Option | Why not |
|---|---|
| Stop on a checkpoint with five cosignatures and another root | A diverged replica usually has other sizes too, so it never has a head of that size. A client could bring such a checkpoint, and five stolen keys could then stop every replica. |
| Put the tree head in blocks, as CometBFT does with its application hash | It changes the block format and ties proposing to applying, which the pipeline avoids. |
| Broadcast one's latest head in each heartbeat | At 100 blocks a second three parties seldom report the same height. |
| **Each peer reports its head at the height that the receiver last named** (chosen) | |

The chosen form costs about 50 bytes a heartbeat and a ring of 4,096 heads. All peers answer for the same height, and it also works for a replica whose
height has stopped. Detection takes two heartbeats, about one second.

## What the test found

The test appends a block that was never finalized to a stopped replica's store. I expected the chain's "forged history" error. The replica instead
panicked in the consensus core, which sees the conflict first when the replica is only a few blocks behind. That path left no marker, so a later start
could have installed a snapshot over the forged blocks. The core's two panics for a conflicting chain now carry the same error, and the host returns it.

## The relay

It waits until its own party has a cosigned checkpoint of at least the job's size, and compares the root at that size. The wait ends after 2 s, because
a faulty peer could otherwise fill its budget with jobs for sizes that never come. With the check removed, the test gets the log key's signature on both
of its foreign trees.
