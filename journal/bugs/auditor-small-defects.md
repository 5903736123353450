# Three small defects of the audit and the monitor

Status: fixed. Rank 2.

**Found by** a model that tested the monitor. Each test failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One party that answered 429 delayed a resumed audit by up to 10 minutes for each epoch. | The parties of the saved epoch were asked in sequence, each within the limit for bulk downloads. | They are asked together, within one timeout. | `TestRateLimitedEpochURLDoesNotDelayTheOthers` |
| `custody audit` exited with 0 although its summary, with the voids, was not written. | The error was dropped, in `store check` too. | Both return it. | `TestAuditFailsIfItsSummaryCannotBeWritten` |
| After a restart with a shorter `--grace`, an unknown payout stayed pending for the old one. | The saved deadline was used. | It is computed again at each start. | `TestPendingEntryTakesTheGracePeriodOfTheCurrentRun` |

`custody evidence` also said that a valid file proves nothing, without naming the outdated policy as a possible cause. It now does.

**Cost.** None.
