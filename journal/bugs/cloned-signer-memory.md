# Two resumed copies of a signer's memory can use one nonce

Status: outside the fault model. Rank 2. No signer process can prevent it.

**Found by** a model that [reviewed signing](../review-signing.md).

**How it shows.** A snapshot of a running signer holds nonces whose commitments are already sent. Each resumed copy signs another package with the same nonce, and three such shares reveal a key share.
A pool ends with its TLS connection, so an ordinary resumed copy loses its nonces. The party's own replica must be hostile, or be cloned too and get the jobs of a hostile coordinator whose connection is replayed.

**Why no process can prevent it.** Take a snapshot after the signer has sent the commitment to a nonce, and before a job names it. Run 1 continues with job A, and run 2 with job B, both valid.
Each run alone is an honest history, in which the signer must answer. A hypervisor can give each copy the same memory, disk, clock and devices as in that history, and the copy talks only to its replica. So both answer.
The share is a function of the committed nonce, the package and the key share, so randomness that is drawn after the resumption cannot enter it.

| Attempt | Why it fails |
|---|---|
| Commit to the nonce only when the job is known. | The package also depends on the other signers' commitments, which come later still. The snapshot moves to that gap. |
| Derive the nonce from the message. | The same nonce then meets different packages, which is the known attack on deterministic multi-signatures. |
| Erase the pools when the clock jumps, or at a new virtual machine generation ID. | Both come from the hypervisor. A copy of a process keeps the generation, and a snapshot just after the check defeats either. |
| `MADV_WIPEONFORK` | It covers only `fork`, which the signer never calls. |
| Have five parties record each nonce's package before the share is released. | This works, because that state is outside the copy. It is another signing protocol, with one more round among the parties and durable state for 48,000 nonces a second. Not built. |

One party's shares are within the two tolerated faults, and a refresh retires them.

**Unlocked memory.** The seeds of nonces are only in locked memory. The scalars that they expand to pass through a heap workspace and a goroutine's stack, and are erased from both after each operation. A page could be swapped out in between.
Go cannot lock a stack, and `mlockall` would need a limit as large as the whole heap instead of the default 8 MiB. The shipped unit turns swap off for the signer, which closes this.

**Test.** None. An expected-failure test copied a nonce and required the copies to differ, which no program could pass, so it was removed.
Whoever holds a snapshot of a signer already has its shares, so that party is one of the two faulty ones.
