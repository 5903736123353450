# With an archive, `store check` passed damaged local entries

Status: fixed. Rank 2.

**Found by** a model that tested the system.

**How it showed.** With 1 MiB of a local file zeroed, the check printed that the store was sound. It also passed damaged tags and kept chunks.

**Cause.** Its reads took a damaged record from the archive without an error, and it read no tags.

**Fix.** The check verifies the tags and kept chunks, and at its end fails if any read has found a damaged range.

**Test.** `TestCheckFindsLocalDamageThatArchiveHides`, and the last step of `TestOldDataInS3` for the command.
