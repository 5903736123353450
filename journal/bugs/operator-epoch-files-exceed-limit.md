# After some 360 changes of membership no server could read its genesis file

Status: fixed. Rank 2.

**Found by** a model that tested the operators' procedures. With long names it reached the limit in epoch 142.

**How it showed.** `setup update` exited with 0 after writing a file that every program then refused as larger than 1 MiB. All servers failed at their next start.

**Cause.** Each epoch adds a proof of about 3 kB to `genesis.json` and `epochs.json`, which were read with the limit meant for a small configuration file.

**Fix.** The limit is 64 MiB, which is sixty years of daily changes. One limit serves all these files, because several commands read a genesis file only to compare or copy it.

Loading also rebuilt the policy of every earlier epoch for each proof. It now extends the previous one. The test, which loads 220 epochs twice, took 0.8 s instead of 5.5 s, in one run each on a busy machine.

**Cost.** A wrong path can make a command read 64 MiB before it refuses the file.

**Test.** `TestFilesWithManyEpochsAreReadBack` in `internal/config`.
