# A restart of `custody dev` removed `[archive]`

Status: fixed. Rank 2.

**Found by** a model that followed up leads.

**How it showed.** The second start wrote `replica.toml` without the table, and the party stopped archiving.

**Cause.** Each start wrote every file from its own plan.

**Fix.** The command keeps each setting of the replicas and the gateway for which it has no value of its own. It refuses a file that it cannot parse, instead of replacing it.

**Test.** `TestRestartKeepsSettingsThatItDoesNotOwn`.
