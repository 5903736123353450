# Transport under packet loss

## Problem

With the SDK's broadcast, each replica receives 45 to 60 Mbit/s on one lane. One CUBIC connection carried 28 Mbit/s at 30 ms and
0.1% loss, and 6 Mbit/s at 1%. BBR hides this, but an unprivileged process may be denied it.

## Method

`test/transportbench` on pairs of 2-core virtual machines: MTU 1,500, 100 Mbit/s, random loss in both directions, Linux 7.3 with
CUBIC as the default. The links are tunnels that use the machines' cores, and processors differ between machines. *Bulk* is 60 KB every
8 ms (60 Mbit/s) for 16 s from an idle connection, each frame answered with 7.5 KB. *Burst* is 8 MB at once; its floor is 0.70 s at 30 ms.
*Votes* are 800 bytes every 5 ms. All figures are milliseconds from the scheduled send to the answer, so they include one round trip.

## Options: bulk p99, single runs

| Option | 30 ms, 0.1% | 30 ms, 1% | 80 ms, 0.1% | 80 ms, 1% |
|---|---|---|---|---|
| one CUBIC connection | only 28 Mbit/s | 6 Mbit/s | 23 Mbit/s | 3 Mbit/s |
| one BBR connection | 273 | 431 | 563 | 675 |
| 8 CUBIC stripes | 75 | 28 Mbit/s | 4,162 | 20 Mbit/s |
| 16 stripes | 86 | 44 Mbit/s | 905 | 27 Mbit/s |
| 32 stripes at 30 ms, 64 at 80 ms | 227 | 326 | 1,811 | 1,088 |
| and probes | 263 | 608 | 1,605 | 1,242 |
| and predicting the restart after idle time | 73 | 132 | 1,619 | 1,083 |
| and respecting the receive window | 480 | 140 | 1,850 | 1,019 |
| and at most 20 segments in flight on a stripe | 86 | 124 | 223 | 374 |
| stripes, probes and BBR | 74 | 115 | 208 | 558 |

The first guesses for the long tails were tail loss, the restart after idle time and the receive window. All were wrong. The maxima over
time showed that the tail lay in the first seconds, with 2,000 retransmissions where random loss explains 90: all stripes doubled their
windows together and overflowed the bottleneck's queue. A bound on the bytes in flight removed that. A fixed bound would cap a
connection at 250 Mbit/s, so it grows with the recent rate. The two window refinements were dropped.

Probes made no clear difference to bulk traffic. They stay for the last packets of a transfer: the burst took 1,070, 745, 2,047 and 2,327
with them and 1,441, 1,375, 1,920 and 2,651 without, and votes every 50 ms at 80 ms and 1% had a maximum of 89 against 518. These are single runs.

The variants are in the commit "Stripe connections over several sockets, with variants to compare". QUIC was not tried: quic-go has only Reno.

## Result, as an unprivileged user

| | 30 ms, 0.1% | 30 ms, 1% | 80 ms, 0.1% | 80 ms, 1% |
|---|---|---|---|---|
| bulk p99, BBR denied (3 runs) | 85 to 86 | 132 to 139 | 226 to 255 | 382 to 417 |
| bulk p99, BBR allowed (2 runs) | 84 to 92 | 118 to 130 | 222 to 260 | 374 to 406 |
| burst, BBR denied | 718 to 759 | 756 to 795 | 956 to 1,037 | 1,354 to 1,678 |
| burst, BBR allowed | 721 to 723 | 739 to 762 | 1,042 to 1,078 | 919 to 1,104 |
| burst, one CUBIC connection | 1,349 | above 5,000 | 1,744 | above 5,000 |
| votes p99, BBR denied: two copies on four stripes | 32 to 39 | 38 to 51 | 83 to 88 | 151 to 167 |
| votes p99, two copies on two stripes | 33 | 66 | 88 | 181 |
| votes p99, one copy with probes | 53 | 97 | 142 | 210 |
| votes p99, one CUBIC connection | 56 | 93 | 157 | 256 |

- On loopback there is one stripe. The sender used 20 to 24% of a core for 60 KB every millisecond (before: 20 to 26%), and 10 to 19% for
  300 bytes every millisecond (14 to 21%), on four machines.
- At 2 ms without a limit, 400 Mbit/s first queued for up to 4.6 s, because queueing delay was several times the minimum round trip that the
  bound used. With a floor of 20 ms on that round trip, p99 is 10 to 25. At 30 ms it is 140 to 220, mostly from the start.
- At 3 ms and 1% loss, bulk p99 is 34 to 205: a stall of 200 ms, the length of a retransmission timeout, remains about once in 10 s.
- After a partition of 2 s at 80 ms and 1%, the oldest frame was answered after 2.5 to 3.1 s. The rest is TCP's retransmission timer,
  whose maximum cannot be set below 1 s. `TCP_USER_TIMEOUT` was rejected because it also ends a connection under backpressure.

## Bounds

- Pending handshakes: a full table used to block `Accept`. Now the address with the most handshakes loses its oldest.
- Decoding: the limit of 32,768 fields counted a packed list as one field, which allowed 8 times the frame. The limit is now 1 MiB of
  estimated overhead.
- `Conn.SetLimits` bounds the frame size, send queue and sockets of one connection, for unknown keys and for submitters.

## A new connection under load

With the whole service at 12,000/s and 1% loss, a new client missed 48,000 requests in its first 6 s. Handshakes are slow under loss, and
the first stripe took everything until the second had joined: megabytes in one socket that carries 6 Mbit/s, in front of every later chunk.
The writer now respects the window from the invitation on. Three new clients then had a p99 of 316 to 394 ms and no miss.
