# `bank init` took a policy that rejects valid receipts

Status: fixed. Rank 2.

**Found by** a model that tested the bank's ledger.

**How it showed.** `init` accepted `group custody 6`, although a valid receipt may have only five cosignatures.

**Cause.** [The gateway's check of its policy](clients-policy-unsatisfiable-ready.md) was missing in the ledger.

**Fix.** `init` makes the same check: any five parties must satisfy the policy.

**Cost.** None. An existing ledger keeps its policy, since refusing to run would stop its other payments too. Its successor takes the cluster's.

**Test.** `TestCreateRefusesPolicyThatRejectsValidReceipts` in bank, which failed before the fix.
