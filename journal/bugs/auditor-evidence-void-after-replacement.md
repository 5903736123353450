# Replacing a proven culprit voided the evidence

Status: fixed. Rank 1.

**Found by** a model that tested the monitor as an auditor.

**How it showed.** A party signed a fork that was larger than the log, and was replaced. `custody evidence` then said that the file proves nothing, and the monitor stopped. A stored claim of that party
was dropped silently.

**Cause.** A retired key is ignored above its last size. That is right for a quorum, but the attribution used the same set.

**Fix.** `InspectCheckpoint` also reports the valid signatures of expired keys, which count for no quorum. Evidence uses both sets. A reference whose quorum includes an expired key needs the log
key's signature too, or five stolen retired keys could blame honest parties. The verdict, the alert and the metric tell a retired key from its successor, and evidence against one
does not suppress evidence against the other.

**Options.** Naming the key's epoch was not possible offline: a policy records only the size at which a key was retired.

**Cost.** None.

**Test.** `TestForkIsProvenAfterItsCulpritIsReplaced` in cmd/custody.
