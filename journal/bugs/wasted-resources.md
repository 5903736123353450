# Five ways to waste time or bandwidth

Status: split into the files below. Rank 2.

**Found by** models that reviewed the catch-up, the penalty and the signing sessions. The five have different causes, and each has its own file.

| Part | File |
|---|---|
| Two parties that claim not to vote have no transfer budget. | [unlimited-transfer-to-liars](unlimited-transfer-to-liars.md) |
| Two liars can get an honest submitter penalized for an hour. | [honest-submitter-penalized](honest-submitter-penalized.md) |
| One liveness seed waited 9.1 s. | not reproduced; see [three-term-changes](three-term-changes.md) |
| Reopening nonce pools may burn a client's core. | [sdk-small-defects](sdk-small-defects.md) |
| A late invalid share is never verified. | [late-invalid-share](late-invalid-share.md) |
