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

**Random pairs have long absences too.** A paused party is in the next pair with a probability of 2/7, so its absence has no limit. In a [traced run](../returning-parties.md) of 60 s with seed 2, on separate machines with an MTU of 60,000,
the worst window was 2,507 ms. One party had been drawn repeatedly, and was away for **26.4 s**. It had missed 18.7 MB, which take 1.5 s of the link. With the live envelopes, a reconnection and a receipt, the floor is 1.8 s. The stall was 2.36 s, and its bound 5.4 s.
The other 17 returns followed absences of 2.1 to 6.8 s, and stalled for 0.35 to 1.21 s. So the earlier claim that the misses come from absences of a few seconds was wrong for this run.

**Why it is open.** A stall is about 0.55 s plus T/14.5, and passes 2 s at T = 21 s. No design moves that point beyond 33 s, so the rest is the deliberate return bound. A model that did not write the changes has yet to judge that.

At 100,000 payouts/s on 1 Gbit/s, a pair now catches up from a pause of 15 s in 2.3 to 3.8 s, and a failure 4 s after its return [misses nothing](../returning-parties.md).

**A later attempt** [shortened the start of a catch-up](../catch-up-speed.md) by about 0.3 s. On seven busy cores, the stall after a pause of 15 s fell from 1.7 to 2.3 s to 1.4 to 1.6 s. That is still 0.44 to 0.65 s above the floor,
and most of the excess now follows the transfer: a term change, a first block and the signing of the backlog.

**A third attempt** [profiled the catch-up of 1.5 million payouts](../catch-up-speed.md#a-further-attempt-at-the-rate-which-gained-nothing). It takes 9 µs of CPU time a payout, of which 1.1 are serial, and waits neither for fsyncs nor for the window.
Four changes left it at 4.3 to 4.7 s on five busy cores or made it slower, and none is kept.

**Test.** `TestLongAbsenceOnLimitedLinksKeepsPromisedLatency` shows the floor on any host: two runs stalled for 6.4 and 6.6 s after 16 s on 12 Mbit/s. A second expected failure ran `random-pairs` at 1,000 payouts/s, where the bug can show only on a slow host: one run on two cores had a worst window of 823 ms. It passed either way, so it is now `TestChangingPairsKeepTheHistoryCorrect`, with the same assertions. `BenchmarkFaults` runs 12,000/s, and requires the return bound at each step.
The test once required 2 s of a pair that had missed 3.2 MB on 12 Mbit/s, which that link cannot carry. That scenario now tests [the speed of the catch-up](slow-link-catch-up.md).
