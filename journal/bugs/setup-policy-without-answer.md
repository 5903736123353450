# `setup policy` wrote a retired key as current

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of `custody setup`.

**How it showed.** With the first genesis file, on a machine that reached only the public URLs, the command exited with 0 and wrote the policy of an ended epoch.

**Cause.** It asked only the replica addresses for later epochs, and took no answer for none. [The earlier fix](operator-update-without-answer.md) had left this command out.

**Fix.** It follows the epochs through the public URLs, and writes the file once five parties confirm the latest.

**Cost.** It needs five parties to write the file. It already needed them to exit with 0.

**Test.** `TestPolicyFromOutdatedGenesisIsOfLatestEpoch`, which failed with the function that the command used before.
