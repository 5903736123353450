# A published checkpoint was 300 ms old while two parties were down

Status: fixed. Rank 2.

**Found by** a model that compared the tests with their earlier versions.

**How it showed.** When the replicas began to take turns in signing `/checkpoint` (df134e1), the test's limit of 100 ms became 300 ms with two parties down, and 700 ms for a party alone.

**Cause.** A party used only its own slot of seven, so the slots of stopped parties stayed empty.

**Fix.** A party also uses the slots of its predecessors that sent no signature in their last slot with work.

| Option | Verdict |
|---|---|
| every party signs every 90 ms, as before | 78 sessions a second instead of 10 |
| slots of 50 ms, and an own session when the checkpoint is 100 ms old | It holds against liars too, but by calculation every party falls back to its own sessions from a round trip of about 35 ms. |
| take over the slots of silent parties | no further session in a healthy cluster |

**What remains.** The limit of 100 ms holds from one cycle after a party stops. In that cycle, and beside two neighbours that send useless signatures, it is still 300 ms. No promise depends on it.

**Cost.** With parties down, the cluster still runs ten sessions a second. The test's limit on sessions changed accordingly: from four for each party in 2.1 s, to one for each party and each slot. For seven parties both are 28. The former limit was [given up](publisher-sessions-with-parties-down.md).

**Tests.** `TestPublisherKeepsItsDeadlineWithFewSessions` is back with its original workload and limits. It, `TestPublishersShareSessionsAndEachSufficesAlone` with 100 ms in every case, and
`TestSlotsOfStoppedPartiesAreTakenOverAfterOneCycle` fail without the fix.
