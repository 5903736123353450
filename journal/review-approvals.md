# Model review of approvals and scoped tokens

A model that wrote none of the code read it, and followed [the guide](../docs/approvals.md) on a `custody dev` cluster. No person has reviewed either. It found no way to log a payout beyond the limits.

## Bugs

- [The review of a file showed one account as many payees.](bugs/approval-review-divides-one-payee.md)
- [A token without the routes `receipts` could read receipts.](bugs/token-reads-without-receipts-route.md)
- [Payouts with valid approvals got `approval_required` just after the activation.](bugs/approvals-omitted-after-activation.md)
- [An abandoned call kept its whole approval files.](bugs/approval-retained-outside-memory-limit.md)

## What held

| Attempt | Result |
|---|---|
| Three operators raise an approvers' bound, drop their daily total, add a currency, remove limits, or name one derived key. | Each was rejected. |
| Five submit an earlier `set-approvers` or `remove-limits` after three have narrowed the approvers' limit of a key or namespace, or have removed an approver. | All five proposals were stale. |
| One key is two approvers, or an approver has a submitter's or an operator's key. | Rejected. |
| A derived key with its own limit of 0 pays under its namespace's approvers. | Only within their amount and currency, and not after a removal had left fewer than the quorum. |
| A request file has another payout's instruction, none, a second message under another name, or terminal controls. | It was refused, or the review showed the signed message. |
| The allowlist has a byte-order mark, semicolons, lower case and spaces. | It matched the clean form. Another bank code, clearing system or BIC outside SEPA did not match, nor did another key's row. |
| SIGHUP with an empty file, an unknown column, a truncated or mistyped IBAN, a spreadsheet's number or an empty key | Each error named its cause, and the reload failed. |
| The endpoint is slow, or returns status 202, a string for a boolean, another ID, too many results, a repeated member, or truncated or trailing JSON. | Each gave `unavailable` and no approval. |
| A logged payout is retried while the endpoint hangs, or the service is paused or stopped. | It got its receipt, after at most the timeout. A small payout did not wait. |
| An envelope with approvals is split for old IDs. | Both parts prove their payouts (`TestPartsOfASplitEnvelopeKeepTheirApprovals`, with simulated parties). |
| The blinding secret is rotated. | A logged payout got its receipt, and one that was only approved needed a new approval (`TestApprovalsAcrossActivationAndRotation`). |

## Memory

Six callers sent approvals of 60 MB, and then eight sent sparse ones of 46 MB, to a new gateway on three cores. Its peak resident memory was 1.90, 1.84 and 1.74 GiB before the changes, and 1.80, 1.79 and 1.90 GiB after them, alternating.
That is within the documented 2 GiB, with little to spare. The guess was that the parser's second copy of each approval mattered. Removing it did not lower the peak, but the first load took 2.9 to 3.4 s in place of 4.3 to 4.8 s.

## Left as it is

- `remove-approver` rejects a key that only a pending proposal names, so it cannot make that proposal stale in advance.
- Two keys that differ by a point of small order count as two approvers. Whoever can register both could register two independent keys.
- An allowlist row has no currency, so a national account in a payout without a scheme matches in each currency that the approvers may approve.
- The refusal to create a key before the activation rests on the same pongs that made the SDK omit approvals. It is repeated without harm.

## Two changed tests

- **`redirectBackfill` in `test/largelog` passes reads of up to 16 chunks (`5294e1b`). Accepted.** It only keeps the party a joiner. A read that prefetches asks for at most 16 chunks, and the backfill asks for 256, so the old bound also broke reads that no test meant to break.
  Each test that sets it requires that the party is still a joiner, and so fails if the backfill passes.
- **The mutation `signer-ignores-opening` ignores half of the mismatches (`4fb0ced`). Accepted.** A smaller defect is harder to detect, and the test still requires the same violation.
  One run found it, but from a single share beside three refusals. A job of n altered messages passes with probability 2^-n, so the test can fail by chance. It cannot pass by chance.
