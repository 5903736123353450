# The manual said that key ranges expand as in a shell

Status: fixed. Rank 2.

**Found by** a model that tested the governance commands.

**How it showed.** `'k-{08..100}'` created `k-08`, where Bash gives `k-008`.

**Cause.** The numbers are padded to the width of the first bound, and the manual's example had bounds of equal width.

**Fix.** The manual states the rule. Logged proposals hold such ranges, so it cannot change, and existing keys need it. `propose create-keys` refuses a range that a shell would expand
differently, because key IDs are permanent. The other operations accept one: `governance list` prints such ranges, and an ID with the wrong padding does not exist, which rejects the proposal.

**Cost.** `k-08` to `k-100` are created with two ranges.

**Test.** `TestCreateKeysRefusesRangeThatAShellPadsDifferently` in `cmd/custody`.
