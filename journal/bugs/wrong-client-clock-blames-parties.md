# A client whose clock steps back accuses honest parties of invalid shares

Status: fixed. Rank 2.

**Found by** a model that tested the core with shifted clocks.

**How it showed.** A gateway's clock stepped back by 60 s under load. Within 2 s it had counted 58 to 179 `invalid_share` faults for each of the seven parties, for which the runbook has a party stop its servers. No answer was wrong.

**Cause.** The SDK leaves out cosignatures whose time is far from its own clock. It then took the missing quorum for invalid evidence, in signing and in lookups.

**Fix.** A checkpoint whose cosignatures are all valid, and fail only by their time, blames nobody. If no signer has better evidence, the session counts as refused, so a liar that sends such checkpoints is still avoided for a while.

**Cost.** One more verification of a checkpoint that has already failed. A party that sends only stale checkpoints is no longer named as faulty, since no client can prove that.

**Test.** `TestWrongLocalClockBlamesNoParty` in `client` counted 12 invalid shares without the fix.

**A wrong guess.** We suspected that such a client repeats its sessions without a backoff. Each task has one, of up to 500 ms. With the clock 60 s behind, one payout caused 17 sessions in its first second
and 6 in each later one, and a cancellation 43 and 14. Both ended with the call, after 9 s.
