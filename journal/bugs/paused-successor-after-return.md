# After a return, the term went to a party that had paused with the leader

Status: fixed. Rank 2.

**Found by** the model that [traced a catch-up](../catch-up-speed.md).

**How it showed.** The leader and its successor paused as another pair returned. That pair voted after 420 ms, but the next term went to the paused successor, and the term after it began 250 ms later.

**Cause.** The pair's first votes finalized a block that the leader had proposed before its pause. A peer's silence counts only while a finalization is due, so that block made the successor look available.
The leader's absence was remembered, and nobody else's.

**Fix.** While the leader counts as absent, the choice of the next term also skips each party that has sent nothing for 300 ms. No voting rule changes.

**Test.** `TestSuccessorThatStoppedWithTheLeaderIsSkipped` asks for the paused party's term without the fix.
