# A rotation could not finish while one more party was down

Status: fixed. Rank 2.

**Found by** a model that tested the operators' procedures.

**How it showed.** After the switch, the two rotating parties are the tolerated faults. With a third down, `setup check` had no answer, and the runbook forbids installing the new
secret without one. Only that step could have ended the outage.

**Cause.** Every answer needed a checkpoint with five fresh cosignatures of the current epoch.

**Fix.** For a party's secret the command first uses the epoch proofs. `retired` is final, so a proof suffices. `current` also needs [five parties that know no later epoch](operator-update-without-answer.md),
among which the two rotating ones count. Pending and submitter secrets still need the current state. The first version failed the original script: a membership from the log has no
addresses for epoch 0, so the rotated parties looked as if they had moved, and their old keys did not count.

**Cost.** After the first change of membership the command reads the proposals twice for a secret that is not a party's.

**Test.** `TestRotationFinishesWithOneMorePartyDown` in `test/membership`.
