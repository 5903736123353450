# After a transient error the monitor never read its payout file again

Status: fixed. Rank 1.

**Found by** a model that tested the monitor as a merchant.

**How it showed.** The temporary directory was missing for two seconds at the start. The monitor repeated that error for as long as the file was unchanged, and read no key.

**Cause.** The error was cached together with the file's identity, which suits only errors in the content.

**Fix.** Every failed read is repeated, after three times its own duration. So a small file is tried in each pass, and a large invalid one takes at most a quarter of the time.

**Options.** Caching only errors in the content would need every reader to classify its errors. A receipt of a newer epoch shows that those can be transient too.

**Cost.** An invalid file is read repeatedly.

**Test.** `TestUnchangedFileIsReadAgainAfterError` in internal/verify/monitor.
