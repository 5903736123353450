# `inspect --policy` counted retired approvals if it reached no replica

Status: fixed. Rank 2.

**Found by** a model that tested the governance commands on real processes.

**How it showed.** With an old genesis file and only the public URLs, it printed `3 of the 3 required` for approvals of which two were retired.

**Cause.** It asked only the replicas for the current members, although it then read them from the log.

**Fix.** It reads the log first, and asks the replicas only for later epochs. A tester found that the first version printed no count if the log was unreachable; the count now precedes that error, and the test covers it.

**Cost.** None.

**Test.** `TestApprovalOfARetiredKeyIsIgnored` in `test/membership` failed without the fix. Its first version also failed with the fix now and then, because it inspected before any checkpoint with the epoch was published. It now waits for one.
