# Governance

## Problem

Seven operators approve changes offline, over days. An approval is a bearer object: any replica or reader of the log can send it
again, at any time, in a new envelope. The auditor must reach the same verdict as the replicas from entries alone.

## One implementation of the rules

`governance.Ledger` holds the rules. The state machine and the auditor's `Checker` both call it. A second implementation could
catch a bug in the first, but any difference would also be a false alarm in public. The tests of the state machine feed the logs
that it produces to the `Checker`.

For atomicity, a proposal runs on a copy of the tables, which replaces the original on success. With 100,000 keys a freeze takes
1.1–2.7 ms, and creating all 100,000 takes 47 ms, both under the state lock. An undo log would be faster, and needs an inverse for
each operation. Proposals are rare, so the copy stayed.

## Replay

| Option | Verdict |
|---|---|
| A sequence number | Two proposals in circulation invalidate each other, so an urgent freeze would void days of collected approvals, or wait for them. |
| A random nonce; remember IDs until expiry | After expiry, a resubmission would report "expired" for a proposal that took effect. |
| A random nonce; remember IDs for ever | Chosen. It costs under 100 bytes of snapshot for an applied proposal, and each needs three operators. |

Two consequences were not obvious at the start.

- **A rejection must be permanent.** A grant of a key that does not exist yet is rejected. If only successes were remembered, a
  faulty replica could keep the proposal and resubmit it once the key exists, after its operators had been told that it failed.
- **Authentication does not stop junk.** An applied proposal is public, validly approved and up to 2 MiB, and the envelope's
  `not_after` is unsigned. Ordering each copy in order to answer "already applied" would let anyone fill the block store. So a
  replica answers for a decided proposal from its state, and does not admit the envelope.

## An unfreeze that was approved before a later freeze

Five operators approve an unfreeze, which is not submitted. Three then freeze the key for a new reason. The old approvals must
not lift that freeze.

| Option | Verdict |
|---|---|
| A short expiry | It narrows the window and does not close it. |
| Name a log index that the approvers saw | An offline operator cannot tell that an index lies in the future. |
| Name the freeze proposal to lift | Exact, and needs no clock. But the proposer must find the latest freeze of each key, and a bulk unfreeze may span many. |
| Compare the proposal's creation time with the key's last freeze | Chosen. `approve` refuses a creation time in the future, which an offline machine can check. |

The weakness is clock error. A freeze that is logged less than that error after the proposal's creation can still be lifted, and
operators whose clocks are far ahead would approve a future-dated proposal. Rotation has the same rule, so that an older approved
rotation cannot replace a newer key.

## Size

An entry holds 65,535 bytes, and a proposal may name 100,000 keys. Ranges alone make `key-{0..99999}` an entry of under 100
bytes, but 2,000 UUIDs need 74 KB. Fragments alone would publish a megabyte that no operator reads before approving. Both are
used: runs of numbered IDs become ranges, and a long proposal continues over consecutive entries. A few bytes of ranges expand to
400,000 strings, so three approvals are verified before the proposal is parsed.

## Cost on the request path

Each request needs one map lookup and one bit test. `go test ./internal/state -bench /Apply` applies envelopes of 2,048 requests
on 2,000 keys with storage replaced by a counter. Three alternating runs on an overloaded machine (load average about 250 on 32
cores), so only the allocation figures are exact:

| Version | ns a request | Allocated for each envelope |
|---|---|---|
| New buffers for each envelope | 902, 658, 270 | 527 KB, 9 allocations |
| Buffers reused | 484, 229, 225 | 17 KB, 4 allocations |

A snapshot with 100,000 synthetic keys has 21 MB and takes 15–28 ms on the applying goroutine. A retry of an old request still
reads its message from disk on that goroutine; this is not measured yet.
