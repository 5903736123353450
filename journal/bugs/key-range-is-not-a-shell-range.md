# The manual said that key ranges expand as in a shell

Status: fixed. Rank 2.

**Found by** a model that tested the governance commands.

**How it showed.** `'k-{08..100}'` created `k-08`, where Bash gives `k-008`.

**Cause.** The numbers are padded to the width of the first bound, and the manual's example had bounds of equal width.

**Fix.** The manual states the rule. Logged proposals hold such ranges, so it cannot change, and existing keys need it.

**Cost.** None.

**Test.** None: the fix is text.
