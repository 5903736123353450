# Checkpoint signatures, and parsing them ourselves

## Problem

A receipt must show, offline, that five of seven parties vouch for a tree head. The same bytes should satisfy stock
transparency-log tools, and a fork should be attributable to the parties that made it.

## What signs a checkpoint

| Option | Signature lines | Stock tools | Names a culprit |
|---|---|---|---|
| Threshold log key alone | 1 | yes | no: a FROST signature does not show who took part |
| Cosignatures alone | 5–7 | no: a C2SP checkpoint needs a signature by the log | yes |
| A log key that every party holds | 6–8 | yes, but a tool that checks only that key trusts any one party | yes |
| **Threshold log key and cosignatures** | 6–8 | yes, and such a tool still gets 5 of 7 | yes |

We use the last. The signers' gate and the monitor's blame rest on the cosignatures, and the log key signs only bodies
that already have five. A note is about 750 bytes and takes six to eight Ed25519 verifications. It is shared by a whole
batch, so the verifier caches it: a receipt then costs 91 µs, on a loaded machine, nearly all for its own signature.

The cache key is the whole note. Keying it by tree head would save some verifications, but a receipt with a forged
signature block would then pass or fail depending on which receipts came before it. The test of invalid receipts uses
one warm verifier for this reason.

Cosigner keys are named `party-N`, without the origin. The signed body contains the origin, so the name adds no
binding, and it is repeated five to seven times in every receipt.

## Why not the libraries' parsers

`transparency-dev/formats` 0.1.1 has three behaviours that are wrong for a payment receipt: its policy parser accepts one
witness listed five times in a 5-of-n group, its quorum check passes a note with an invalid cosignature, and its proof
parser accepts `index 01234`. The monitor also needs something that a verifying parser must not offer: which
cosignatures are valid on a note that is invalid as a whole. Otherwise a forking party escapes blame by appending one
garbage line in another party's name.

So `receipt` has its own parsers, in two steps: `InspectCheckpoint` reports the valid signatures, and `CheckSignatures`
applies the policy. Each of the three behaviours is a test case. The libraries remain as test oracles, in both
directions: they open our notes, and we open theirs. Every inclusion and consistency proof below size 70 is compared
with `transparency-dev/merkle`.

## Decisions at the edges

- **One rule for replicas and verifiers.** A cosignature's timestamp must be below 2^63. If only the verifier checked
  this, a lying party could get such a cosignature into a quorum, and every receipt of that batch would fail at the bank.
  Both sides call the same function.
- **`quorum none` is refused.** It is valid in a policy file, but it silently removes the cosignature check.
- **Receipt JSON has its own parser.** `encoding/json` matches field names without regard to case and lets the last one
  win, while JavaScript is case-sensitive. An object with `message` and `Message` would show a different payout to each.
  The parser accepts seven exact names, once each, and a fuzz target compares what it accepts with `encoding/json`.
  Decoding takes 12 µs and encoding 1.3 µs, without allocation.

## One proof for a batch

A batch of n entries in a tree of 10^9 would need about 30n hashes as separate proofs. A multiproof holds only the
subtrees without a proven leaf: at most 60 hashes for a contiguous range of any length, and about n hash computations to
verify. It allows gaps because a batch can contain retries of old requests. The verifier keeps the nodes, so each
receipt's own inclusion proof is read off without hashing. Every subset of every tree up to size 10 is tested.
