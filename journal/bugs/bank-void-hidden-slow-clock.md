# A cache and a slow clock hid a void from the bank

Status: fixed. Rank 1.

**Found by** a model that tested the bank's ledger, with a caching proxy and an offset clock.

**How it showed.** The bank read the parties through a proxy that cached `/checkpoint`, and its clock was 20 s behind. After a void's `submit` had ended, `bank accept`
exited with 0 and booked the void payout. A clock that was 4 s slow, which is tolerated, did the same. Either fault alone gave exit code 1.

**Cause.** The checkpoint's age was judged by the local clock, and the local clock by that checkpoint. A checkpoint that is as old as the clock is slow passed both checks.

**Fix.** `FetchCurrentState` sends 32 random bytes to `/size/<challenge>`, and each party signs them with the size of its tree and its time. The reader then needs a checkpoint
that is at least as large as five of those sizes. Any five parties share an honest one with the cosigners of each earlier checkpoint, so no clock takes part in the argument. The time
checks remain. The third-latest stated time is returned too, as a reading of the parties' clocks that no cache can make older.

| Option | Why not, or why |
|---|---|
| `submit` waits twice the tolerance. | It covers 4 s, and not 20 s. |
| Three parties sign the challenge with their size. | Two liars and one honest party that lags would agree on the old size. |
| Three parties sign the challenge with their time, which replaces the local clock. | It needs only three URLs, but still orders events by clocks. |
| Five parties state only their last proposal. | It saves the wait for a publication, but says nothing about payouts, and callers also compare those with the checkpoint. |
| **Five parties sign the challenge with their size.** | The reader keeps listening after the fifth answer, so two quick liars with huge sizes cannot displace two slow honest parties. |

**Cost.** A reader must reach five public URLs, not three. It makes one more round trip, and under load waits for the next publication. It cannot read a cluster that lacks
`/size/`: accepting a 404 would let a proxy turn the challenge off.

**Test.** `TestSlowClockAndCacheCannotHideVoid` in internal/verify/logclient.
