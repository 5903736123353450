# A slow archive gave the final error `archived`

Status: fixed. Rank 2.

**Found by** a model that tested the system, after the journal had noted the same effect under CPU load.

**How it showed.** With intact buckets that answered after 1.2 s, five of five lookups got `archived`, which clients do not repeat. Without the delay they got receipts.

**Cause.** A party waits 1 s for a message, and its answer did not tell a timeout from an absent message.

**Fix.** A party's answer has the new flag `has_pending_messages`, which a timeout, throttling or an outage of its archive sets. The SDK returns `archived` only once five parties have answered without that flag. Otherwise it asks again until the call's deadline, and then returns `unavailable`. The peers' reads of their archives continue meanwhile, so a later round gets the message.

An earlier gateway ignores the flag, and an earlier party does not send it. While a connected party answers no request for stored data, the others cannot rule out that it has a message. The lookup of a lost message then gets `unavailable`.

**Test.** `TestSlowArchiveIsNotReportedAsArchived` in `client`, `TestReadTellsSlowArchiveFromAbsentMessage` in the relay, and `TestOnlyAbsentMessageIsNotPending` in the store.
