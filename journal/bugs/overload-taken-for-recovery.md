# An overloaded host was taken for a recovering quorum

Status: fixed. Rank 2.

**Found by** the model that [replaced the window's rule](../credit-rule.md), with four clients and a cluster on one core.

**How it showed.** In about one run of four, one client's accepted calls had a p99 of 5 to 8 s, and the others' 1.4 s. The parties reported saturation to it for 8 s, and it refused nothing.

**Cause.** A client refuses no call while three parties have been absent within 2 s, because a recovering quorum looks like an overload. A pong that was 100 ms late counted as an absence, and on one core many are.
The cause was inferred from the parties' traces and from the fix. The client's own state was not traced.

**Fix.** That rule applies only if one of the absences lasted for 500 ms. No run since has had such a client.

**Cost.** None is known.

**Test.** `TestBriefSilencesMakeNoPartyUnsteady`.
