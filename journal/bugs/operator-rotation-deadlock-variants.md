# A rotation with one more party down still deadlocked after a restart or with an own URL

Status: fixed. Rank 2.

**Found by** a model that tested the operators' procedures.

**How it showed.** As in [the first bug](operator-rotation-deadlock.md), `setup check` had no answer if two replicas had restarted during the outage, or if the policy had the operator's own URL for a party.

**Cause.** The first fix needed three signed proposal lists, which a replica serves only once it has published a checkpoint since its start. It also derived who had moved, from a tree size that nobody had published.

**Fix.** The command reads only entry 0 and the epoch proofs, from any one party. If every replica has restarted, none serves entry 0, so the new option `--genesis` supplies those keys, and the runbook passes it.
`retired` still means only that a proven epoch has replaced the key.

**Cost.** One option. Without it, one replica must still serve the log.

**Test.** `TestRotationFinishesWithOneMorePartyDown` in `test/membership`.
