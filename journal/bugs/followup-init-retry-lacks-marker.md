# A failed `setup init` could not be repeated

Status: fixed. Rank 2.

**Found by** a model that followed up earlier reports.

**How it showed.** The command could not create its data directory, and its repetition refused to overwrite `replica.toml`. Three such parties lacked the first-start marker, and the cluster never started.

**Cause.** The configuration files were written before the marker, and stayed after an error.

**Fix.** The marker is written first, and then all configuration files or none. A repetition accepts a vote log that has only the marker. It still writes no marker once a configuration file exists, because that would be unsafe after a lost disk.

**Test.** `TestFailedInitializationCanBeRepeated`.
