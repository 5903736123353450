# Model review of the faster arithmetic, envelopes, readers and credits

A model that wrote none of it reviewed the speed work after `d15ddeb`. It found [unsigned heads](bugs/unsigned-heads-hide-payouts.md) and [an audit that skipped tiles](bugs/audit-skips-leaf-tiles.md), and fixed both.

## Arithmetic, messages and envelopes

One seeded throwaway program ran at `d15ddeb` and in the new scalar, AVX2 and AVX-512 builds. All four printed the same verdicts and bytes. The row for payouts ran in only one new build.

| Input | Also compared with |
|---|---|
| 500 signing packages of 1 to 1,029 items, whose witnesses had every order; 6,000 of them with one point that was small, non-canonical, off the curve or wrong | each share from `filippo.io/edwards25519` |
| 150 sessions with lying commitments, and shares that were altered, zero or above the order | each commitment from that library, and each signature with `crypto/ed25519` |
| 35,030 signatures with small, mixed and non-canonical keys and values of R, of which 12,037 were valid | `crypto/ed25519` |
| 600,000 mutated payouts and records, through parsing, normalization and the scheme's checks | |
| mutations of 3,000 envelopes and frames of versions 2 to 4, of which 185,719 parsed | No two had one digest, none had two digests or frames, and no sampled one kept a valid signature. |

The hash of version 3 keeps each opening's length before its commitment, and covers the version and the size of the approvals. So its input has one parse.

The timing test passed once with each backend, on a busy host. The largest |t| were 2.3 with AVX-512, 3.1 with AVX2 and 2.1 with scalar arithmetic, against a threshold of 4.5.
By reading, each nonce still has its own random bytes. The seeds now pass through the buffer of the commitments, and are erased before anything is written there. The new temporaries are erased too.

## Readers and the ID index

`9c60989` logged 2,000 UUIDs in eight spellings, with messages of up to 16 KiB, and about 48,000 further payouts. The new build upgraded that cluster and logged as many UUIDs.
Each retry and lookup returned its message. Each lookup or cancellation in another spelling got a conflict.

With a namespace of 20,000 keys, two proxies lowered heads, dropped a proposal, served older statements, or altered lists of entries and chains.
`reconcile --follow-chains`, the monitor, `governance inspect` and `list` gave the same results as without them. Under load, `--day` gave the same report with and without `--follow-chains`.

`TestTilesAreCheckedAgainstCheckpoint` had lost its cases for level 0. That is right for the scans that no longer read those tiles, and the audit now has its own test.
The replay after an unusable signed state stays, because it trusts no more than that state, and names unknown rules.
It could hide a broken encoding, so a test now forbids it for a state with a void and a pending refresh.

## Credits

By reading, two parties cannot move a merged grant or the size of a task beyond the honest parties' values.
In the queue model with a capacity of 20,000/s, an honest client offered 8,000/s. Another submitter offered 60,000/s on 1 or 32 connections, and followed the grants that its false demands earned.

| That submitter states | Answers a second, at `d15ddeb` | Now | The p99 now |
|---|--:|--:|--:|
| the truth | 8,004 and 7,578 | 8,016 and 8,017 | 0.52 and 0.84 s |
| a huge cost, a link delay of 1 s, or no demand | at least 7,752 | at least 8,004 | at most 0.78 s |
| a round trip of 1 s | 1,839 and 1,871 | 1,944 and 2,105 | 1.52 and 1.74 s |

## Left as it is

- A monitor's list of proposals, and the heads of its single keys, are unsigned as before. A proxy in front of all parties hid a freeze from it. This was [fixed later](bugs/monitor-trusts-unsigned-lists.md).
- Only 1,024 of the log API's connections make room for new ones. A reader that holds all the others needs fewer new connections than before to close an honest one. This was [fixed later](bugs/few-connections-end-a-request.md) for open requests.
- A submitter that states a round trip of 1 s leaves an honest one about a tenth of the capacity, instead of half. The party takes that time on trust, and does not count it as queueing. The earlier rule did so too. It was [fixed later](bugs/overstated-round-trip.md).
