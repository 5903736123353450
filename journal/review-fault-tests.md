# Model review of the ported fault tests

A model that wrote none of the tests compared `test/{faults,history,e2e}` and parts of `test/byzantine` at d32f6a5 with the release,
0bf4ecd. It read the code and ran no scenario. This is not a human audit.

## Checked

- All 44 scenarios of the release exist, two under new names. There are now 56.
- Crash and link faults read the current leader. Byzantine scenarios make a faulty party the leader, or the next leader, before the onset.
- The new scenarios include `pause-changing-pair`, `pause-follows-leader`, `starve-parties`, `submit-to-leader-only`, `gateway-killed`,
  `send-unlogged-packages` and `gateway-reaches-five`. `propose-late` is the leader just inside its timeout.
- The benchmark keeps its rate, round trip, fault duration and 2 s limit, and now also fails on any miss.
- The history checker keeps its checks, and adds two on shares: evidence must precede them, and the key must be the entry's.
- No end-to-end test was deleted. Two were renamed.

## Findings

At d32f6a5 the port was not as strict as the release in findings 1 to 4, 7, 9 and 10.

| | Severity | Finding | Resolution |
|---|---|---|---|
| 1 | high | On fewer than four cores a fault lasts at least 1 s instead of 3 s, the margin is 200 ms instead of 500 ms, requests come in batches of 10, and parties have one thread. | The second profile is deleted. The suite's duration on two cores was not measured again. |
| 2 | high | `alternate` does not elect a faulty leader for its second and third attacks. | Each attack follows an election, and lasts until a proposal is suppressed and an honest party leads. |
| 3 | medium | `equivocate-and-rollback` does not require the equivocator to lead at the rollback. An earlier vote satisfies its effect. | The equivocator leads and gets a new vote for a variant just before the rollback, and again after it. |
| 4 | medium | `request-unlogged` lost its ceremony entry and its index beyond the checkpoint. A faulty replica still chooses the indexes and entries of its own signer's `JobEvidence`. | Both go to the party's own signer. Each, like the altered message, must be refused for its own reason. |
| 5 | medium | `pause-changing-pair` and `pause-follows-leader` require one term change, which their first pause causes. | The pair and the term must each change three times. |
| 6 | medium | `propose-late` passes with one Finalize vote, even if the leader is then replaced. Its delay ignores the backoff of the timeout margin. | It needs over 50 votes, and in the benchmark a faulty leader at the end. Open: the delay still ignores the backoff, which no metric exposes. |
| 7 | medium | In `late-in-every-role` the leader is faulty, so `SendToLeaderOnly` has no honest target and no effect check. | It uses the faulty submitter, whose envelopes must be ordered. |
| 8 | low | `suspect-leader` does not check that the term survives. `gateway-killed` proves delivery only when four parties are reached. | A term must survive a whole fault duration; in the benchmark, the first term. Every partial broadcast must be logged. |
| 9 | low | `send-small-order-commitments` and `withhold-shares` require blame only from the SDK, although replicas still coordinate checkpoints. | Both are required. |
| 10 | low | `TestEveryCommandHasHelp` accepts an empty version. The lookup test no longer proves that the unreached party itself serves the message. | Both assertions are restored. |

The change for finding 7 first failed, through a defect of the harness. The proxy lacked the faulty submitter's TLS key, so faulty
parties never served that submitter. It now has the key, and `drain-pools` counts only honest signers' refills.

## The consensus simulation's checker

Commit f84ea2f changes only the order in which a crashed party's durable votes reach `checkVote`: votes first, then its signatures in
certificates. The same votes are checked, `areConflicting` is symmetric, and the check for forks among certifiable subjects is unchanged.
The order matters only to the two exemptions in `checkVote`, and only if neither of two conflicting votes was sent.

One such case is now accepted: a Finalize vote that survives compaction only inside a certificate, and a later Nullify that covers it,
when the finalization has a quorum without this party. The vote log cannot distinguish that from the legal opposite order, which the old
checker reported falsely. This conclusion is from reading the code.

## Not checked

The new assertions of the benchmark, latency at 12,000/s, and the planted product defects. Of `test/byzantine`, only the proposals, the flood,
the share delay and the configuration were read in the review. The delay of `sign-late` fell by half a round trip, to 13 ms against a least hedge delay
of 15 ms; the actual hedge delay was not measured. The new end-to-end tests and fixes after d32f6a5 were not reviewed.
