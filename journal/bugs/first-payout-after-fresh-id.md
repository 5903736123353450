# After a fresh ID, the manual did not say which payout is the first

Status: fixed. Rank 1.

**Found by** a model that tested the bank's procedures on real processes.

**How it showed.** A bank refused a payout, and a fresh ID paid its debt. After a void, the backend named the refused payout in `replaces`, as the debt's first. The bank rejected that for the refusal, and the decision table gave the debt another fresh ID, which was paid too.

**Cause.** Only one row of the table said that a fresh ID starts a new family.

**Fix.** The manual now says above the table that a fresh ID is the first payout from then on. No program can enforce it, since a fresh ID has no link to its debt. The tester's control, which follows that rule, pays once.

**Cost.** None.

**Test.** `TestModel` in `bank` reissues by that rule. It also passes without the fix, which is only in the manual.
