# Two faulty parties made every health check report "no quorum" while the cluster signed

Status: fixed. Rank 1.

**Found by** a model that tested the protocol with faulty parties.

**How it showed.** Parties 6 and 7 sent heartbeats that were ready and stalled, and that omitted honest party 1 from `reachable_parties`. Every payout was signed. But
all five honest `/status` had `can_sign: false`, `custody status` exited with 1, each gateway's `/readyz` was 503, and party 1 was blamed. One liar was enough beside a party that was down.

**Cause.** `Diagnose` chose the largest clique first, and subtracted its stalled members afterwards. The liars and four honest parties (six) beat the five honest ones.

Two more mistakes lay in the same rule.

- Signing needs no clique. With the links 1-2, 3-4 and 5-6 down, the largest clique has four members, but every party gets six cosignatures.
- `MergeDiagnoses` took a majority for each party separately. Seven diagnoses that each have four healthy parties can merge to seven healthy parties, and the reverse happens too.

**Fix.** A party *contributes* if it is ready, has a signer, is not stalled, and receives from five parties that are ready and not stalled. A replica reports `can_sign` if it sees five contributors.
No heartbeat of a third party can remove one of five working parties that reach each other. The clique only chooses which end of a failed link is named.

Each replica also says whether its own party contributes, in `/status` and in its answer to a ping. The gateway and `custody status` count those statements (`Assessments.Merge`), and
use the majority only for the causes. `cut_off` is now true whenever the parties that a replica does not reach could complete a quorum.

**Options.**

- Choosing the clique with the most members that are not stalled ends the reported case, but neither of the other two.
- Taking the third-best diagnosis needs no new field. It fails when five contributors exist and fewer than three replicas see them all.
- Reporting every contributor as healthy would have ended the alert for a single failed link, which still costs redundancy.

**Limit.** A faulty party can still claim to contribute and send no share. That misleads only if fewer than five honest parties work. A faulty party that omits a peer, and is not stalled, looks
like a failed link, so that peer may be named as `partitioned`. The verdict does not change.

**Cost.** One field in `Readiness` and one in `/status`.

**Tests.** `TestStalledLiarsDoNotGetHonestPartyBlamed` fails without the fix. `TestLiarsCannotHideQuorumOfHonestParties`, `TestLiarsAddOnlyThemselvesToQuorum` and
`TestDiagnosesAgreeWithSigningUnderPartitions` each check 5,000 seeded patterns against a model of signing. The original case gave 0 wrong samples of 10, and 10 of 10 before.
