# Monitor and audit: proving forks without blaming the honest

## Problem

Two parties may lie to some monitors. They cannot make a valid checkpoint, so refusing their view is easy. The hard part
is naming them, with proof that a third party can check, in a way that they cannot turn against an honest party.

## A failed proof proves nothing

The obvious monitor reports a fork when a consistency proof fails. But proofs are unsigned: a Byzantine party can serve an honest
party's true cosignature with a garbage proof. So evidence must contain a proof that *succeeds*: from a different root at
the smaller size up to the larger checkpoint. That needs the larger tree's root at the smaller size m.

| Source of that root | Cost | Defect |
|---|---|---|
| the consistency proof itself | none | RFC 6962 omits the old root when m is a power of two |
| the partial tiles at size m | up to 4 requests | they need only exist for sizes that had a checkpoint, and the Byzantine party picks m |
| **the inclusion proof of leaf m in the tree of size m+1** | 1 request, only after a failure | none: its hashes are the perfect subtrees of the first m leaves |

The same procedure works in both directions, so it also handles a fork that is larger than the log, if the Byzantine party serves
its proofs. If it does not, or if the fork extends the true log with a false future, nothing is provable yet. The
monitor stores the checkpoint, at most four per party and without eviction, and compares it once the log is that large.

We considered using timestamps to convict a party that cosigned a huge size and later a smaller one. That is unsound:
an honest party may cosign an old block boundary again, for example after a restart. Such a claim stays an alert without a name.

## Whom to name

Naming only those who signed both checkpoints needs no assumption, but misses the main case: parties 6 and 7 sign a fork,
and the true checkpoint carries parties 1 to 5. Naming every signer of the side without a quorum is wrong when five
collude. The rule: name the common signers, and name the other side's signers only if they are at most two. With three
or more, the evidence itself shows that the fault bound is broken, and five plus three signers overlap anyway. The
verdict words the two grades differently. One gap is unavoidable: beyond the fault bound, someone can strip a true
checkpoint down to two honest cosignatures.

## Lagging, frozen, idle

Size cannot separate these: under load all seven differ, and when idle none grows. The monitor uses a checkpoint's
third-newest cosignature time, which two Byzantine parties can neither advance nor hold back. A test appends two fresh cosignatures
to an old checkpoint; using the newest timestamp would hide the stall. `frozen` needs three answers, since two stale
servers alone show nothing about the log.

## A key's entries

Inclusion proofs cannot show that an entry is a key's *latest*. The monitor starts at the highest head, and claims
completeness only below the third-largest checkpoint among the answers. A party that proves a lower head under a
checkpoint that includes a higher one has omitted an entry. Its answer is unsigned, so this is exit code 1, not 3.

The position in the chain is not saved. Each start lists all entries again, so an unknown payout cannot be forgotten by a
restart. The cost is one round trip per entry: 500 entries took 0.45 s on loopback, and a million would take eight hours
at 30 ms. Reading bundles for busy keys, or a server-side list of indexes to fetch in parallel, would fix that.

A first version stopped the monitor when the receipts file did not parse. A file that is being appended to does that
routinely, so it is now an alert for one pass.

## Audit

**Top-down verification.** Hashing all entries and comparing the root at the end needs one request per bundle, but a lying
party is noticed only after a billion entries, and cannot be identified. The audit verifies each tile against its parent
and each bundle against its tile. That takes two requests per 256 entries, and a bad response costs one retry.

**Unique request IDs.** An in-memory set needs over 16 GB at 10^9 entries. We did not build an LSM store or an external
sort, both of which rewrite the data. The audit appends 16 bytes per request (a keyed 96-bit hash and the index) to one of
256 files, and at the end joins each file with itself through a table of at most 2^21 records. A resumed audit indexes
only the new records and streams the old ones past them. No duplicate can be missed; a false alarm has probability 6e-12
at 10^9, and the private key prevents crafted ones. Above about 5e8 requests a file needs several rounds, so the cost
becomes quadratic: 2 rounds at 10^9, 28 at 15e9. More files would fix that.

One run with 10^9 distinct IDs took 160 s to hash and write them on one goroutine, and 88 s to join them, with a peak
resident size of 676 MiB. The 16 GB could stay in the page cache, so a smaller machine will be slower.

**Speed.** The target is 1,000,000 entries/s. Three runs of 10^7 entries gave 1.73, 2.75 and 2.11 million, on 32 cores
with a load average of 65 to 105 from other jobs, and the servers in the same process. Three earlier runs of the same code,
at a load average of 240 to 490, gave 0.34, 0.58 and 0.76 million. With 128 bundles in flight and two round trips each,
30 ms to the parties would limit it to about 550,000; fetching a tile and its bundle together would double that. In a
profile of 5e6 entries, the only sequential stage took 0.37 µs per entry, which would allow 2.7 million a second. The
parallel part of the client took 1.6 µs, of which gzip was 0.7, and the servers took 2.4 µs.
