# An overloaded client replaces the sessions of busy parties

Status: open. Rank 2.

**Found by** [alternating runs](../release-figures.md#against-the-fifth-version) with `de5420b3`, which does not have it.

**How it shows.** Offered 90,000 payouts/s on the reference network, a quiet machine answers 58,000 to 71,000/s instead of 72,000 to 75,500. The p99 of the answered calls is 1.4 to 1.9 s instead of 0.9 to 1.4. No answer is wrong, and no nonce is reused.

**Cause.** A party whose oldest job is older than two slacks and 250 ms counts as failed, and all its sessions are replaced outside the hedges' budget. In an overload, each party reaches that age now and then.

**Tried.** [A repair](../busy-hosts-against-the-release.md#a-repair-that-was-not-kept) cut the hedges to between 3 and 7%. It was removed, because it brings back the signal that had stopped the hedges beside a stalling signer, and that case was not run again.

**Test.** `TestBusyPartyKeepsSessionsThatAreNotOverdue` shows the rule in the scheduler's model. It does not run an overload.
