# `reconcile` called valid receipts invalid under an outdated policy

Status: fixed. Rank 2.

**Found by** a model that tested the clients across changes of membership.

**How it showed.** After a rotation of two secrets, the public URLs did not answer in the command's first 7 s. It exited with 2, listed 9 or 10 of 10 valid receipts as invalid, and omitted them from the totals.

**Cause.** The command ignored its failure to follow the epochs, and then also the policy that it got with the voids.

**Fix.** It uses that policy, and follows the epochs before it rejects a checkpoint. Before it reports the first invalid line, the parties must confirm the epoch; otherwise it exits with 1.

The first version also accepted a checkpoint without an epoch entry as confirmation, and a tester passed that with a cached one. Five parties must now sign a challenge. Its error names the commands whose `--from` is a URL, since that of `reconcile` is an index.

**Cost.** A file with an invalid line needs five public logs, or the exit code is 1 instead of 2.

**Test.** `TestReceiptIsNotCalledInvalidUnderAnOutdatedPolicy` failed without the fix.
