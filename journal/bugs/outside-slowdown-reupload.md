# A throttled read counted as damage, and caused repeated uploads

Status: fixed. Rank 2.

**Found by** a model that tested the system.

**How it showed.** S3 answered reads below one prefix with 503 `SlowDown`. The replica uploaded the same intact 73 MB four times in a minute.

**Cause.** Any two failed reads around a good read of `owner` counted as damage, and any failed sync caused an upload.

**Fix.** The bucket marks a failure as inconclusive unless it is an answer about the object. That covers timeouts, failures of the network, the statuses 408, 429 and 502 to 504, and a response that ignores the range. Such a failure is only retried. If the scrubber meets one, the party is incomplete until a read of that object succeeds.

**Test.** `TestThrottledReadIsNoDamage` and `TestOnlyAnswersAboutAnObjectAreConclusive`.
