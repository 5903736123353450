# A refresh stopped the replicas that saved two checkpoints at once

Status: fixed. Rank 1. No release had it.

**Found by** a model that rehearsed the rolling upgrade with a refresh of the shares.

**How it showed.** Three of five upgraded replicas exited within 60 ms of each other with `rename checkpoint.tmp checkpoint: no such file or directory`, and the cluster could not sign.

**Cause.** The ceremony feed of each signer saves the checkpoint, and a party has two signers during a refresh. When the store was split into components, the mutex of
`SaveCheckpoint` was removed, because its comment said that it only excluded `Close`. It had also kept two calls from sharing one temporary file.

**Fix.** The mutex is back, and its comment gives that reason.

**Cost.** None.

**Test.** `TestConcurrentSavesKeepOneWholeCheckpoint` in `internal/replica/storage`.
