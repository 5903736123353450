# `setup check` had no answer during an outage in epoch 0

Status: fixed. Rank 2.

**Found by** a model that tested the operators' procedures.

**How it showed.** With three signers stopped, the command exited with 1 for a current secret.

**Cause.** It skipped the epoch proofs in epoch 0, whose replica addresses the log lacks.

**Fix.** Five parties confirm epoch 0 at their public URLs or, with `--genesis`, at their replica addresses.

**Cost.** None.

**Test.** `TestCheckAnswersDuringOutageInEpochZero` in `test/membership`.
