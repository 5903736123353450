# `setup restore` refused a current genesis file

Status: fixed. Rank 2.

**Found by** a model that tested the operators' tools.

**How it showed.** After a change of members, a backup with its own current `genesis.json` got `refusing to overwrite`, and no configuration.

**Cause.** Each party has its own proof of an epoch, and the command compared the two files byte for byte.

**Fix.** `setup init`, `restore`, `join` and `gateway` compare the fingerprints and the epoch entries. They keep a file of the same epoch, and update an earlier one. Any other file gets an error that names the difference.

**Test.** `TestGenesisFileOfTheSameHistoryIsAccepted`.
