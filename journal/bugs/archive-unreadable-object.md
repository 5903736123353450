# One unreadable object ended the scrubbing of the archive, and was never repaired

Status: fixed. Rank 2.

**Found by** a model that read the deletion path. It was shown in a unit test.

**How it showed.** The reads of one object failed with EIO, as they do on a bad sector. The scrubber retried that object for ever, and never reached the later ones. The party stayed `complete`, and its archive `working`.

**Cause.** Only an absent object and false data counted as damage. Every other error counted as an outage.

**Fix.** An object whose read fails both before and after a successful read of `owner` is damaged. That needs no list of error codes, so it also covers a cold storage class and wrong permissions.

**Cost.** Up to two further requests after a failed read. A bucket that fails at random can cause a needless read-back or upload.

**Test.** `TestUnreadableObjectIsReplaced`.
