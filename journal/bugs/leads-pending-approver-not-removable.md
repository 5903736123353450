# `remove-approver` could not stop a held proposal with a stolen key

Status: fixed. Rank 1.

**Found by** a model that followed up leads.

**How it showed.** The removal of a key that only an approved, unsubmitted `set-approvers` named was rejected. The held proposal then took effect, and the stolen key approved EUR 90,000.

**Cause.** A removal cancels a proposal through the revision of the key, and only an installed key had one.

**Fix.** From block version 6, the removal records any key that has no other role. That reserves the key, and adds 40 bytes to the state. Under version 5 the verdict is frozen, so `propose`, `inspect` and `submit` add the remedy that works there: `set-limits` with the current limit. The commands add that text, because a client needs three equal rejections from parties of both releases.

**Test.** `TestRemovalCancelsAProposalWithAnUninstalledApprover`, which also checks the remedy.
