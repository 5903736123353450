# A signer reopened an evicted pool under its old ID

Status: fixed. Rank 2.

**Found by** a model, in a signer's log after a stall of 400 clients on separate machines. An earlier run had shown the same line once.

**How it showed.** The signer refused an honest coordinator's jobs with `20 of the 20 nonces from sequence number 7737 are used or unknown`.

**Cause.** I found it by reading, and did not trace that run. A coordinator that lacks nonces repeats its pool's depth. If that command crossed the signer's eviction of the pool, the signer created a new pool with the same ID, which started at sequence number 0.
The relay had forgotten the ID and never closed that pool, so it kept a part of the nonce budget. No nonce was used twice, since the new pool had new ones. A job for a low sequence number could have got an invalid share, however.

**Fix.** The signer remembers an evicted ID until the relay confirms the eviction by closing the pool, and ignores depths for it meanwhile.

**Other causes.** A second model looked for another way to get that message, by reading, and found none. It needs an open pool that lacks a number which it has announced. A coordinator names each number in one job,
on the connection that announced it. The relay passes each job on or discards its nonces, but not both. A pool announces and stores its nonces under one lock. That leaves a second pool with the same ID.

**Tests.** `TestDepthThatCrossesAnEvictionReopensNoPool` and `TestPoolBelongsToOneConnectionPair`.
