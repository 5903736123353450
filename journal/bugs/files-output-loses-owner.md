# A rerun changed the output's owner and group

Status: fixed. Rank 2.

Found by a model that tested payout files on real processes. After a rerun as root, an output with mode 0640 belonged to `root:root`.

**Cause.** Only the permission bits were copied to the new file.

**Fix.** The owner, the group and the access control list are copied too. If the group cannot be set, its bits are cleared, so no other group gains
access, and the command warns.

**Options and wrong guesses.** Failing instead would stop users who share a directory from completing each other's files.

**Cost.** None.

**Test.** `TestReplacedOutputKeepsItsOwnerGroupAndMode`. It does not cover the access control list.
