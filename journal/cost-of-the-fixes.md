# What the fixes after the third version cost together

`DURATION=20s scripts/benchmark CUSTODY rtt` with the vector build, on an otherwise idle machine with 32 cores. The two commits ran alternately, three times each, at 12,000 requests a second.

| Round trip | Commit | p50, ms | p99, ms | CPU time for a request, µs |
|---|---|---|---|---|
| 30 ms | 97c0637 | 131, 124, 122 | 169, 141, 139 | 653, 598, 561 |
| 30 ms | 3c9f4a3 | 124, 124, 124 | 140, 140, 141 | 593, 586, 610 |
| 80 ms | 97c0637 | 275, 275, 275 | 295, 292, 295 | 614, 596, 623 |
| 80 ms | 3c9f4a3 | 275, 275, 275 | 292, 292, 295 | 611, 603, 635 |

The difference is within the spread of the runs. The first run of 97c0637 waited 20 s of CPU time for its host, and the others at most 2.4 s. No party was faulty.

The same comparison, after the later fixes of the gateway and the store:

| Round trip | Commit | p50, ms | p99, ms | CPU time for a request, µs |
|---|---|---|---|---|
| 30 ms | 97c0637 | 125, 123, 124 | 146, 141, 141 | 624, 568, 604 |
| 30 ms | d26b927 | 124, 124, 124 | 140, 140, 141 | 603, 607, 605 |
| 80 ms | 97c0637 | 275, 275, 275 | 289, 292, 292 | 598, 598, 601 |
| 80 ms | d26b927 | 275, 275, 275 | 292, 292, 292 | 600, 621, 607 |

And after the fixes of the nonce pools and the catch-up:

| Round trip | Commit | p50, ms | p99, ms | CPU time for a request, µs |
|---|---|---|---|---|
| 30 ms | 97c0637 | 125, 125, 124 | 144, 141, 140 | 630, 617, 598 |
| 30 ms | c463462 | 123, 124, 124 | 139, 141, 140 | 571, 618, 599 |
| 80 ms | 97c0637 | 273, 275, 273 | 289, 292, 292 | 577, 618, 587 |
| 80 ms | c463462 | 273, 275, 275 | 289, 292, 292 | 584, 630, 607 |

And after the fixes of the socket budget, the urgent frames and the admission of reads:

| Round trip | Commit | p50, ms | p99, ms | CPU time for a request, µs |
|---|---|---|---|---|
| 30 ms | 97c0637 | 125, 128, 127 | 144, 149, 146 | 653, 644, 636 |
| 30 ms | 13da3a2 | 125, 125, 125 | 143, 143, 141 | 638, 625, 622 |
| 80 ms | 97c0637 | 275, 275, 275 | 295, 292, 295 | 632, 625, 600 |
| 80 ms | 13da3a2 | 275, 275, 275 | 292, 292, 292 | 650, 610, 629 |

## What users pay for the fixes

The list as it stood at 9c60989.

- After a lost disk, planned work at any party waits until that party has all old messages again, which can take days.
- The request ID index takes 3% more disk, and its filters 1.6% more memory. A nearly idle replica makes up to ten more fsyncs a second, and every replica one for `cosignature-time.log`.
- A replica without a vote log waits up to 4 s at its start for a party that does not answer. So do `monitor --once` and `custody audit`, for up to 5 s.
- A replica holds at most 4,096 envelopes of one submitter that no peer has acknowledged, and refuses more as busy. A client gets at most 160 allowance answers a second for distinct keys.
- Every run of `custody sign` ends with requests to the public log. `bank accept` fetches a consistency proof for each distinct checkpoint. A command that reads a pipe takes 500 ms longer.
- Banks, `custody sign`, `custody reconcile` and the `setup` commands that confirm an epoch need five public logs, so they fail while three are unreachable.
- After a start, `complete` waits for a read of each retained segment, at 40 a second. A party that lacks archived blocks also waits for an answer from each connected peer.
- `store archive` reads the whole retained chain once, and a repeated run reads the archive's copy too. A segment that is copied back can take 30 s to count, and unread damage just below a gap that no peer can supply an hour to be repaired.
- A restarted party is `rejoined` about 120 ms later, in simulation. Three parties that catch up at once get 8.4 MB/s each from congested servers, not 10.
- With dozens of gateways or hundreds of SDK clients, a large batch can wait one more round trip for its nonces, and longer if over 128 clients send one at once.
- Beside a flood of false acknowledgements, the fetch of an envelope that only one or two parties hold can start 0.5 s later.
- A gateway refuses large calls at 360 MiB of calls in progress, not 384, and now counts their headers and the uploads that it has refused.
- A monitor raises `unconfirmed` 1 to 2 s later, makes seven more requests every 30 s, and keeps up to 100,000 uncompared payouts in `keys.json`. Monitors that read long histories delay audits.
- A bank that imported IDs can get one failed run although its import is correct. A payment system must book the empty batch of a refusal, and store one number for each return.
- With `LimitNOFILE=65536`, distant clients beyond about 250 get fewer parallel connections. The holder of a submitter key can displace that submitter's other clients until the key is rotated.
- Submitters get at most half of a replica's descriptors, in equal shares once those are used up, so a low limit admits fewer clients. A repeatedly refused client redials after up to 2 s.
- Under overload, lookups still get up to 1% of a client's capacity, which can refuse more payouts on a slow link.
- On a congested link, or at a round trip above 333 ms, a peer that trickles bytes can delay a range of a catch-up by 6 s instead of 1 to 3 s, and two such peers by 18 s.
- `store check` fails while an unreadable snapshot remains. A peer's false block is not logged if damage separates its child from the next certificate.
- After a party's timeout, a reader waits only 250 ms for that party's proof of the next epoch, so it can miss a conflicting one.
- More conflicts with a thief's payout need the banks' answer before the reissue.
