# A small call waited behind its client's large call

Status: fixed. Rank 2.

**Found by** a model that read the send queue after [the collapse of large batches](../large-calls-and-full-mempools.md).

**How it showed.** One gateway got 20 single calls a second beside large batches, on the emulated reference network with five shared cores. Each cell has three alternating runs of 13 s, on a busy machine.

| Large calls | Figure, in ms | Before | After |
|---|---|---|---|
| 1,000 messages of 16,000 bytes, every 2.5 s | single calls, p99 | 1,366, 1,014, 1,004 | 752, 775, 641 |
| | single calls, p50 | 823, 247, 281 | 485, 398, 320 |
| | large calls, p50 | 4,509, 2,096, 1,916 | 2,742, 2,075, 2,507 |
| 15,000 private payouts, every 3 s | single calls, p99 | 882, 1,055, 918 | 936, 723, 1,408 |
| | large calls, p50 | 2,034, 2,203, 1,805 | 1,916, 1,684, 1,897 |

The payouts were limited by the cores, and show no difference.

**Cause.** All envelopes shared one queue, ahead of the jobs. An abandoned envelope was dropped, but its jobs, which are about as large, were sent.

**Fix.** The envelopes of large calls have a third queue, which every other frame overtakes. Only an envelope's own jobs and release wait for it. If it is dropped, its jobs are sent without their content, since the party must still erase their nonces.

**Cost.** A large envelope now follows the jobs of the previous one, so it reaches the four signers later than the other parties. A small call still waits for the one envelope that is being written, and for what the kernel has buffered.

A lasting overload of the link gains nothing. On 25 Mbit/s with batches of 5,000 payouts at 12,000/s, six runs each signed 3,300 to 4,900 a second with the third queue, and 3,800 to 5,900 without it. The means differ by a tenth.
The single calls' p99 was 1.7 to 3.2 s with it, and 1.7 to 2.3 s without. We also tried giving large jobs only a quarter of the envelopes' bytes, and letting jobs below 4 KiB overtake them. Three runs had a p99 of 1.9 to 4.4 s, so we dropped that.

**Test.** `TestSmallCallOvertakesTheQueuedEnvelopesOfALargeOne` fails without the fix. `bulk_test.go` in `internal/network/transport` and `TestJobOfADroppedEnvelopeKeepsOnlyWhatNamesItsNonces` cover the rules.
