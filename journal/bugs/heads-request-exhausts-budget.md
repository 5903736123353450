# One request for heads could use up a party's budget for proofs

Status: fixed. Rank 2.

**Found by** a model that read the log server.

**How it showed.** It was not shown on a cluster. In a test, a party served a request that named one key 100 times, and walked 200,000 entries for it. By the server's own estimate, the largest such
request costs 52 s of CPU time, during which checkpoints and proofs get 429.

**Cause.** The limit of 65,536 skipped entries applied to each of the 100 keys.

**Fix.** It applies to the request, which therefore costs at most about 0.5 s. The 503 names the cause.

**Options.** Refusing repeated keys would leave the same request with 100 different busy keys.

**Cost.** A monitor's checkpoint may be at most 65,536 entries of 100 followed keys old, which is 5 s if they carry all of 12,000 requests a second.

**Test.** `TestHeadsRequestHasOneLimitOfHopsForAllKeys` in internal/replica/logserver.
