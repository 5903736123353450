# A single pass listed nothing for a busy key

Status: fixed. Rank 2.

**Found by** a model that tested the monitor as a merchant.

**How it showed.** A key got 80,000 entries while `monitor --once` read the merchant's files. The pass listed no payout, and raised `unverified` with seven honest parties.

**Cause.** The monitor asked for the keys' heads only after reading its files. A party walks back at most 65,536 entries to find a head at an earlier size.

**Fix.** It asks for the heads at once, and only the walk along the chain waits for the files.

**Options.** Reading the files before the pass would let a slow file delay the check for forks.

**Cost.** None.

**Test.** `TestHeadsAreFetchedWhileFilesAreRead` in internal/verify/monitor.
