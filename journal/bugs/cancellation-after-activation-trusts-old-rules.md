# A cancellation just after an activation left the canonical UUID open

Status: fixed. Rank 1.

**Found by** `TestSpellingsOfAUUIDArePaidOnce`, which failed once on overloaded cores.

**How it showed.** A UUID was cancelled in upper case under version 4. Directly after the activation of version 5, its repeated cancellation returned a proof, and the lower-case spelling was then signed. A reissue would have paid twice.

**Cause.** The SDK also cancels the canonical form unless five parties say that version 5 is not active. It took that from their latest pongs, which can be half a second older than the activation.

**Fix.** Only pongs for pings that were sent after the cancellation's answer count, as for the creation of keys. If the rules stay unknown, the second cancellation is attempted, and the call fails without it.

**Cost.** Under version 4, cancelling a UUID that is not canonical takes one more round trip.

**Test.** `TestCancellationJustAfterAnActivationCoversTheCanonicalUUID`.
Without the fix it failed in three of five runs, since a ping can refresh the pongs in time.
