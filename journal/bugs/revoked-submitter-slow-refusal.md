# A revoked submitter's refusals took up to 6 s

Status: fixed. Rank 2.

**Found by** a model that revoked submitters under load.

**How it showed.** At a round trip of 90 ms, the slowest `forbidden` took 6.1 s. In our repetition with 100 calls a second for 30 s, it took 2.5 s for single calls and 4.7 s for batches of 20.

**Cause.** The connection of a revoked key may have two open submissions. A replica answered further envelopes as busy, and the SDK sent them again after a backoff of up to 1 s.

**Fix.** The replica refuses such an envelope before it reads the connection's next request, and opens no submission. The same loads then gave 1.2 and 1.0 s, and 1.8 and 1.2 s in a second run. We did not trace the rest; the client has to reconnect at the revocation and every 20 s.

**Cost.** None measured. A revoked key now gets one envelope verified at a time on each connection, where it had two.

**Test.** `TestEachEnvelopeOfARevokedSubmitterIsRefusedAtItsFirstSubmit` in `internal/replica/clientapi` got "too many submissions are open" without the fix.
