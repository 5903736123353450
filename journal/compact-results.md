# Bytes of the signing protocol

With packed envelopes, a payout still took 1,173 bytes out of the gateway and 1,235 into it. The targets were 1,350 and 440. All figures are
frames as `custody bench --payouts` counts them, with the cluster and the load on 16 cores of a shared host. V is the time of one
`ed25519.Verify` during the run. It fell from about 70 to 36 µs between the earlier and the later runs, so compare only within a table.

## Entries: 1,235 to 682 bytes

Each of four signers returned the entry and its salt. A result now has three differences, which protobuf encodes as packed varints, so there
is no decoder of our own to get wrong. The choice is for each item: with one for the whole job, a single retry would make all 256 entries whole.

An equal salt is not enough to call an entry the envelope's own. A party sees the envelope before it is ordered, and a second submitter with the
same grant could log a copy first. The SDK would then rebuild a wrong entry and blame every honest signer. So the relay compares the submitter too.

## Points

A square root takes 0.95 µs with the vector backend and 4.0 µs without, and a signature has 20 points. `669689a` compresses them all, at the
relay and the coordinator, and `9484c62` removes that.

| V about 70 | Affine | All compressed |
|---|---|---|
| bytes out of; into the gateway | 1,190; 682 | 820; 437 |
| overload on loopback, three runs: rate | 81,900, 77,900, 79,200 | 71,400, 69,900, and 82,400 at a V of 56 |
| the same: CPU for each signature | 184, 185, 189 µs | 216, 211, and 181 µs at a V of 56 |
| emulated reference network, 12,000 a second, two runs: p99 | 166, 183 ms | 166, 180 ms |
| the same at 45,000 a second | 629 ms; 12% missed | 462; 737 ms |

The first decision was to keep affine points, on the first of the two runs at 45,000. The second showed that they have no slack there. Only one
link is ever full, a party's inbound one, and only packages travel on it. So the coordinator now compresses a package while more than
96 KiB wait on that connection. The relay tells the two forms apart by their size.

| V about 36, two alternating runs | Affine | Packages compressed on a backlog |
|---|---|---|
| emulated reference network, 45,000 a second: p99 | 783, 730 ms | 604, 547 ms |
| the same at 52,000 a second | 1,213, 1,165 ms | 752, 760 ms |
| the same network, a file of 15,000 payouts, six runs | 0.53 to 0.60 s | 0.45 to 0.57 s |
| loopback, 160,000 a second in calls of 20: CPU | 91, 89 µs | 91, 89 µs |

The target of 440 bytes into the gateway is missed on purpose. It needs compressed commitments, whose square roots the SDK would compute, to
relieve links that are a quarter full at 45,000 a second.

Near the links' capacity 0.2 to 0.3 of the payouts are hedged. Suppressing hedges while three connections have a backlog changed nothing (p99 462 and 495 ms
against 440 and 440 at 45,000 a second), and was dropped.

## Other costs

Tasks of 256 payouts, refills that replace a whole job's nonces, and keys and tables at the start went in together, and were not measured
apart. The gap between envelopes rose from 14 to 20 ms, which [the cost of a block](block-cost.md) explains. After these changes the relay is 6 to 8% of a
replica's profile and arithmetic is most of the signer's and the SDK's, so copies and the scheduler's scan of all tasks were left alone.

| After all changes | V | Result |
|---|--:|---|
| 12,000 a second, 30 ms RTT | 74 | 392 µs a signature, p99 137 ms |
| 110,000 single calls a second, loopback, three runs | 36 | no miss; p99 831, 848 and 984 ms |
| a file of 15,000 payouts, 30 ms RTT, three runs each | about 70; 36 | 0.46 to 0.48 s; 0.39 to 0.48 s |
| 2 and 5 times the capacity in calls of 20, 30 ms RTT | 71 | p99 of the accepted 856 and 909 ms |
| about twice the capacity in single calls | 75 | 1,586 ms, with a generator that was 965 ms late |
| three parties paused for 4 s at 12,000 a second | 36 | no miss; p99 4,164 ms |
