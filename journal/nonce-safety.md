# Nonce safety

## Problem

Three signature shares from one nonce pair reveal the key share. At 12,000 requests/s the signers use 48,000 pairs a
second, so a signer that forgets one second of use, after a crash or a restored disk, can leak every share it holds.
Nonces must also be committed ahead of time, or each signature costs a second round trip.

## Options

| Option | Verdict |
|---|---|
| Store nonces and a used mark, with an fsync before each share | An fsync on the latency path, and a rolled-back disk still repeats nonces. |
| Derive nonces from a stored seed and a counter | Same rollback problem, for every nonce at once. |
| Random nonces in memory only, in pools that end with their connection | Chosen. A restart loses the pools, which costs only their regeneration. |

None of the first two was built: they fail on rollback by construction. Memory-only nonces do not survive cloning a
running virtual machine with its memory and connections; a signer must never be restored from such a snapshot.

## Addressing

A request names a range of sequence numbers in a ring of 4,096 slots. The scheduler moves the range into the worker's
locked workspace under one mutex, before any check. So a nonce reaches at most one job, whatever the order of jobs, and
there is no failure path that returns one to the pool. A range that is partly used is deleted whole.

Two other schemes were considered on paper:

- *A cursor, where each request deletes all earlier nonces.* It cannot leak capacity, but it needs requests in order
  through the coordinator, the relay and the signer. One slow disk read in the relay would then block a coordinator's pool.
- *Explicit discard messages for abandoned sessions.* They need their own flood limit, and a lost one leaks capacity.

The chosen rule needs neither: a coordinator sends every request for which it took commitments, and the relay forwards
every request, without entries if it cannot serve it. Only the signer refuses, and a refusal deletes the nonces. A
coordinator that skips a range stalls only its own pool.

## Size

A 15,000-payout file over five coordinators with five live parties takes 3,000 × 4/5 = 2,400 nonces from a pool, and at
most 3,000. One coordinator at 20,000/s with about 100 ms from use to replacement has 1,600 in flight. 4,096 covers both.
Doubling it would double the initial fill: 49 pools × 4,096 nonces is already about 200,000 nonces for a cluster.

| Locked memory | Bytes |
|---|---|
| 100,000 shares × 32 (public keys stay on the heap) | 3.2 M |
| 7 pools × 4,096 × 48 | 1.4 M |
| 128 workers × 14 KiB, the most that a signer starts | 1.8 M |
| total, against a default limit of 8.4 M | 6.4 M |

The first budget assumed 128-byte nonces, and sessions of 256 items did not fit it; that is where the limit of 128 items
came from. A nonce turned out to be 48 bytes (a seed and a tag), so memory no longer forces that limit.

## Refills

Returning fresh commitments with each share would put nonce generation on the latency path: in a profile it was 26% of a
signer's worker time (including the initial fill). Refills are separate tasks of 64 nonces. They run on at most half the
workers, after the same coordinator's jobs, and are charged to that coordinator. They get their sequence numbers when
they finish, so parallel refills need no ordering.

## What is not covered

Scalars pass through Go stacks during signing, and key generation decrypts shares on the heap. Both are cleared where
the code owns them, but the runtime may have copied them, and neither is locked.
