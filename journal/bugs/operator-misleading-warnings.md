# A monitor's alert and a store check gave misleading warnings

Status: fixed. Rank 2.

**Found by** a model that tested the operators' tools on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A monitor's alert also fired `CustodyProcessNotReady`, whose runbook section is about parties. | A monitor is not ready while it has an alert. | The rule leaves out monitors. Their own rules cover each alert, and a first pass that never ends. |
| `store check` warned that archived blocks were not checked, although it had verified them in the archive. | It counted each block that the disk lacked. | It omits the blocks of the archive, if it has checked all objects. |

Neither fix has a cost. The same model saw `CustodyStoreDamaged` after the documented steps that fetch archived data again. That stays, because the replica cannot tell those steps from a loss of files, and the steps now say so.

**Tests.** `TestAlertsFireAtOneMinuteScrapeInterval` and `TestArchiveOfLastRelease`.
