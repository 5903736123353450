# One party could raise the leader timeout by 750 ms with a statement

Status: fixed. Rank 2. No release had it.

**Found by** a model that compared the tests with their earlier form. The two tests that forbid such a rise had been limited, under version 6, to a timeout that omits claims.

**How it showed.** With their assertions restored, both reported a timeout of 847 ms, against limits of 100 and 347 ms.

**Cause.** [The timeouts followed the highest statement of a single party](../relayed-proposals.md), because a quorum can need one slow disk. Nothing checked that the quorum needed it.

**Fix.** A claim counts only up to the longest recent time for which an own vote waited for its certificate, beyond a round trip and 10 ms. Five honest votes end that wait, so two parties cannot lengthen it by what they state.
The timeouts grow three to four times as fast as the wait, so an honest leader is not replaced at the onset of a slow disk. A claim alone still starts the relay.

Each cell is the worst simulated p99 in ms of 15 attacks and four seeds, at a round trip of 30 ms. No run ended more than two terms.

| | False claims, fast disks | One disk at 200 ms | Two | Three | Five |
|---|--:|--:|--:|--:|--:|
| before | 289 | 1,560 | 1,966 | 2,204 | 2,169 |
| after | 227 | 1,560 | 1,967 | 2,205 | 2,170 |

**A second leader.** No test had let the first leader make the quorum late, and the second use that. A successor that sends few messages is skipped as silent, so the new test gives it keepalives and requires that it leads.
Its 13 attacks took at most 229 ms, and 290 ms before the fix.

**What remains.** If an honest vote really is missing, the claim gets its 750 ms. One of 78 runs without those keepalives took 1.0 s: an honest party had cast `nullify` beyond the second leader's term, and so could not finalize in it.
The others cannot tell that from a faulty party beside two slow disks.

**Cost.** None was measured. Each evaluation of the rules visits the party's live votes once more.

**Test.** `TestTwoFaultyPartiesCannotRaiseSyncDelay`, `TestTwoFaultyPartiesCannotRaiseSyncDelayAboveAnHonestSilence` and `TestFalseClaimsOfSlowDisksGainSecondLeaderLittle`.
