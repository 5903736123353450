# The runbook's move deleted the archive's credentials

Status: fixed. Rank 2.

**Found by** a model that tested the operators' tools.

**How it showed.** The step that writes a new configuration began with `rm party-2/*.toml`, which includes `s3-credentials.toml`.

**Fix.** It names the two configuration files, and tells the party to take the credentials along.

**Test.** `TestRunbookProcedures` requires that the file outlasts the move. It was not run against the earlier command.
