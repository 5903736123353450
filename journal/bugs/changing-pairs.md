# Calls wait for over 2 s while the quorum needs a party that has just returned

Status: open. Rank 2.

**Found by** the model that ran the pause schedules on the reference network.

**How it showed.** Five honest parties are reachable at all times. With a random pair paused every 2 to 4 s, the worst window was 2.0 to 3.1 s. If a pair returns after 120 s and another fails at that moment, calls stall for 11.1 to 11.6 s.

I repeated this on one shared machine, with the packet emulator and 12,000 payouts/s on 20 cores. No run had a wrong answer.

| Schedule | Load average | Worst window, ms | Longest stall, ms | Misses |
|---|--:|--:|--:|--:|
| `random-pairs`, seed 1, 60 s | 25 | 1,684 | 1,356 | 0 |
| `random-pairs`, seed 2, 90 s | 22 | **2,769** | 2,304 | 0 |
| `return-60s` | 190 | infinite | 5,815 | 158,329 |

Each return kept its bound of 1 s + T/6. I did not trace single requests.

**Cause.** A party cosigns only what it has stored and applied. If it cosigned whatever three others had, three parties could log what they like. So when the quorum needs a party that was away, nothing is signed until it has fetched the missed blocks.

## What no design can remove

A payout's frame has 59 bytes, so a party misses 708 kB for each second of absence at 12,000/s. A link of 100 Mbit/s carries at most 12.5 MB/s. The floor is therefore T/17.7, plus one round trip to ask and the six delays of a receipt, together 120 ms.

| T, s | Floor, s | Measured on separate machines, s | Above the floor, s |
|--:|--:|--:|--:|
| 1 | 0.18 | 0.36 to 0.54 | 0.2 to 0.4 |
| 4 | 0.35 | 0.76 to 1.12 | 0.4 to 0.8 |
| 15 | 0.97 | 2.1 to 2.7 | 1.1 to 1.7 |
| 60 | 3.5 | 5.4 to 6.3 | 1.9 to 2.8 |
| 120 | 6.9 | 11.1 to 11.6 | 4.2 to 4.7 |

The floor passes 2 s at T = 33 s. A better encoding only moves that point: the random salts alone, 16 bytes a payout, take T/65, and pass 2 s at T = 122 s. So no design in which a party checks what it cosigns keeps the promise for every absence on a finite link.
Faster links move it in proportion.

The rest is not inherent. It is the 10 MB/s that a transfer reaches instead of 12.5, the term change, reconnecting, and signing the backlog.
The misses with random pairs are of that kind, since their absences are a few seconds long. Those steps were [shortened before](../transfer.md), and I found no defect to fix in them.

**Decision.** A returning party counts as one of the five only after the return bound, as the [security model](../../docs/security.md#returning-parties) now says. On fast links a [measured window](../catch-up-window.md) has since raised the rate of a catch-up.

**Why it is open.** The floor explains the long absences. It does not explain the misses with random pairs, and the return bound only describes them. They were not measured again after the measured window.

At [100,000 payouts/s](../fast-network.md) on 1 Gbit/s, a pair catches up at about 370,000 a second. A failure 4 s after its return from a pause of 15 s stalled calls for up to 2.9 s.

**Test.** `TestChangingPairsKeepPromisedLatency` runs `random-pairs`, and is an expected failure that depends on timing. At its 1,000 payouts/s, the bug can show only on a slow host: one run on two cores had a worst window of 823 ms. `BenchmarkFaults` runs 12,000/s, and requires the return bound at each step.
The test once required 2 s of a pair that had missed 3.2 MB on 12 Mbit/s, which that link cannot carry. That scenario now tests [the speed of the catch-up](slow-link-catch-up.md).
