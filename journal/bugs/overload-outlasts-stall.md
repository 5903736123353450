# A stall that began during an overload was reported as an overload until it ended

Status: fixed. Rank 2.

**Found by** a model that tested the gateway's limits on real processes.

**How it showed.** Three parties were paused for 15 s, just before an overload ended. All of the remaining 50 calls a second got `overloaded`, also those of the last 7 s, which should have waited and been signed.

**Cause.** Each refusal prolonged the overload by 1.2 s. Without answers every call waited for over 0.1 s, and was refused.

**Fix.** The overload of each class ends, with its measured growth, once the parties are not saturated and have not answered for 2 s. The 200 calls that the script counts are now signed.

**Cost.** A load that stays excessive collects a backlog in a long stall, as it does if the stall comes first.

**Test.** `TestStallEndsAnOverload` failed without the fix.
