# One party stalled a gateway's payouts by padding a cancellation's result

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** A party put 3.75 MiB beside the entry of a cancellation. Up to half of the gateway's payouts then had no receipt within 2 s.

**Cause.** The SDK accepted any message beside an entry that is no request, and charged later cancellations and lookups for the mean size of the messages that it had read.

**Fix.** Such a result is invalid, and its sender is blamed. Every message that the estimate counts now opens a commitment in the log. The other estimate, of a signing result's size, takes the smallest of four results.
The payouts then had a p99 of 0.18 s.

**Test.** `TestMessageBesideACancellationIsRejected` and `TestMessageBesideACancellationIsBlamedAndTheCallRecovers`.
