# A history hash that a successor can verify

**Problem.** The hash chained whole batch files. A successor gets the booked lines in one file, so it could not recompute the hash, and took any.
A missing batch or a forgotten refusal was then paid again. The hash was also optional, and did not cover the key list.

| Option | Why not, or why |
|---|---|
| Take each batch as its own file, and recompute the chain | It needs the batch of each refusal and key list too. A successor's chain starts from its import, so the next successor would need the whole line of ledgers. |
| Print a second digest beside the hash | Payment systems would have to store a new value, and it would be one more option to forget. |
| Verify at the successor's first `accept` | `init` would need no new option. But `set-keys` could write a batch first, whose hash would then pass for a verified one. |
| **Split the 32 bytes into a chain and four order-independent parts** | Chosen. Payment systems store what they stored before, `init` can name the file that differs, and no unverified ledger exists. |

The parts have 32 to 64 bits. That is enough for a bank's own mistakes, and whoever can edit the ledger needs no collision. The chain comes first, because an export's `MsgId` is its first 14 digits.

**The payouts' part covers only request IDs.** The first plan also covered `replaces`. But a ledger learns some families of its import only later, and an earlier successor's import does not show which lines were booked.
The same `--paid` file would then not give the same hash. So `init` does not notice a booked line whose other fields were edited.

**Returns are not covered.** A ledger that lacks one only rejects a replacement, and a batch for each return would double the bank's bookings.
That reasoning missed the payouts of unbooked batches, which [a recovery then paid](bugs/review-recovery-pays-stopped-payout.md).

**Only a narrower key list writes a batch.** With a batch for every change, the usual "add a key and accept again" would list an empty batch first. A backup that lacks a wider list only rejects more.
The price is `--keys-changed`, since the current list can be later than the last hash. Such a successor's first run writes the empty batch.
`init` does not, because a crash would leave a pending batch without a journal, which looks like a damaged ledger.

## Cost

`bank accept` of a million private payouts ran on 3 cores, which it shared with an idle cluster. The machine's load average was about 80, so the runs vary by more than the change does.
The builds alternated. The figures include the changes of [the index](bank-returns.md).

| Build | Seconds | Peak memory, MiB |
|---|---|---|
| release `de5420b3` | 12.5, 12.5, 11.4, 11.5 | 443 to 446 |
| the commit before the bank's fixes | 12.3, 16.1, 16.1, 14.4 | 397 to 462 |
| with the bank's fixes | 14.0, 15.5, 13.9, 16.9 | 463 to 558 |

An earlier series compared only the release with a later build: 12.5, 12.3 and 9.9 s against 14.1, 17.9 and 13.4 s. The bank's fixes got the blame for that at first, but the second row shows most of the gap without them.

The release's binary has `GOEXPERIMENT=simd`, and a plain `go build` does not. A later series built each commit both ways, and measured CPU time, at a load average of over 200. The builds alternated.

| Build | CPU seconds | Seconds | Peak memory, MiB |
|---|---|---|---|
| release `de5420b3`, with `simd` | 34.8, 29.8, 32.6 | 18.8, 15.0, 15.9 | 452 to 467 |
| `1b3c7cc1`, with `simd` | 33.4, 35.6, 33.2 | 17.7, 18.4, 17.0 | 463 to 542 |
| release `de5420b3`, plain | 39.4, 40.1, 40.7 | 18.5, 19.6, 20.5 | 408 to 447 |
| `1b3c7cc1`, plain | 44.1, 42.1, 45.1 | 21.7, 20.8, 25.2 | 472 to 553 |

The build option alone adds 23% to the release's median CPU time, which is about the size of that gap. With the same option, the fixes add 2%, and 10% in a plain build, while runs of one build differ by up to 17%.
`perf` shows the same shares for both `simd` builds, each within about one point: signatures 29%, the ledger's rules 26%, JSON 21%, and the index 5%.

The index of that batch grew from 24 to 47 MiB. The first run on the release's ledger took 3.5 s, in which it rebuilt the index.
