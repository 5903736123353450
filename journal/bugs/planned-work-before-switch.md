# `custody status` allowed planned work in the last second before a switch

Status: fixed. Rank 2.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** During a rotation of two parties' replica secrets, it printed `Planned work may start.` for 0.95 to 1.5 s before the switch took those two out.

**Cause.** It inferred a refresh from the open ceremonies. The last one closes before the switch.

**Fix.** A report has `pending_epoch` from the approval of a membership until the replica has entered its epoch. Planned work waits for that field instead.

**Cost.** One more field in `/status`.

**Tests.** `TestPlannedWorkWaitsForRefresh` in `internal/operator/clusterstatus`, and `TestSwitchWaitsUntilJoinerHasLog` in `test/membership` for the field.
