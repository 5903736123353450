# What the log publishes

## Problem

Anyone can read the log, and it is permanent. It must let an outsider check that every signature was logged and authorized,
and let a merchant find every payout of its key. It must not reveal amounts or beneficiaries. It grows by about 15 × 10^9
entries a year, so each byte of a request entry costs 15 GB a year at each party.

## Choice

| Data | Where | Why |
|---|---|---|
| Message | private; the entry has SHA-256(salt ‖ message) | Payout messages are guessable, so an unsalted hash would be a lookup table. The 16-byte salt is in the receipt. |
| Request ID | public | An auditor can check that no ID occurs twice, and a merchant can match entries to its own records. |
| Key ID, public key | public | A receipt verifies with the policy alone, and a signer checks one entry rather than two. |
| Index of the key's previous entry | public | A merchant walks its own key's chain without downloading the log. |
| Submitter ID | public | With the logged grants, an auditor can check the permission of each request. |
| Block time | public | Proposal expiry and the order of freezes are checked against it. |
| Cluster identity | entry 0 | The policy has only the cosigner keys. Checking approvals needs the operator keys. |
| Proposals and approvals | public, complete | See `governance.md`. |
| Dealings | private; the entry has a digest | Only signers need them. |

A request entry has 84 bytes plus its three IDs.

## Left out

These options were rejected on paper, not built.

- **The submitter's signature.** It covers an envelope of up to 2,048 requests, messages included, so an outsider could not
  verify it. A signature for each request would add 64 bytes to the entry and one Ed25519 verification at each of seven
  replicas, which is more than the whole CPU target for a signature. The cost of leaving it out: the public log shows that the
  named submitter was allowed to use the key, but only a party's store shows that it did sign.
- **Refused requests and rejected proposals.** They change nothing, and a revoked submitter could otherwise write to the public
  log for ever. A client confirms a refusal by three matching answers instead.
- **The payout signature.** It is made after the entry, and a retry may give another one.
- **A hash of the request ID in place of the ID.** IDs such as `payout-1042` are guessable, so it would hide little, and a salted
  hash would end the public uniqueness check.

## What still leaks

The time and the number of payouts of each key, who submitted them, and whatever a submitter puts into its IDs. IDs should carry
no personal data. Every party sees every message.

## Wrong guess

The activation entry first carried its ceremony's ID after the key ID. No check used it, since the audit matches the key ID and
the public key against the ceremony's own entries. A public field that nobody verifies invites trust that it has not earned, so
it was removed.
