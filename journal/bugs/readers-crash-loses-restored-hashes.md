# A crash during a save lost the hashes of a restored segment

Status: fixed. Rank 2.

**Found by** a model that read the code of the readers. Only a test of the package has shown it.

**How it showed.** A row moved a segment back to memory, and the monitor crashed between two writes. A later correct row, whose receipt had left its file, raised `unknown_payout`.

**Cause.** `keys.json` stopped listing the segment before `outcomes.json` had its hashes.

**Fix.** `outcomes.json` is written first, with the hashes for both the old and the new `keys.json`. Swapping the writes alone would lose the hashes of payouts that move to a segment. An obsolete hash now stays for one more save.

**Test.** `TestCrashDuringASaveLosesNoHash` restarts from a copy of the directory after each write.
