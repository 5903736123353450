# After a refresh, a gateway keeps the old commitments

Status: fixed. Rank 2.

**Found by** a model that tested real processes.

**How it showed.** An honest replica was down while a refresh ended. During its catch-up, it and two faulty parties gave the gateway the old epoch's commitments. One invalid share then made every signer look faulty, and 6 to 7% of the payouts missed 2 s.

**Cause.** A replica enters an epoch once it has the proof, and answered key queries from a state that had not reached it.

**Fix.** A replica sends keys only while its state is in the connection's epoch. The client asks again.

**Test.** `TestKeysAreSentOnlyInTheEpochOfTheState`.
