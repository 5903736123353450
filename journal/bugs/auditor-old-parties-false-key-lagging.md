# One silent party raised `key_lagging` during an upgrade

Status: fixed. Rank 2.

**Found by** a model that tested the readers of the public log beside lying parties.

**How it showed.** The current monitor followed a key of a cluster at `9c60989` with one paused party. About a fifth of its passes raised `key_lagging`.

**Cause.** Those parties answer a request for signed heads without a signature. The poll counted that as an error, never saw a quorum, and waited the whole 5 s for the silent party.

**Fix.** An unsigned answer to a request for a statement counts towards the quorum that starts the timeout for stragglers, though never towards the statement. Two liars cannot exploit that, since five answers include three honest ones, which is all that a statement needs.

**Test.** `TestSilentPartyDoesNotDelayTheHeadsOfOldParties`.
