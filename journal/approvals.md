# Approvals as a replicated rule

## The problem

With only a gateway's token, a payout of EUR 900,000,000 reached the bank's batch. A spending limit did not solve that: it refused a legitimate large payout that nobody could approve, and let several smaller
thefts through. [Approvers](../docs/reference/governance.md#approvers) describes the rule that resulted.

## The wire form

| Option | Result |
|---|---|
| One signature for each payout | It is the special case of a batch of one. It adds 64 to 84% to the parties' CPU time; see below. |
| Replicas store an approved root, and later payouts refer to it. | That is state which a thief can fill, and a second round of consensus. Not built. |
| An inclusion proof for each payout | 544 bytes for each payout of a file of 100,000, which is more than the payout. Not built. |
| **One multiproof for each tree in an envelope, with runs of consecutive leaves** | 1,000 payouts of such a file with two approvers need less than 1,000 bytes, and two signature checks. |

An approval file has leaf hashes and no messages, so the SDK can prove any subset, and a tool can narrow the file without a key. The SDK merges approvals by root, so independent callers with narrowed copies of one
approval still cost one check. It halves an envelope that would exceed 256 signatures. Its size estimate also holds for every subset, because a later split must not fail, and a subset can have a longer proof than the whole.

The first version checked every signature in `Prepare`, which kept that step free of state. But a submitter could then make each replica decode 256 arbitrary keys for an envelope, and evict the tables of the frequent ones.
Now only the keys of registered approvers are checked, and `Apply` repeats the check if a proposal has registered another since. Wrong signatures under a registered key still cost a check each, and the credits count only their bytes.

## Ways to widen without five operators

- **The last approver of a derived key is removed.** If the empty set vanished, the key would fall to its namespace's approvers. So the set stays, with its quorum.
- **Three operators narrow the approvers of one derived key.** A copy of the namespace's set would outlive the replacement of that set. So the operation needs approvers of the key's own. A freeze covers the emergency.
- **New approvers inherit a limit in another currency,** which an offline `inspect` cannot show. So other currencies stay only if the keys and the quorum are unchanged.
- **A held proposal adds a stolen key to another owner.** So a removal applies to all owners, and its revision belongs to the key.
- **A fresh total.** The approved total belongs to the owner, in a second spending window, and not to its approvers.

`TestThreeApprovalsNeverWidenANamespace` now draws these operations too, and compares what each set of signers can log.

A check of a store that lacks some messages was a further trap. Its owner's total is too low, so it would charge approved payouts there, and then accuse a later honest payout. After a gap it therefore charges approved payouts to neither total.

## The theft test

`TestThiefGetsNoShareBeyondTheLimits` passed at its first run, so two defects were planted to see it fail. Without the check of the multiproof, five forged jobs got shares. With batches counted as approvers, payouts with one approver got receipts.

## Measurements

`GOEXPERIMENT=simd go test ./test/approvalload -run '^$' -bench . -benchtime 1x` sends 12,000 single SDK calls a second with 2,000 keys, no network delay and an approver in its own process. The loads alternated, on 32 cores with AVX2, at `53ae27c`.

| Payouts for each approval | The seven parties' µs a payout | Increase | p99 in ms |
|---|---|---|---|
| no approval needed | 305, 274, 276 | | 75, 72, 74 |
| 48 | 312, 283, 278 | 1 to 3% | 77, 72, 74 |
| 12 | 316, 298, 293 | 4 to 9% | 76, 75, 75 |
| 1 | 501, 503, 480 | 64 to 84% | 69, 69, 67 |

So a service stays within a tenth only if one signature covers about 12 payouts or more. An earlier run on eight cores of a busy machine, before the next change, was worse and noisy:
155 to 185 µs without approvals, 179 to 203 with 48, and 171 to 226 with 12, with one p99 of 221 ms.

The guess was that hashing would dominate. A profile of `Apply` showed cache misses instead, because each key had its own copy of the same limits and approvers. Neighbouring keys now share equal ones.
`BenchmarkMachine`, in ns a request, alternating on three cores of a busy machine:

| | Before approvals (`68045c4`) | With the rule | With shared memory |
|---|---|---|---|
| `Prepare` | 478, 577, 449 | 374, 673, 501 | 496, 456, 427 |
| `Apply` without limits | 156, 233, 183 | 175, 306, 262 | 176, 220, 120 |
| `Apply` with limits | 296, 486, 299 | 387, 571, 457 | 332, 358, 245 |
| `Apply` with two approvals | | 588, 928, 817 | 417, 402, 326 |

The 32-core machine did not confirm that payouts without approvals cost the same as before. There `68045c4` took 719, 706 and 774 ns for `Prepare`, 228, 302 and 282 without limits, and 357, 505 and 413 with them.
`53ae27c` took 912, 831 and 816; 367, 320 and 307; and 557, 486 and 452. The medians differ by 13 to 18%, or about 0.2 µs of a party's 40 µs a payout. `Prepare` gained only one comparison for each envelope,
and other changes lie between the two commits, so the cause is not known.
