# Damage that `store check` reported was not scheduled for repair

Status: fixed. Rank 2.

**Found by** a model that tested the store's fixes on real processes.

**How it showed.** `store check` named a damaged block. After the next start the party allowed planned work, until the scrubber reached that block.

**Cause.** Only a running replica saved its list of damaged ranges.

**Fix.** An offline store adds its findings to that list when it closes. The first version omitted the request ID index, which another tester found (`TestOfflineCheckSavesCorruptionOfTheIndex`).

**Cost.** The command then writes a file, which the replica can read only if the command ran as its user, as the manual requires.

**Test.** `TestCorruptionThatAnOfflineReadFindsIsRepaired` in `internal/replica/storage` failed before the fix.
