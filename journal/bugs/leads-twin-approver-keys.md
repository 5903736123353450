# One secret made a quorum of two approvers

Status: fixed. Rank 2.

**Found by** a model that followed up leads.

**How it showed.** The operators registered the keys A and A + T, where T has order 2. The secret of A signed for both, and approved EUR 90,000.

**Cause.** The check of a public key refused points of small order, but not those of mixed order.

**Fix.** A new key of an approver, a submitter or a party must be in the prime-order subgroup. `setup genesis`, `propose`, `inspect`, `approve` and `submit` check that at once, and the parties from block version 6. It costs one scalar multiplication for each new key. `remove-approver` still takes such a key.

**Test.** `TestNewKeyMustHavePrimeOrder`.
