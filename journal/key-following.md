# Following a busy key

The monitor read one entry a round trip, which is 12 a second at 80 ms, and checked for no forks meanwhile.

## Options

The first three were calculated, not built.

- **Scan tiles.** It needs no new endpoint, but every merchant downloads the whole log.
- **Large sequential pages.** A party sends 20 Mbit/s to bulk readers, so one page at a time gives about 13,000 entries/s.
- **Forward windows of indexes.** They are parallel, but a rarely used key makes the server scan the log.
- **Backward pages with a multiproof, and unproven hints of where later pages start.** The reader derives each index from
  the entry before it, so a page can omit nothing, and a false hint costs only a discarded request. This was built.

Heads are asked for at the accepted size, 100 keys a request. Honest parties then give the same answer, so three equal
answers replace seven proven lookups of 3 KB for each key. Cancellations are outside the chain, so they are not listed.

## Measurements

A real cluster, 80 ms between the monitor and every party, on a shared machine at a load average of 50 to 135.

| Work | Result |
|---|---|
| one key at 2,000 payouts/s | complete up to the accepted checkpoint in every sampled pass |
| 2,000 keys at 6,000 payouts/s | about one pass behind, no alert |
| history of one key, 331,179 entries, start-up included | 5.1, 5.7 and 5.2 s: 58,000 to 65,000 entries/s |
| history of 2,000 keys, 256 walks at a time | 19,000 entries/s |
| the same with 24 long walks at a time, on a later build and a larger log | 37,000 entries/s |
| unknown payout, after its grace period | 0.5 to 1.0 s in four trials |
| a file of 15,000 payouts, signed while monitored | no alert |

With 256 walks, the pages probably waited in the bandwidth queues for longer than the hedging delay and were fetched twice.
Sparse keys stay slower, because each entry needs about ten proof hashes.
