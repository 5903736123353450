# A slow write of the cosignatures' time stopped the applying of blocks

Status: fixed. Rank 2.

**Found by** a model that reviewed the design, from the code.

**How it showed.** While a write of `cosignature-time.log` was over a second late, the party applied no block and took no peer's cosignature. I showed that in a test, and not on real processes.

**Cause.** A cosignature waits until the durable bound covers its timestamp. The collector waited with its mutex held, and each applied block needs that mutex.

**Fix.** The collector chooses the heads and their timestamps under the mutex, and then waits and signs without it. The party's own cosignature still waits for the write, as it must.

**Test.** `TestSlowWriteOfTimestampBoundDelaysNoOtherCall` times out without the fix.
