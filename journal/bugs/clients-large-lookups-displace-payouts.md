# Lookups of large messages displaced payouts

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** Beside 3,000 lookups a second of 16 KiB messages on links of 100 Mbit/s, payouts had a p99 of 2.8 to 3.0 s.

**Cause.** A lookup was charged for its ID, and then read its message and sent it to four signers.

**Fix.** Two budgets of bytes bound the messages that are being read and signed, and no lookup is admitted while either has a backlog. A read is charged the mean size of the last messages. The first attempt bounded only signing, at 4 MiB, and gave a p99 of 3.8 s. With the reads bounded too, and 2 MiB, it was 435 ms.

**Cost.** In that run 9,207 of 60,000 lookups succeeded, against 12,281 with the first attempt; 2,147 timed out and the rest were refused.

**Test.** `TestLookupsWaitWhileLargeMessagesAreBeingSigned` in `client`, and `TestBacklogOfMessagesRefusesOnlyReads` in `internal/sdk`.

**Without the fix.** Both tests failed without the rule of admission. The first passed without either budget, and with budgets that never block. It now counts the lookups that get a job, as does the new `TestLookupsWaitWhileLargeMessagesAreBeingRead`. Each fails without its budget, with about 500 lookups instead of 128.
