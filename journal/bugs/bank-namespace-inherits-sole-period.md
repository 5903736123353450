# Removing a moved merchant's line made two banks pay it

Status: fixed. Rank 1.

**Found by** the model that [reviewed derived keys](../review-derived-keys.md).

**How it showed.** A bank had `merchant-* sole FROM`, and a line that ended one merchant's period, as the guide says for a move. It later removed the line of the merchant that had left.
`set-keys` accepted that, and `accept` then put a payout into a batch that the merchant's new bank had paid too. The same happened to a bank that a merchant had joined, if it removed that line as redundant.

**Cause.** A key without its own periods takes those of its namespace. Without namespaces, removing a line could only end payments, so `set-keys` examined only the times that a key loses.

**Fix.** `set-keys` refuses a list in which a key loses all its own periods and gains a time through its namespace. A bank that takes a merchant back states that period on a line of the key.

**Cost.** The line of a moved merchant stays for ever. A new ledger knows no earlier list, so after a recovery only `--other-keys` finds a missing line.

**Test.** `TestRemovingTheLineOfAMovedKeyPaysNothingTwice` in `bank`.
