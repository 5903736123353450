# A proxy could change the output of `keys list`

Status: fixed. Rank 1.

**Found by** a model that followed up the limits which the manual admitted.

**How it showed.** A proxy without any key rewrote `/keys` and `/derived-keys/`. The command exited with 0, showed a frozen key as active, omitted a key, and listed a derived key that was never created.

**Cause.** Three equal responses counted as agreement, but they were unsigned, so one proxy could supply all three.

**Fix.** The freezes come from the state that three parties sign. That state also names every independent key, so the list must have each of them, or three parties must sign that the key is not active yet.
This needs no new route, and also protects `sign --policy` and `audit --from-checkpoint`, which use the same list. Each page of a namespace's keys is now signed by three parties. While fewer sign, the reader scans the log from the namespace's root.
The cost is one more request to each party, and one signature for each 1,000 derived keys.

**Test.** `TestProxyCannotChangeTheKeyList` and `TestProxyCannotChangeTheKeysOfANamespace`.
