# Ten thousand monitors

## Problem

10,000 monitors that each make a pass every 10 s may raise the p99 of signing by at most a tenth. [One pair of runs](lookup-cost.md#10000-monitors) had 13%.

The test machines allow 20,000 descriptors, and that limit cannot be raised there. A replica then keeps 8,720 readers' connections. It closed the least recently used, so with more monitors polling in turn, every one had lost its connection.
A higher limit only moves that cliff. Accepting and closing took more of a replica's CPU time than computing the responses, which was a tenth of the HTTP server's time.

| Option | Result |
|---|---|
| Close a random connection. | About three quarters would be kept, but a flood of connections would also end running downloads. Not built. |
| Answer with `Connection: close` near the limit. | Whoever holds idle connections would make every audit reconnect for each tile. Not built. |
| **Only 1,024 connections are evictable, and the others stay until they end or time out.** | 77% of the monitors keep their connections. A new reader always gets in, as before. |

**The cost:** an attacker who holds all other connections can evict a new reader's with 1,024 connections, instead of with 8,720.

## Measurement

`packetcluster` emulated the reference network, with all servers on eight cores with AVX2 and 12,000 payouts/s for 14 s. Five `monitorload` processes ran 2,000 monitors each on other cores, and had connected before the load began.
Each cluster was measured without the monitors and then with them, and the builds alternated. The host was disturbed in the first run of each build, whose virtual CPUs waited 77 s in all.

| | p99 without monitors, ms | With | Increase | Replicas' CPU time that they add to a payout, µs | Passes that missed a party |
|---|---|---|---|---|--:|
| before | 226, 223, 213 | 520, 247, 235 | 130%, 11%, 10% | 124, 118, 102 | 1.2% |
| after | 226, 219, 215 | 281, 219, 230 | 24%, 0%, 7% | 87, 74, 79 | 0.5% |

A pass's p50 fell from 101–111 ms to 67–71 ms.

A later build, with other changes to the signing path, was measured in the same way on a quiet host. With 7,500 monitors every 7.5 s the parties get as many polls, and keep every connection.

| Monitors | p99 without them, ms | With | Increase | Replicas' CPU time that they add, µs |
|---|---|---|---|---|
| 10,000 | 226, 210, 221 | 237, 219, 228 | 5%, 4%, 3% | 114, 83, 75 |
| 7,500 | 221, 204, 215 | 242, 215, 237 | 9.5%, 5%, 10.2% | 66, 64, 78 |

So the goal is met with 10,000 monitors, but without much margin. We had expected the second row to be better. In its two worse runs the p50 also rose by 20 ms, against at most 6 ms in the other four, and the cause was not examined.
The limit of 16,384 connections itself is still unmeasured.
