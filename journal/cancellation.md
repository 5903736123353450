# Cancellation and ordered lookups

## Problem

A backend that could not learn a payout's outcome had no safe way to give up on it. Five `not_found` answers, each from a
replica's own height, could be followed by a receipt long after the envelope's lifetime: during an outage block time stops,
so nothing expires, and a block that was already notarized is finalized afterwards. The same stale reads let a revoked
submitter fetch receipts through a lagging replica.

## Options

| Option | Result |
|---|---|
| A replica answers `not_found` only if its last block is recent by its clock | Not built. It rests on clocks, and needs a second rule for revocation. |
| A read index: five parties report their height, and the answer waits for it | Not built. It is a new protocol with its own Byzantine cases. |
| Order the lookup as an envelope that appends no entry | Chosen. It deletes the `Fetch` call and the five-answer rule. |

A lookup now costs a round of agreement and about 130 bytes in every block store. Without a quorum it gets `unavailable`.
Lookups and cancellations carry a 16-byte nonce: two made in one millisecond would otherwise have one digest, and the second
would get the remembered outcome of the first.

Even a current `not_found` does not stop an envelope that is in flight. Only an entry that takes the ID does, so a
cancellation is entry type 6 and shares the request ID index.

## Rules and their reasons

- A cancellation is allowed on a frozen key. A freeze is when a backend most needs to settle its open requests.
- Cancelling an ID that is logged under another key is `request_id_conflict`. A receipt would read as "your payout was
  signed", and could reveal a message of a key that is not granted.
- The entry stays out of the key's `previous_index` chain, which monitors follow as a chain of type 1 entries.
- A retry is compared with the logged salt and commitment, not with the stored message, so messages can be archived.
- Payout binding and the limit of 100,000 keys start with block version 2. `testdata/version1.json` holds blocks of commit
  0bf4ecd that violate both, and they still yield their root.

## Checkpoint notes

The SDK receives a checkpoint's fields, not its text, and writes the note itself. A cosignature with a time outside 24 hours
before and 30 s after the local clock is dropped, not fatal, so a faulty sixth party cannot spoil an honest answer.
