# The whole service on real networks

Seven 4-core virtual machines and one to three more for clients, with an MTU of 1,500. Servers ran as an unprivileged user that was denied
BBR. Unless a row says otherwise the network is the reference one: 30 ms RTT, 0.1% loss each way, CUBIC, 100 Mbit/s for each party. The load
is 12,000/s in single calls. Traffic passes through tunnels that take about one core of each machine, and `ed25519.Verify` took 46 to 97 µs.
Each row is one run, on the build of the hour: the first five on 04bda6d and the next few commits, the others on f84ea2f with vector arithmetic.

| Case | Worst-window p99, ms | Misses |
|---|--:|--:|
| no loss and no limit | 228 | 0 |
| leader and successor paused for 15 s; they had caught up 12 and 21 s after their return | 616 | 0 |
| leader and successor wiped at a million entries | 444 in the worst second | 0 |
| 1% loss, a new client | infinite | 48,035 in its first 6 s |
| the same after the fix in [transport.md](transport.md), three runs | 394, 316, 346 | 0 |
| two parties lying in five ways, 11 s each | 667, under the flood | 0 |
| 500 IOPS with 2 to 3 operations an fsync, leader and successor paused for 10 s | 823 | 0 |
| 500 IOPS with 8 to 10 operations an fsync, the same fault; a block's fsync took 46 ms | 1,249 | 0 |
| distances of 3 to 79 ms, the two nearest parties paused for 12 s | 500 | 0 |
| three audits at once, from the client's machine | 304 | 0 |
| **a different pair paused every 0.3 to 1 s, three runs** | **infinite; 2.1 to 2.3 s for those answered** | **26,000 to 68,000** |

The Byzantine parties were not the leaders in that run, so their equivocation and late proposals never acted. Those are covered on one machine only.

## The changing pair on 100 Mbit/s

Without a bandwidth limit this fault is handled. With it, a party that wakes is needed at once, and must first receive what it missed: 3.5 MB
for each second, over the 40 to 65 Mbit/s that live traffic leaves. A party that is drawn twice in a row needs about a second for that. In one
run 70% of the payout batches were also hedged, which adds packages to the same links. Fetches between replicas were small (4 MB). Compressing
envelopes on the client lane should about halve the bytes of real payouts. It was not tried: it would let an observer of packet sizes learn how
similar the payouts in an envelope are.

That explanation was only half right. The SDK also stopped sending envelopes to a party whose ping was a second overdue. Such a party then had to
fetch them from peers, at the pace of a catch-up, while the cluster waited for it. The rule is deleted: a connection that stays silent ends after 4 s
anyway, and a party that is catching up gets no envelopes. Worst-window p99 in ms for three seeded schedules, alternating, with servers of 82c4d64:

| | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| with the rule | 1,955 | 2,055 | 2,292 |
| without it | 965 | 1,044 | 1,494 |

None of these six runs had a miss. Of two earlier runs of that build with the rule, one had 1,684 ms and the other 7,358 misses.

## Against the release

Two parties were paused for 15 s of a 40 s run: the leader and its successor, or for the release parties 1 and 2. Three alternating runs each.

| Build | Worst-window p99, ms | Misses of 480,000 |
|---|---|---|
| the release | infinite | 214,759; 292,576; 281,423 |
| 82c4d64 | 1,602; 1,408; 1,131 | 0 |
| 02e025f, ten minutes later, not alternating | 390; 422; 635 | 0 |

Just after the second row, two of the five running parties were losing 22 and 27% of their CPU time to their hosts. The third row has both the
deleted rule and, probably, quieter hosts, so the two gains are not separated.

## Overload

The links carry about 23,000/s. Runs of 10 s from an idle client, on 0ab7ca3's predecessor:

| Offered | Answered a second, until the last answer | p99 of those answered, ms |
|---|--:|--:|
| 44,000/s | 18,200 | 994 |
| 110,000/s | 14,300 | 1,249 |
| a second submitter at 50/s beside that | all | 414 |
| 2,000/s of 16 KB messages; a replica peaked at 302 MiB | 870 | 1,165 |

On 82c4d64 the first two rows were 19,300/s and 17,600/s, both at 927 ms. After three parties had been paused for 71 s, the first full second had a p99 of
200 ms. Through a gateway with TLS, 8,000 lookups a second alone had a p99 of 444 ms. Beside 12,000 payouts a second, the payouts had no miss and a p99 of
1.4 s, and 4,600 lookups a second were answered. Both load generators shared one machine.

## Mistakes in the set-up

- A gateway and a load generator that verifies every receipt do not fit one 8-core machine together with the tunnel.
- With the load generator 30 ms and 0.1% loss away from the gateway, its eight HTTP/2 connections could not carry the 240 Mbit/s of receipts.
  The backend belongs at the gateway's site.

## Scaling out

8-core machines for replicas and clients, the largest MTU, payout messages in calls of 20, ce8180d with vector arithmetic. Each point is the
goodput of one overloaded run of 8 to 10 s; the p99 of the answered requests was 0.7 to 2.1 s.

| Signers of a party | RTT | 1 client | 2 | 4 | 8 | Limit at the right end |
|---|---|--:|--:|--:|--:|---|
| one, on the replica's machine | 30 ms | 64,000 of 70,000 | 81,000 | 120,000 | 135,000 | that machine, 80 to 87% busy |
| the same, other machines | 2 ms | | | 102,000 | | |
| one 4-core machine | 2 ms | 98,000 of 110,000 | 125,000 | | 135,000 | the signers, 93% busy |
| two 4-core machines | 2 ms | | | 166,000 | 166,000 | probably the slowest replicas; the one sampled was 75% busy |

The release reached 240,000/s with more signer machines, so this end is not shown to have kept its rate. A saturated replica's profile is flat:
17% system calls, 14% apply, 13% preparing envelopes, 10% compressing blocks, 9% allocation.

## Other systems

On the 8-core machines at 30 ms RTT and 12,000/s, three runs of 8 s each: CometBFT with a propose timeout of 200 ms had a p99 of 500, 598 and
394 ms, and Tessera 189, 208 and 208 ms. custody had 133 ms in one run. CometBFT's p50 of 210 ms equals its earlier p99 ([peers.md](peers.md));
this time it ran with CUBIC and was not tuned again, so the earlier figure is the fair one. Its runs at 45,000/s and more did not finish within
20 s. Tessera had a p99 of 1.8 s at 30,000/s and 0.6 s at 40,000/s.
