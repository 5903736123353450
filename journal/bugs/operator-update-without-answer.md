# `setup update` and `setup restore` succeeded although nobody answered

Status: fixed. Rank 1.

**Found by** a model that tested the operators' procedures.

**How it showed.** With no replica reachable, `setup update` printed "is at epoch 0" and exited with 0 while the cluster was in epoch 1, so the policy kept trusting retired keys.
`setup restore` accepted retired secrets.

**Cause.** Following the epochs returned the known membership both when five parties confirmed it and when all seven dials failed.

**Fix.** `ConfirmLatest` counts the parties that know no later epoch, and needs five, since those include an honest one that would have cosigned the epoch's end. `update` keeps what
it has verified and exits with 1. `restore` and `join` write nothing. An update of only a policy had the same mistake with one answer, and needs five public URLs now.

Three details came from asking who may confirm:

- The lane accepted any key, so a stranger at an outdated address counted. The listener must now have the party's key.
- Just after a switch, two parties may still run with their rotated keys or at their old addresses. Without them, one more party down would make every procedure fail at `update_files`.
  They count; a departed party at its old address does not, because it learns no later epoch.
- If three parties lose their configuration, only four can confirm, and only a restore brings the fifth back. That needs the option `--allow-without-quorum`.

**Cost.** The commands need five reachable parties, and wait up to 10 s for them.

**Test.** `TestOnlyFivePartiesConfirmAnEpoch` in `internal/tlog/epochs`, and the end of `TestRotationFinishesWithOneMorePartyDown` in `test/membership`.
