# One large batch made a gateway refuse lookups that it could serve

Status: fixed. Rank 2. No release had it.

**Found by** a model that tested the gateway on real processes.

**How it showed.** One gateway had 10,000 payouts and 1,200 lookups a second, and got three batches of 15,000 payouts. No payout was refused, but 12,075 of 33,601 lookups were.

**Cause.** A rule for [writers in a closed loop](lookups-wait-beside-steady-writes.md) refused the lookups that writes had confined for 1.2 s, unless there had been a stall. A batch confines them for a few seconds too.

**Fix.** That rule is removed, so the early refusal needs an overload of the writes. A further exception for batches would have left the same bug for a burst of small calls.

**Results.** In alternating runs on four cores, the earlier gateway refused 10,842, 0 and 0 lookups, and the new one none. One run of the new one refused 6,800 of 365,000 payouts, with 7% of the CPU time idle. On five cores, neither refused a call.

**Cost.** The bug that the rule had fixed is open again: two runs had 500 and 530 refusals after over 5 s.

**Test.** `TestLargeBatchCausesNoRefusalOfManyReads` failed without the fix.
