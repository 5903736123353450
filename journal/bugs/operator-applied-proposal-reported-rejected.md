# `governance submit` called an applied proposal rejected

Status: fixed. Rank 2.

**Found by** a model that tested the operators' procedures.

**How it showed.** Two operators submitted one freeze while a refresh replaced an approver's operator key. One envelope was ordered after the switch, and its command said
"cluster rejected the proposal", although the key was frozen.

**Cause.** A replica verified the approvals before it looked for the recorded decision, and reported invalid approvals as a rejection of the proposal.

**Fix.** It looks the proposal's hash up first. Invalid approvals of an undecided proposal now refuse only that envelope, with another code, which the command does not take for a
decision. Neither outcome is replicated state, so this needs no block version. A decision is public or was told to its submitter, so answering without valid approvals reveals nothing new.

**Cost.** None.

**Test.** `TestDecisionOutlastsTheKeyOfAnApprover` in `internal/replica/state`.
