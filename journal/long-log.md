# A log for years

## Problem

A party kept 440 bytes a request and could remove none. A wiped party replayed every block. Damage was found only
when read, and then the replica exited and rebuilt everything; one catch-up met a flipped bit at two peers and stopped
the service. An index merge needed free space equal to the index, and no whole replica had held more than 45 million entries.

## Design

These looked like four mechanisms. They became one when the snapshot was made to authenticate every stored record: each
branch of the log holds the digests of its children's canonical encodings. Any record can then be taken from any peer and
checked with one SHA-256. Scrubbing is the walk over that tree without peers, repair is the walk over one range, and snapshot
sync is the walk over a store in which everything is missing.

| Question | Options | Choice |
|---|---|---|
| How to replace a record | Byte streams need identical bytes from a peer, which compressors do not promise. Rewriting a whole file costs 80 MB for one bit. | Tables with slots. They also replace truncation at recovery and the two offset files. |
| How to commit to salts | A running hash in the state is checked only at the end, and names no Byzantine party. | Digests in the branches: 2.1 bytes an entry. |
| When to compress blocks | Sealed segments need a second format and a background rewrite. | Each block as it is written. |
| Public keys in entries | S2 over 16 entries cannot remove a key that occurs once in them. | A key number. |
| How a replica takes a snapshot | Each component could learn to jump. | It stops, installs the file and starts again in the same process. |
| Damage in the index | Peers cannot help, since fingerprints have a local key. | Each run names its range of entries, and is built again from them. |
| `store open` beside a replica | A read-only open misses the entries above the snapshot. A Unix socket has a short path limit. | The store lane, with the replica's own key. |

The alternatives were rejected on paper, not measured.

All figures are from one 32-core virtual machine with one virtual disk. Other work shared it throughout, from a few cores to a load
average above 200. Each figure is a single run unless it says otherwise.

## Disk and CPU

`extendlog -payouts` wrote 10^7 version 2 payouts with random salts, amounts, names, IBANs and references, sequential IDs and 2,000
Zipf-distributed keys, in blocks of five envelopes of 24. Random IDs would add about 30 bytes, and blocks of a few requests several hundred.

| Bytes a payout | Chain | Log | Index | Total | Target |
|---|---|---|---|---|---|
| | 78 | 80 | 16 | 174 | 200 |

The price is CPU. Three alternating runs of `BenchmarkRequestPath` gave 3.8, 4.1 and 3.8 µs a request before, and 6.0, 6.0 and 5.8 µs after.
Zstandard is 1.3 µs of that. The scrubber first ran at 16 MiB/s, which took 0.11 cores on the small records of the log. It now runs at 4 MiB/s.

## Seven replicas on 1.008 × 10^9 entries

`extendlog` built the first 10^9 in 28 minutes, with the production state machine and store, skipping only the ID lookups. The requests have
one salt and one message, so the log has 22 GB; the index has its real 14 GB. Six segments of blocks were archived. The seven replicas share the
old files as hard links, and so also each read from the device. The index had one run in each partition, its best case.

```sh
go run ./test/largelog/extendlog -dir DIR -requests 1008000000
go test ./test/largelog -run '^$' -bench Load -benchtime 1x -dir DIR -requests 1008000000 -duration 20s -cached 40
```

The load is 12,000 fresh requests/s at 30 ms RTT for 20 s, with 120 retries and 120 conflicts a second of random old IDs. 500 monitors each make
a pass and verify a random consistency proof every second, while two parties serve a forked checkpoint. The restart follows a kill after the load.

| Log | Index in the page cache | p50 | p99 | Worst window | Restart |
|---|---|---|---|---|---|
| 10^4 entries, two runs | | 124, 155 ms | 189, 254 ms | 200, 265 ms | 0.9, 1.7 s |
| 10^9 | 40% | 139 ms | 422 ms | 448 ms | 2.8 s |
| 10^9, one party in its largest merges | 40% | 181 ms | 814 ms | 856 ms | 2.3 s |
| 10^9 | evicted every 2 s | 457 ms | 1,602 ms | 1,805 ms | 1.4 s |

These runs had no miss. In every run, those below included, no answer was wrong and every monitor pass blamed exactly the two forking parties.

**The target of a p99 within 20% of an empty log's is missed.** Nine other runs on the large log refused 7% to 71% of the requests as overloaded,
and two on the small log refused 7% and 9%. Seven of the nine lacked some of the changes below, and also evicted the log every 2 s. One had the settings
of the table's last row, and refused 7%. The ninth had the whole index cached, during heavy other work.
A later control on an idle machine separates the disk from the code. With the whole index cached, the p99 was 164 ms, with no miss and a restart
of 2.1 s. With 40% cached, 107,835 requests were missed, and the p99 of the others was 3.2 s. In the cold runs most lookups waited for the device.
It serves 73,000 random reads/s alone, but only about 17,000 beside the fsyncs of seven replicas. A disk for each party was not measured.

What the failed runs led to. The noise hid the gain of each, except the last.

- The index lookup ran before an envelope was acknowledged. It now overlaps consensus.
- Runs and single records are read without readahead, which is 8 MiB on this device.
- A start replayed up to 262,144 cold lookups, and took 10 to 20 s. Snapshots are now 65,536 entries apart.

## Snapshot sync

`BenchmarkRejoin` wipes a party of a cluster with 10^7 payouts, under 12,000 requests/s at 30 ms RTT. Two peers offer false snapshots and alter entries, salts and blocks.

| | Time to rejoin | Bytes an entry | p99 of the load |
|---|---|---|---|
| Snapshot sync | 15.1 s, of which 11.3 s for 10.3 million entries | 74 | 149 ms |
| Replay, in the same build | over 176 s | 321, computed for the envelopes | |

The replay had nearly caught up when the load filled the disk; I had not bounded it. Against the first layout's replay, about 280,000 entries/s
by an earlier estimate, the 915,000 entries/s are a factor of 3.3, not 5. The peers' pacing and the round trips are the likely limit.

The pacer takes scheduling delay for congestion. On a saturated machine the same sync took 43 and 71 s. With 100 Mbit/s for each party it fetched
40,000 entries/s and the party rejoined, but the load had misses. The load average was 290, so that run does not show whether the transfer leaves room for live requests.

## Model for 15 × 10^9 entries

Linear in the measurements above.

| | 10^9 | 15 × 10^9 |
|---|---|---|
| Disk; with all messages archived | 174 GB; 95 GB | 2.6 TB; 1.4 TB |
| Index reads at 12,000 requests/s | up to 36,000/s | up to 60,000/s |
| Free space and time for a partition's largest merge | 0.9 GB, 7 s | 13 GB, 2 minutes |
| Snapshot sync on fast links | 18 minutes | 4.6 hours |
| The same on all of 100 Mbit/s | 1.6 hours | 25 hours |
| One pass of the scrubber | 14 hours | 9 days |

Memory does not grow with the log: a replica peaked at 415 MiB. A restart's replay makes up to five reads an entry in place of one.

## Later measurements

The index has since gained [filters](id-filters.md), which replace the model's index reads and memory. `extendlog` became `logtool extend`.

**Disk.** With envelopes stored as frames, 360,000 payouts of `custody bench --payouts --uuids` on a real cluster took 78 bytes of chain, 115 of log and 15 of
index, 208 in all. That missed the target of 200, because S2 does not compress the hexadecimal digits of a random ID;
[storing a UUID as bytes](envelope-frames.md#disk) has since lowered it to 183. The 10^7 generated payouts with
sequential IDs took 83, 80 and 15 bytes, 178 in all.

**Snapshot sync** through the transfer service, in `BenchmarkRejoin` as above, fetched 77 bytes an entry, against the first layout's 321.

| Workers | Time to rejoin | Fetching 10^7 entries | p99 of the load |
|---|---|---|---|
| 10, at a load average of 90 | 15.2 s | 11.4 s | 240 ms |
| 10, at a load average of 60 | 10.8 s | 8.2 s | 176 ms |
| 24, at a load average of 60 | 11.1 s | 8.0 s | 173 ms |

I had guessed that round trips were the limit, but more workers gained nothing. The servers' budget starts low and takes 2 to 3 s to grow. After that the rate was
1.8 million entries/s, which is 6.4 times the estimate for a replay; over the whole of this short sync it was 3.1 to 4.6 times.

## Weaknesses

- A block that every other party has archived cannot be repaired or fetched. The cluster test found this by archiving the damaged party last.
  The operator must copy the segment from an archive, or archive with `--skip-damaged`.
- Rebuilding a damaged run of the largest size reads the whole log, and a lookup in the damaged page stalls that replica until then.
- If the file `archived` is lost, the replica fetches the archived blocks again.
